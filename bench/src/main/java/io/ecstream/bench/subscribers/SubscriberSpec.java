package io.ecstream.bench.subscribers;

/**
 * The subscribers that divide a benchmark's streams among them.
 *
 * @param slowCount this many of the first, which are the busiest unless they are shards, read too
 *     slowly until the load ends. Their results are checked, but not timed
 * @param usesShards whether they are the shards of one subscription, or each has a stream filter
 */
public record SubscriberSpec(int count, int slowCount, boolean usesShards) {
  public SubscriberSpec {
    if (slowCount < 0 || slowCount >= count) {
      throw new IllegalArgumentException(
          "the subscriber count is %d, of which %d are slow; expected at least one that is not slow"
              .formatted(count, slowCount));
    }
  }

  boolean isSlow(int subscriber) {
    return subscriber < slowCount;
  }
}
