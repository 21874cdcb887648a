package io.ecstream.server.metadata.subscriptions;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one Subscribe call reads.
 *
 * @param shardIndexes empty if the subscription has no shards
 * @param readerToken 0 if no later reader fences the call
 * @param filter null if the call gets every result
 */
public record SubscriptionReader(
    String name,
    long creationToken,
    List<Integer> shardIndexes,
    long readerToken,
    @Nullable SubscriptionFilter filter) {}
