package io.ecstream.server.results;

/**
 * Keeps the disk ahead of one Subscribe call, by as many offsets as the call has passed in about
 * the last 100 ms. With one read at a time, the latency of a busy disk would limit a lagging
 * subscriber to less than the input rate, and it would never catch up
 * (journal/lagging-subscriber.md).
 */
final class ReadAhead {
  private static final double TIME_CONSTANT_NANOS = 100e6;

  private final Stripe stripe;
  private long lastOffset;
  private long lastNanos;
  private double recentOffsetCount;
  private long prefetchedOffset;

  ReadAhead(Stripe stripe) {
    this.stripe = stripe;
    lastOffset = Long.MAX_VALUE;
  }

  /** Call before each read of the call, which starts at {@code offset}. */
  void prefetchResults(ResultStore store, long offset, long nowNanos) {
    if (offset > lastOffset) {
      recentOffsetCount += (double) (offset - lastOffset);
      recentOffsetCount *= StrictMath.exp((double) (lastNanos - nowNanos) / TIME_CONSTANT_NANOS);
    }
    lastOffset = offset;
    lastNanos = nowNanos;
    prefetchedOffset =
        store.prefetchResults(
            Math.max(offset, prefetchedOffset),
            offset + (long) recentOffsetCount,
            stripe::containsBatch,
            nowNanos);
  }
}
