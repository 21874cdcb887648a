package io.ecstream.kafka;

import java.time.Duration;

/**
 * The size at which a transaction is committed. It follows the measured write rate, so that a
 * transaction takes about a tenth of its timeout under a quota or on a slow network. A limit on the
 * elapsed time would not do, since the producer buffers 32 MiB without blocking.
 */
final class TransactionLimit {
  private static final long MIN_BYTES = 32 << 10;

  /**
   * Bounds the transaction during which the rate drops, as it does at the end of a quota's burst.
   */
  private static final long MAX_BYTES = 16 << 20;

  private final long targetNanos;
  private long maxBytes = MIN_BYTES;

  TransactionLimit(Duration timeout) {
    this.targetNanos = timeout.toNanos() / 10;
  }

  long getMaxBytes() {
    return maxBytes;
  }

  void recordTransaction(long byteCount, long elapsedNanos) {
    // The fixed cost of a commit dominates a small, fast transaction, which understates the rate.
    if (byteCount >= maxBytes || elapsedNanos > targetNanos) {
      double growthFactor = Math.min(2, (double) targetNanos / elapsedNanos);
      maxBytes = Math.clamp((long) (byteCount * growthFactor), MIN_BYTES, MAX_BYTES);
    }
  }
}
