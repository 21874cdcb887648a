package io.ecstream.client;

import io.ecstream.protocol.v1.SubscribeRequest;
import java.util.List;

/**
 * What a {@link Subscriber} reads: a subscription without shards, or some shards of one. {@link
 * AdminClient#openShards} returns the latter.
 *
 * @param shardIndexes ascending
 * @param readerToken identifies the reader of the shards. With 0, a subscriber only inspects their
 *     results: it cannot commit, and is never fenced
 */
public record SubscriptionPart(String subscription, List<Integer> shardIndexes, long readerToken) {
  public SubscriptionPart {
    shardIndexes = List.copyOf(shardIndexes);
  }

  /** Selects {@code subscription}, which has no shards. */
  public SubscriptionPart(String subscription) {
    this(subscription, List.of(), 0);
  }

  SubscribeRequest.Builder toRequest() {
    return SubscribeRequest.newBuilder()
        .setSubscription(subscription)
        .addAllShardIndexes(shardIndexes)
        .setReaderToken(readerToken);
  }
}
