package io.ecstream.server.results;

/**
 * Keeps the disk ahead of one Subscribe call, by as many offsets as the call has passed in about
 * the last 400 ms. With one read at a time, the latency of a busy disk would limit a lagging
 * subscriber to less than the input rate, and it would never catch up
 * (journal/lagging-subscriber.md).
 */
final class ReadAhead {
  /** The rate can grow only while the disk's latency is below this time. */
  private static final double TIME_CONSTANT_NANOS = 400e6;

  /** About 8 MB for each of four stripes, so that one does not take all of the store's memory. */
  private static final long MAX_OFFSET_COUNT = 1_000_000;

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
            offset + Math.min(MAX_OFFSET_COUNT, (long) recentOffsetCount),
            stripe::containsBatch,
            nowNanos);
  }
}
