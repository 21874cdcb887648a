package io.ecstream.server.source;

import io.ecstream.protocol.AdaptiveTimeout;

/**
 * The number of unscored events up to which a flooding producer may send: as many as the cluster
 * scores in {@link #TARGET_LATENCY_NANOS}. By Little's law, that is then every event's latency.
 *
 * <p>If the latency has another cause, such as slow disks or too few processors, the window shrinks
 * to its minimum. The limit is then useless and is suspended, each time for twice as long.
 */
final class FloodWindow {
  private static final double TARGET_LATENCY_NANOS = 80e6;
  private static final double RATE_TIME_CONSTANT_NANOS = 200e6;
  private static final int MIN_BATCH_COUNT = 4;
  private static final long MIN_WINDOW_TIMEOUT_NANOS = 200_000_000;
  private static final long MIN_SUSPENSION_NANOS = 200_000_000;
  private static final int MAX_SUSPENSION_DOUBLINGS = 6;
  private static final long SUSPENSION_DECAY_NANOS = 30_000_000_000L;

  private final double minEventCount;
  private final AdaptiveTimeout suspension =
      new AdaptiveTimeout(MIN_SUSPENSION_NANOS, MAX_SUSPENSION_DOUBLINGS, SUSPENSION_DECAY_NANOS);
  private double eventLimit;
  private long scoredOffset;
  private long lastUpdateNanos;
  private long lastUsefulNanos;
  private long suspensionEndNanos;

  FloodWindow(int batchEventLimit, long nowNanos) {
    minEventCount = (double) MIN_BATCH_COUNT * batchEventLimit;
    lastUpdateNanos = nowNanos;
    lastUsefulNanos = nowNanos;
    suspensionEndNanos = nowNanos;
  }

  /** {@code isLimiting} tells whether a request waits for the window. */
  void recordProgress(long newScoredOffset, boolean isLimiting, long nowNanos) {
    // The first offset after a start covers the cluster's whole history.
    long scoredCount = scoredOffset == 0 ? 0 : Math.max(0, newScoredOffset - scoredOffset);
    scoredOffset = Math.max(scoredOffset, newScoredOffset);
    eventLimit =
        eventLimit * Math.exp((double) (lastUpdateNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS)
            + (double) scoredCount * TARGET_LATENCY_NANOS / RATE_TIME_CONSTANT_NANOS;
    lastUpdateNanos = nowNanos;
    if (!isLimiting || eventLimit > minEventCount) {
      lastUsefulNanos = nowNanos;
    } else if (nowNanos - lastUsefulNanos > MIN_WINDOW_TIMEOUT_NANOS) {
      suspensionEndNanos = nowNanos + suspension.getTimeout(nowNanos);
      suspension.recordExpiry(nowNanos);
    }
  }

  /** Returns whether a request fits whose events would start at {@code offset}. */
  boolean containsOffset(long offset) {
    return lastUpdateNanos - suspensionEndNanos < 0
        || (double) (offset - scoredOffset) < Math.max(minEventCount, eventLimit);
  }
}
