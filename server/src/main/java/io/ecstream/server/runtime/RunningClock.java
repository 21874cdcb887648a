package io.ecstream.server.runtime;

import static io.ecstream.server.runtime.Timeouts.PAUSE_THRESHOLD_NANOS;

/**
 * A clock for timeouts that skips the pauses of the role thread. After such a pause the peers'
 * messages are still queued, so their absence is no evidence of a failure.
 */
public final class RunningClock {

  private long lastAdvanceNanos;
  private long runningNanos;

  /** Converts the monotonic time {@code nowNanos} to this clock. */
  public long getRunningNanos(long nowNanos) {
    return runningNanos + Math.clamp(nowNanos - lastAdvanceNanos, 0, PAUSE_THRESHOLD_NANOS);
  }

  /** Like {@link #getRunningNanos}; must be called in every poll. */
  public long advanceClock(long nowNanos) {
    runningNanos = getRunningNanos(nowNanos);
    lastAdvanceNanos = nowNanos;
    return runningNanos;
  }
}
