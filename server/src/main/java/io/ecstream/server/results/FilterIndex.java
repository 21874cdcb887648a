package io.ecstream.server.results;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.StreamShards;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.SubscriptionFilter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the filters that match a stream, with one lookup for its name and one per prefix length.
 * Immutable.
 */
final class FilterIndex {
  private static final int[] NO_MATCHES = {};

  private final List<SubscriptionFilter> filters;
  private final Map<ByteString, int[]> indexesByName = new HashMap<>();
  private final Map<ByteString, int[]> indexesByPrefix = new HashMap<>();
  private final int[] prefixLengths;
  private final boolean hasShards;

  FilterIndex(List<SubscriptionFilter> filters) {
    this.filters = filters;
    hasShards = filters.stream().anyMatch(filter -> filter.getShardCount() > 0);
    for (int index = 0; index < filters.size(); index++) {
      StreamFilter filter = filters.get(index).getMessage();
      int[] indexes = {index};
      if (SubscriptionRequests.countEntries(filter) == 0) {
        indexesByPrefix.merge(ByteString.EMPTY, indexes, Ints::concat);
      }
      filter
          .getNamesList()
          .forEach(
              name -> indexesByName.merge(ByteString.copyFromUtf8(name), indexes, Ints::concat));
      filter
          .getPrefixesList()
          .forEach(
              prefix ->
                  indexesByPrefix.merge(ByteString.copyFromUtf8(prefix), indexes, Ints::concat));
    }
    prefixLengths =
        indexesByPrefix.keySet().stream().mapToInt(ByteString::size).distinct().sorted().toArray();
  }

  List<SubscriptionFilter> getFilters() {
    return filters;
  }

  /**
   * Returns the indexes of the filters that match the first {@code length} bytes of {@code stream},
   * once for each of a filter's entries that matches. The caller must not modify them.
   */
  int[] findMatches(byte[] stream, int length) {
    int[] matches =
        indexesByName.getOrDefault(UnsafeByteOperations.unsafeWrap(stream, 0, length), NO_MATCHES);
    for (int index = 0; index < prefixLengths.length && prefixLengths[index] <= length; index++) {
      int[] indexes =
          indexesByPrefix.get(UnsafeByteOperations.unsafeWrap(stream, 0, prefixLengths[index]));
      if (indexes != null) {
        matches = matches.length == 0 ? indexes : Ints.concat(matches, indexes);
      }
    }
    return hasShards ? omitOtherShards(matches, StreamShards.hashStream(stream, length)) : matches;
  }

  private int[] omitOtherShards(int[] matches, int streamHash) {
    int[] kept = new int[matches.length];
    int keptCount = 0;
    for (int index : matches) {
      SubscriptionFilter filter = filters.get(index);
      if (filter.getShardCount() == 0
          || filter.containsShard(streamHash % filter.getShardCount())) {
        kept[keptCount++] = index;
      }
    }
    return Arrays.copyOf(kept, keptCount);
  }
}
