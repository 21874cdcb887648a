package io.ecstream.server.results;

import io.ecstream.protocol.StreamShards;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps a stream to the queries of one scan whose names, prefixes and shards match it. The time for
 * a stream depends on the number of its matches, not on the number of queries. Immutable.
 */
final class StreamRouter {
  /**
   * The queries of one filter that have the same shard count. {@code next} has those of another
   * count.
   */
  private static final class ShardTable {
    final int[][] queriesByShard;
    final @Nullable ShardTable next;

    ShardTable(int shardCount, @Nullable ShardTable next) {
      queriesByShard = new int[shardCount][];
      Arrays.fill(queriesByShard, NameTable.NO_INDEXES);
      this.next = next;
    }
  }

  private final FilterIndex filterIndex;

  /** The queries without shards. */
  private final int[][] queriesByFilter;

  private final @Nullable ShardTable[] tablesByFilter;

  /** {@code filters} has the filter of each query, and {@code filterIndex} contains them all. */
  StreamRouter(FilterIndex filterIndex, List<SubscriptionFilter> filters) {
    this.filterIndex = filterIndex;
    tablesByFilter = new ShardTable[filterIndex.getFilterCount()];
    queriesByFilter = new int[filterIndex.getFilterCount()][];
    Arrays.fill(queriesByFilter, NameTable.NO_INDEXES);
    for (int query = 0; query < filters.size(); query++) {
      SubscriptionFilter filter = filters.get(query);
      int index = filterIndex.getIndex(filter.getMessage());
      if (filter.getShardCount() == 0) {
        addQuery(queriesByFilter, index, query);
      }
      for (int shard : filter.getShardIndexes()) {
        addQuery(getOrAddTable(index, filter.getShardCount()).queriesByShard, shard, query);
      }
    }
  }

  /**
   * Returns the indexes of the queries that match the first {@code length} bytes of {@code stream},
   * possibly with repeats. The caller must not modify them.
   */
  int[] findQueries(byte[] stream, int length) {
    int[] queries = NameTable.NO_INDEXES;
    for (int index : filterIndex.findMatches(stream, length)) {
      queries = FilterIndex.joinIndexes(queries, queriesByFilter[index]);
      for (ShardTable table = tablesByFilter[index]; table != null; table = table.next) {
        int shard = StreamShards.computeShard(stream, length, table.queriesByShard.length);
        queries = FilterIndex.joinIndexes(queries, table.queriesByShard[shard]);
      }
    }
    return queries;
  }

  private static void addQuery(int[][] queries, int index, int query) {
    queries[index] = FilterIndex.joinIndexes(queries[index], new int[] {query});
  }

  private ShardTable getOrAddTable(int index, int shardCount) {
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
