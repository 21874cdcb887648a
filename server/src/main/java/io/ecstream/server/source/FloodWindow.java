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
  private static final double TARGET_LATENCY_NANOS = 100e6;
  private static final double RATE_TIME_CONSTANT_NANOS = 200e6;
  private static final double EVENT_WEIGHT = TARGET_LATENCY_NANOS / RATE_TIME_CONSTANT_NANOS;
  private static final int MIN_BATCH_COUNT = 4;
  private static final long MIN_WINDOW_TIMEOUT_NANOS = 200_000_000;
  private static final long MIN_SUSPENSION_NANOS = 200_000_000;
  private static final int MAX_SUSPENSION_DOUBLINGS = 6;
  private static final long SUSPENSION_DECAY_NANOS = 30_000_000_000L;

  private final double minEventCount;
  private final AdaptiveTimeout suspension =
      new AdaptiveTimeout(MIN_SUSPENSION_NANOS, MAX_SUSPENSION_DOUBLINGS, SUSPENSION_DECAY_NANOS);
  private final int sourceCount;
  private double eventLimit;

  /** The part of {@link #eventLimit} that this source has contributed. */
  private double localEventCount;

  private long scoredOffset;
  private long lastUpdateNanos;
  private long lastUsefulNanos;
  private long suspensionEndNanos;

  FloodWindow(int batchEventLimit, int sourceCount, long nowNanos) {
    this.sourceCount = sourceCount;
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
    double decayFactor = Math.exp((double) (lastUpdateNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
    eventLimit = eventLimit * decayFactor + (double) scoredCount * EVENT_WEIGHT;
    localEventCount *= decayFactor;
    lastUpdateNanos = nowNanos;
    if (!isLimiting || eventLimit > minEventCount) {
      lastUsefulNanos = nowNanos;
    } else if (nowNanos - lastUsefulNanos > MIN_WINDOW_TIMEOUT_NANOS) {
      suspensionEndNanos = nowNanos + suspension.getTimeout(nowNanos);
      suspension.recordExpiry(nowNanos);
    }
  }

  void recordLocalAnswer(int eventCount) {
    localEventCount += eventCount * EVENT_WEIGHT;
  }

  /**
   * Returns whether another request fits. The other sources' uncommitted events are estimated in
   * proportion to their rate.
   *
   * @param endOffset the offset after the last committed event
   */
  boolean hasCapacity(long endOffset, long localUncommittedCount) {
    double uncommittedCount =
        (double) localUncommittedCount
            * Math.clamp(eventLimit / Math.max(1, localEventCount), 1, sourceCount);
    return lastUpdateNanos - suspensionEndNanos < 0
        || (double) (endOffset - scoredOffset) + uncommittedCount
            < Math.max(minEventCount, eventLimit);
  }
}
