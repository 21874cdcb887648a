package io.ecstream.server.results;

import io.ecstream.protocol.StreamShards;
import io.ecstream.server.metadata.SubscriptionFilter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps a stream to the queries of one scan whose names, prefixes and shards match it. The time for
 * a stream depends on the number of its matches, not on the number of queries. Immutable.
 */
final class StreamRouter {
  private static final int[] NO_QUERIES = {};

  /**
   * The queries of one filter that have the same shard count, which is 1 without shards. {@code
   * next} has those of another count.
   */
  private static final class ShardTable {
    final int[][] queriesByShard;
    final @Nullable ShardTable next;

    ShardTable(int shardCount, @Nullable ShardTable next) {
      queriesByShard = new int[shardCount][];
      Arrays.fill(queriesByShard, NO_QUERIES);
      this.next = next;
    }
  }

  private final FilterIndex filterIndex;
  private final @Nullable ShardTable[] tablesByFilter;

  /** {@code filters} has the filter of each query, and {@code filterIndex} contains them all. */
  StreamRouter(FilterIndex filterIndex, List<SubscriptionFilter> filters) {
    this.filterIndex = filterIndex;
    tablesByFilter = new ShardTable[filterIndex.getFilterCount()];
    for (int query = 0; query < filters.size(); query++) {
      SubscriptionFilter filter = filters.get(query);
      int[][] queriesByShard = getOrAddTable(filter).queriesByShard;
      for (int shard : filter.getShardCount() == 0 ? List.of(0) : filter.getShardIndexes()) {
        queriesByShard[shard] = FilterIndex.joinIndexes(queriesByShard[shard], new int[] {query});
      }
    }
  }

  /**
   * Returns the indexes of the queries that match the first {@code length} bytes of {@code stream},
   * possibly with repeats. The caller must not modify them.
   */
  int[] findQueries(byte[] stream, int length) {
    int[] queries = NO_QUERIES;
    for (int index : filterIndex.findMatches(stream, length)) {
      for (ShardTable table = tablesByFilter[index]; table != null; table = table.next) {
        int shardCount = table.queriesByShard.length;
        int shard = shardCount == 1 ? 0 : StreamShards.computeShard(stream, length, shardCount);
        queries = FilterIndex.joinIndexes(queries, table.queriesByShard[shard]);
      }
    }
    return queries;
  }

  private ShardTable getOrAddTable(SubscriptionFilter filter) {
    int index = filterIndex.getIndex(filter.getMessage());
    int shardCount = Math.max(1, filter.getShardCount());
    for (ShardTable table = tablesByFilter[index]; table != null; table = table.next) {
      if (table.queriesByShard.length == shardCount) {
        return table;
      }
    }
    ShardTable table = new ShardTable(shardCount, tablesByFilter[index]);
    tablesByFilter[index] = table;
    return table;
  }
}
