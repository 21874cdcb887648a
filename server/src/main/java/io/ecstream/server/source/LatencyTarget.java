package io.ecstream.server.source;

/**
 * The latency up to which a flood may fill the queues: twice the lowest recent latency, so that
 * slow disks or links do not throttle it, and at least {@link #MIN_TARGET_NANOS}. Each period
 * starts with a lower target, which empties the queues, so the lowest latency excludes them.
 */
final class LatencyTarget {
  private static final long MIN_TARGET_NANOS = 70_000_000;
  private static final long MAX_TARGET_NANOS = 1_000_000_000;
  private static final int TARGETS_PER_PERIOD = 25;
  private static final int DRAIN_DIVISOR = 4;

  private long periodStartNanos;
  private long minLatencyNanos;
  private long previousMinLatencyNanos;

  LatencyTarget(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Takes the time from the release of a request to its results. */
  void recordLatency(long latencyNanos, long nowNanos) {
    if (nowNanos - periodStartNanos > TARGETS_PER_PERIOD * getSteadyTargetNanos()) {
      periodStartNanos = nowNanos;
      previousMinLatencyNanos = minLatencyNanos;
      minLatencyNanos = latencyNanos;
    }
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
  }

  long getTargetNanos(long nowNanos) {
    long targetNanos = getSteadyTargetNanos();
    return nowNanos - periodStartNanos < 2 * targetNanos
        ? targetNanos / DRAIN_DIVISOR
        : targetNanos;
  }

  private long getSteadyTargetNanos() {
    return Math.clamp(
        2 * Math.min(minLatencyNanos, previousMinLatencyNanos), MIN_TARGET_NANOS, MAX_TARGET_NANOS);
  }
}
