package io.ecstream.bench.measure;

import java.util.concurrent.locks.LockSupport;

/** Monotonic time relative to the start of a measurement; negative during the warm-up. */
public record RunClock(long originNanos) {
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

  public void sleepUntil(long timeNanos) throws InterruptedException {
    while (!Thread.interrupted()) {
      long remainingNanos = timeNanos - getNanos();
      if (remainingNanos <= 0) {
        return;
      }
      LockSupport.parkNanos(remainingNanos);
    }
    throw new InterruptedException();
  }
}
