package io.ecstream.server.runtime;

/**
 * A clock for timeouts that skips the pauses of the role thread. After such a pause the peers'
 * messages are still queued, so their absence is no evidence of a failure.
 */
public final class RunningClock {
  /** Twice the longest delay between two polls of a source or sink. */
  private static final long MAX_STEP_NANOS = 10_000_000;

  private long lastAdvanceNanos;
  private long runningNanos;

  /** Converts the monotonic time {@code nowNanos} to this clock. */
  public long getRunningNanos(long nowNanos) {
    return runningNanos + Math.clamp(nowNanos - lastAdvanceNanos, 0, MAX_STEP_NANOS);
  }

  /** Like {@link #getRunningNanos}; must be called in every poll. */
  public long advanceClock(long nowNanos) {
    runningNanos = getRunningNanos(nowNanos);
    lastAdvanceNanos = nowNanos;
    return runningNanos;
  }
}
