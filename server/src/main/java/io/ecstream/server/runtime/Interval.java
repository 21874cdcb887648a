package io.ecstream.server.runtime;

/** Limits an action to once per period. It is due at first use. */
public final class Interval {
  private final long periodNanos;
  private boolean hasStarted;
  private long startNanos;

  private Interval(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  public static Interval ofNanos(long periodNanos) {
    return new Interval(periodNanos);
  }

  public static Interval ofMillis(long periodMillis) {
    return new Interval(periodMillis * 1_000_000);
  }

  /** Returns whether the period has elapsed, and if so starts the next. */
  public boolean tryRestart(long nowNanos) {
    if (hasStarted && nowNanos - startNanos < periodNanos) {
      return false;
    }
    restart(nowNanos);
    return true;
  }

  public void restart(long nowNanos) {
    hasStarted = true;
    startNanos = nowNanos;
  }
}
