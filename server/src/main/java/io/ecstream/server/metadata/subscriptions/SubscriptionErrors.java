package io.ecstream.server.metadata.subscriptions;

import io.grpc.Status;
import java.util.List;

/** The errors of a call that does not find the subscription or shard for which it was made. */
public final class SubscriptionErrors {
  private SubscriptionErrors() {}

  public static Status createNotFoundStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' does not exist; create it with `ecstream subscription create`"
            .formatted(name));
  }

  public static Status createReplacedStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' was deleted and created again, so its creation_token differs; open it again"
            .formatted(name));
  }

  static Status createShardIndexStatus(String name, int shardCount, List<Integer> shardIndexes) {
    return Status.INVALID_ARGUMENT.withDescription(
        shardCount == 0
            ? "subscription '%s' has no shards; read it without a shard index, or run `ecstream subscription divide`"
                .formatted(name)
            : "subscription '%s' has %d shards, so a read or commit needs ascending shard_indexes from 0 to %d, found %s"
                .formatted(
                    name,
                    shardCount,
                    shardCount - 1,
                    shardIndexes.stream().limit(shardCount + 1L).toList()));
  }

  static Status createFencedStatus(String name, int shardIndex) {
    return Status.ALREADY_EXISTS.withDescription(
        "another reader has opened shard %d of subscription '%s'; give each concurrent reader its own shard"
            .formatted(shardIndex, name));
  }

  static Status createRepeatedCreationStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' was deleted or refused after an earlier attempt with this creation_token; repeat the call with a new token"
            .formatted(name));
  }

  static Status createLateCreationStatus(String name) {
    return Status.FAILED_PRECONDITION.withDescription(
        "subscription '%s' does not exist, and too many other creations followed min_creation_count to tell whether this one was applied; repeat the call with a new token"
            .formatted(name));
  }
}
