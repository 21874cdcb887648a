package io.ecstream.server.metadata.subscriptions;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;

/**
 * The normalized filter of a subscription, or of some of its shards. A result matches if {@link
 * #getMessage} matches it and, with a shard count, its stream is in one of the shards. Immutable.
 */
public final class SubscriptionFilter {
  private static final int MAX_LARGE_SHARE_DIVISOR = 16;

  private final StreamFilter message;
  private final int shardCount;
  private final List<Integer> shardIndexes;
  private final BitSet shards = new BitSet();
  private final long hash;

  public SubscriptionFilter(StreamFilter filter) {
    this(
        StreamFilter.newBuilder()
            .addAllNames(new TreeSet<>(filter.getNamesList()))
            .addAllPrefixes(new TreeSet<>(filter.getPrefixesList()))
            .setUnlabelledOnly(filter.getUnlabelledOnly())
            .build(),
        0,
        List.of());
  }

  private SubscriptionFilter(StreamFilter message, int shardCount, List<Integer> shardIndexes) {
    this.message = message;
    this.shardCount = shardCount;
    this.shardIndexes = List.copyOf(shardIndexes);
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher().putBytes(message.toByteArray());
    for (int index : shardIndexes) {
      shards.set(index);
      hasher.putInt(shardCount).putInt(index);
    }
    hash = hasher.hash().asLong() | 1;
  }

  /** Returns the filter for the ascending {@code indexes} of {@code count} shards. */
  public SubscriptionFilter selectShards(int count, List<Integer> indexes) {
    return new SubscriptionFilter(message, count, indexes);
  }

  /** Without names and prefixes, the message matches every stream. */
  public StreamFilter getMessage() {
    return message;
  }

  /** Returns 0 if the filter does not depend on the shard of a stream. */
  public int getShardCount() {
    return shardCount;
  }

  public List<Integer> getShardIndexes() {
    return shardIndexes;
  }

  /**
   * Returns whether the filter has so many of all streams that a second copy of its results would
   * cost more than notices, and than a response to each scan.
   */
  public boolean hasLargeShare() {
    return shardCount > 0
        && shardCount <= MAX_LARGE_SHARE_DIVISOR * shardIndexes.size()
        && SubscriptionRequests.countEntries(message) == 0;
  }

  public boolean containsShard(int shardIndex) {
    return shards.get(shardIndex);
  }

  /** Returns a nonzero hash. Stored proposals contain it, so its definition must not change. */
  public long getHash() {
    return hash;
  }

  long getChargedBytes() {
    return SubscriptionRequests.computeCharge(message);
  }
}
