package io.ecstream.server.source;

import java.util.LongSummaryStatistics;

/**
 * The latency up to which a flood may fill the queues: twice the lowest latency of the last two
 * periods, so that slow disks or links do not throttle it, and at least {@link #MIN_TARGET_NANOS}.
 *
 * <p>A period starts with a probe, which lowers the target in order to empty the queues. The
 * periods follow the clock of the driving sink: a source that probed alone would measure the queues
 * that the other sources fill, and each would raise the target of the others.
 */
final class LatencyTarget {
  static final long MIN_TARGET_NANOS = 60_000_000;
  static final long PERIOD_NANOS = 3_000_000_000L;
  private static final long MAX_TARGET_NANOS = 1_000_000_000;
  private static final int PROBE_DIVISOR = 8;

  private LongSummaryStatistics latencies = new LongSummaryStatistics();
  private long previousMinLatencyNanos = Long.MAX_VALUE;
  private long periodIndex;
  private long periodStartNanos;
  private boolean isProbing;

  LatencyTarget(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  void recordDriverClock(long driverNanos, long nowNanos) {
    // The index also changes with the driver.
    if (driverNanos / PERIOD_NANOS != periodIndex
        && nowNanos - periodStartNanos > PERIOD_NANOS / 2) {
      isProbing = 2 * latencies.getAverage() > MIN_TARGET_NANOS;
      previousMinLatencyNanos = latencies.getMin();
      latencies = new LongSummaryStatistics();
      periodStartNanos = nowNanos;
    }
    periodIndex = driverNanos / PERIOD_NANOS;
  }

  /** Notes that a request that was released at {@code releaseNanos} now has its results. */
  void recordResults(long releaseNanos, long nowNanos) {
    latencies.accept(nowNanos - releaseNanos);
    if (releaseNanos - periodStartNanos > getFullTargetNanos()) {
      isProbing = false;
    }
  }

  long getTargetNanos() {
    return getFullTargetNanos() / (isProbing ? PROBE_DIVISOR : 1);
  }

  /** Returns the target outside a probe. */
  long getFullTargetNanos() {
    long minLatencyNanos = Math.min(latencies.getMin(), previousMinLatencyNanos);
    return 2 * Math.clamp(minLatencyNanos, MIN_TARGET_NANOS / 2, MAX_TARGET_NANOS / 2);
  }
}
