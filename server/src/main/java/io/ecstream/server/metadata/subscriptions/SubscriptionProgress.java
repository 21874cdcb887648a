package io.ecstream.server.metadata.subscriptions;

/**
 * How far a subscription, or some of its shards, is consumed.
 *
 * @param committedOffset none of its results lies from this offset up to {@code position}
 */
public record SubscriptionProgress(long position, long committedOffset) {
  /** Returns the position if every offset from {@code offset} up to it was skipped, or else it. */
  public long resolveOffset(long offset) {
    return offset >= committedOffset ? Math.max(offset, position) : offset;
  }

  long getSkippedCount() {
    return position - committedOffset;
  }
}
