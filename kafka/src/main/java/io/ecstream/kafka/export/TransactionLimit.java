package io.ecstream.kafka.export;

import java.time.Duration;

/**
 * The size of a segment, which is the part of a transaction between two flushes. It follows the
 * measured write rate, so that a transaction takes about a tenth of its timeout under a quota or on
 * a slow network. A limit on the elapsed time would not do, since the producer buffers 32 MiB or
 * more without blocking.
 */
final class TransactionLimit {
  private static final long MIN_BYTES = 32 << 10;

  /** Bounds the segment during which the rate drops, as it does at the end of a quota's burst. */
  private static final long MAX_BYTES = 16 << 20;

  private final long targetNanos;
  private long maxBytes = MIN_BYTES;

  TransactionLimit(Duration timeout) {
    this.targetNanos = timeout.toNanos() / 10;
  }

  long getMaxBytes() {
    return maxBytes;
  }

  /**
   * Returns whether a transaction that started {@code elapsedNanos} ago may continue after a
   * segment of {@code byteCount}. A small segment has caught up, and its results must not wait for
   * later ones.
   */
  boolean allowsFurtherSegment(long byteCount, long elapsedNanos) {
    return byteCount >= MAX_BYTES && elapsedNanos < targetNanos / 10;
  }

  void recordSegment(long byteCount, long elapsedNanos) {
    // The fixed cost of a commit dominates a small, fast transaction, which understates the rate.
    if (byteCount >= maxBytes || elapsedNanos > targetNanos) {
      double growthFactor = Math.min(2, (double) targetNanos / elapsedNanos);
      maxBytes = Math.clamp((long) (byteCount * growthFactor), MIN_BYTES, MAX_BYTES);
    }
  }
}
