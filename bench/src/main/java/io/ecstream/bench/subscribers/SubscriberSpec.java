package io.ecstream.bench.subscribers;

import io.ecstream.protocol.StreamShards;

/**
 * The subscribers that divide a benchmark's streams among them.
 *
 * @param slowCount this many of the first, which are the busiest unless they are shards, read too
 *     slowly until the load ends. Their results are checked, but not timed
 * @param usesShards whether they are the shards of one subscription, or each has a stream filter
 */
public record SubscriberSpec(int count, int slowCount, boolean usesShards) {
  /** The most subscriptions of a cluster. */
  private static final int MAX_FILTERED_COUNT = 4096;

  public SubscriberSpec {
    int maxCount = usesShards ? StreamShards.MAX_SHARD_COUNT : MAX_FILTERED_COUNT;
    if (count < 1 || count > maxCount) {
      throw new IllegalArgumentException(
          "--subscribers is %d; expected 1 to %d".formatted(count, maxCount));
    }
    if (slowCount < 0 || slowCount >= count) {
      throw new IllegalArgumentException(
          "--slow-subscribers is %d; expected 0 to %d, so that a subscriber is not slow"
              .formatted(slowCount, count - 1));
    }
  }

  boolean isSlow(int subscriber) {
    return subscriber < slowCount;
  }
}
