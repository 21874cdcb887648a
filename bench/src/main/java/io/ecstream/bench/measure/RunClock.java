package io.ecstream.bench.measure;

import java.util.concurrent.locks.LockSupport;

/** Time relative to the start of a measurement; negative during the warm-up. */
public final class RunClock {
  private volatile long originNanos;

  /** Creates a clock that is 0 when {@link System#nanoTime} is {@code originNanos}. */
  public RunClock(long originNanos) {
    this.originNanos = originNanos;
  }

  public long getOriginNanos() {
    return originNanos;
  }

  /** Steps this clock, so that it follows one on another machine. */
  public void setOriginNanos(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Returns a clock that reaches 0 after {@code delayNanos}. */
  public static RunClock startAfter(long delayNanos) {
    return new RunClock(System.nanoTime() + delayNanos);
  }

  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Returns the Unix time at which this clock is 0. */
  public double getOriginEpochSeconds() {
    return System.currentTimeMillis() / 1e3 - getNanos() / 1e9;
  }

  /** Returns a reading of this clock that is at least {@code timeNanos}. */
  public long sleepUntil(long timeNanos) throws InterruptedException {
    while (!Thread.interrupted()) {
      long nowNanos = getNanos();
      if (nowNanos >= timeNanos) {
        return nowNanos;
      }
      LockSupport.parkNanos(timeNanos - nowNanos);
    }
    throw new InterruptedException();
  }
}
