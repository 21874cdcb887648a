package io.ecstream.server.results;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.StreamFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Numbers the distinct filters, and finds those whose names or prefixes match a stream, with one
 * lookup for its name and one per prefix length. Immutable.
 */
final class FilterIndex {
  private final Map<StreamFilter, Integer> indexesByFilter = new HashMap<>();
  private final NameTable names;
  private final NameTable prefixes;
  private final int[] prefixLengths;

  /** The filters without names and prefixes, which match every stream. */
  private final int[] unconditionalIndexes;

  FilterIndex(List<StreamFilter> filters) {
    List<StreamFilter> distinct = filters.stream().distinct().toList();
    Map<ByteString, int[]> indexesByName = new HashMap<>();
    Map<ByteString, int[]> indexesByPrefix = new HashMap<>();
    for (int index = 0; index < distinct.size(); index++) {
      StreamFilter filter = distinct.get(index);
      indexesByFilter.put(filter, index);
      addEntries(indexesByName, filter.getNamesList(), index);
      addEntries(indexesByPrefix, filter.getPrefixesList(), index);
    }
    names = new NameTable(indexesByName);
    prefixes = new NameTable(indexesByPrefix);
    prefixLengths =
        indexesByPrefix.keySet().stream().mapToInt(ByteString::size).distinct().sorted().toArray();
    unconditionalIndexes =
        IntStream.range(0, distinct.size())
            .filter(index -> SubscriptionRequests.countEntries(distinct.get(index)) == 0)
            .toArray();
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
    int[] matches = joinIndexes(unconditionalIndexes, names.findIndexes(stream, length));
    for (int index = 0; index < prefixLengths.length && prefixLengths[index] <= length; index++) {
      matches = joinIndexes(matches, prefixes.findIndexes(stream, prefixLengths[index]));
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

  private static void addEntries(Map<ByteString, int[]> entries, List<String> texts, int index) {
    int[] indexes = {index};
    texts.forEach(text -> entries.merge(ByteString.copyFromUtf8(text), indexes, Ints::concat));
  }
}
