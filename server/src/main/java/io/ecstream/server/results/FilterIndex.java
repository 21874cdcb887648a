package io.ecstream.server.results;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Numbers the distinct filters, and finds those whose names or prefixes match a stream, with one
 * lookup for its name and one per prefix length. Immutable.
 */
final class FilterIndex {
  private static final int[] NO_MATCHES = {};

  private final Map<StreamFilter, Integer> indexesByFilter = new HashMap<>();
  private final Map<ByteString, int[]> indexesByName = new HashMap<>();
  private final Map<ByteString, int[]> indexesByPrefix = new HashMap<>();
  private final int[] prefixLengths;

  /** The filters without names and prefixes, which match every stream. */
  private int[] unconditionalIndexes = NO_MATCHES;

  FilterIndex(List<StreamFilter> filters) {
    for (StreamFilter filter : filters) {
      int index = indexesByFilter.size();
      if (indexesByFilter.putIfAbsent(filter, index) == null) {
        addEntries(filter, new int[] {index});
      }
    }
    prefixLengths =
        indexesByPrefix.keySet().stream().mapToInt(ByteString::size).distinct().sorted().toArray();
  }

  int getFilterCount() {
    return indexesByFilter.size();
  }

  boolean containsFilter(StreamFilter filter) {
    return indexesByFilter.containsKey(filter);
  }

  int getIndex(StreamFilter filter) {
    return Objects.requireNonNull(indexesByFilter.get(filter));
  }

  /**
   * Returns the indexes of the filters that match the first {@code length} bytes of {@code stream},
   * once for each of a filter's entries that matches. The caller must not modify them.
   */
  int[] findMatches(byte[] stream, int length) {
    int[] matches = unconditionalIndexes;
    if (!indexesByName.isEmpty()) {
      matches = joinIndexes(matches, findEntry(indexesByName, stream, length));
    }
    for (int index = 0; index < prefixLengths.length && prefixLengths[index] <= length; index++) {
      matches = joinIndexes(matches, findEntry(indexesByPrefix, stream, prefixLengths[index]));
    }
    return matches;
  }

  /** Returns the concatenation, which is one of the arguments if the other is empty. */
  static int[] joinIndexes(int[] first, int[] second) {
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    return Ints.concat(first, second);
  }

  private static int[] findEntry(Map<ByteString, int[]> entries, byte[] stream, int length) {
    return entries.getOrDefault(UnsafeByteOperations.unsafeWrap(stream, 0, length), NO_MATCHES);
  }

  private void addEntries(StreamFilter filter, int[] indexes) {
    if (SubscriptionRequests.countEntries(filter) == 0) {
      unconditionalIndexes = Ints.concat(unconditionalIndexes, indexes);
    }
    for (String name : filter.getNamesList()) {
      indexesByName.merge(ByteString.copyFromUtf8(name), indexes, Ints::concat);
    }
    for (String prefix : filter.getPrefixesList()) {
      indexesByPrefix.merge(ByteString.copyFromUtf8(prefix), indexes, Ints::concat);
    }
  }
}
