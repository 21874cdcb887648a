package io.ecstream.server.source;

import java.util.LongSummaryStatistics;

/**
 * The latency up to which a flood may fill the queues: twice the latency of empty queues, so that
 * slow disks or links do not throttle it, and at least {@link #MIN_TARGET_NANOS}. A periodic probe
 * lowers the target to measure that latency. Two probes in sequence must agree to raise it.
 */
final class LatencyTarget {
  private static final long MIN_TARGET_NANOS = 70_000_000;
  private static final long MAX_TARGET_NANOS = 1_000_000_000;
  private static final long MIN_PERIOD_NANOS = 2_000_000_000;
  private static final int MIN_TARGETS_PER_PERIOD = 6;
  private static final int PROBE_DIVISOR = 8;

  private LongSummaryStatistics probeLatencies = new LongSummaryStatistics();
  private long targetNanos = MIN_TARGET_NANOS;
  private long previousLatencyNanos;
  private long probeStartNanos;
  private boolean isProbing;

  LatencyTarget(long nowNanos) {
    probeStartNanos = nowNanos;
  }

  /** Notes that a request that was released at {@code releaseNanos} now has its results. */
  void recordResults(long releaseNanos, long nowNanos) {
    long elapsedNanos = nowNanos - probeStartNanos;
    if (!isProbing) {
      if (elapsedNanos > Math.max(MIN_PERIOD_NANOS, MIN_TARGETS_PER_PERIOD * targetNanos)) {
        isProbing = true;
        probeStartNanos = nowNanos;
        probeLatencies = new LongSummaryStatistics();
      }
    } else if (releaseNanos - probeStartNanos > targetNanos * 3 / 4) {
      probeLatencies.accept(nowNanos - releaseNanos);
      if (elapsedNanos > targetNanos * 3 / 2) {
        finishProbe();
      }
    }
  }

  boolean isProbing() {
    return isProbing;
  }

  long getTargetNanos() {
    return isProbing ? targetNanos / PROBE_DIVISOR : targetNanos;
  }

  private void finishProbe() {
    long latencyNanos = (long) probeLatencies.getAverage();
    targetNanos =
        Math.clamp(
            2 * Math.min(latencyNanos, previousLatencyNanos), MIN_TARGET_NANOS, MAX_TARGET_NANOS);
    previousLatencyNanos = latencyNanos;
    isProbing = false;
  }
}
