package io.ecstream.cli.produce;

import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.csv.RowIdentity.AmbiguousNumber;
import io.ecstream.config.fields.FieldNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A running hash of each column whose values the events do not determine, such as a date that is no
 * feature. Without ids, only these columns distinguish two inputs with equal events.
 *
 * <p>Whether 1,250 is a fraction depends on the other rows, which can change from run to run. So an
 * input has hashes for each reading of such numbers, and matches a cursor under any of them.
 */
final class ColumnDigests {
  /** The last hash of a wider input is the sum of those of its further columns. */
  static final int MAX_HASH_COUNT = 127;

  private static final long NAME_MASK = (1 << 20) - 1;

  private record Column(String name, long hash) {
    long encodeHash() {
      long nameHash =
          Hashing.murmur3_128().hashUnencodedChars(FieldNames.normalizeName(name)).asLong();
      return (hash & ~NAME_MASK) | (nameHash & NAME_MASK);
    }

    boolean hasNameOf(long storedHash) {
      return ((encodeHash() ^ storedHash) & NAME_MASK) == 0;
    }
  }

  private final List<String> names;

  /** Covers each {@link AmbiguousNumber} as a fraction. */
  private final long[] fractionHashes;

  /** By each separator that has occurred, the hashes with that one as the thousands mark. */
  private final Map<Character, long[]> groupedHashes = new HashMap<>();

  /** The hashes under the input's own reading. */
  private long[] ownHashes;

  ColumnDigests(List<String> names) {
    this.names = names;
    fractionHashes = new long[names.size()];
    ownHashes = fractionHashes;
  }

  /** The first of {@code rows} has the event index {@code firstIndex}. */
  void addRows(List<RowIdentity> rows, long firstIndex) {
    for (int row = 0; row < rows.size(); row++) {
      RowIdentity identity = rows.get(row);
      for (AmbiguousNumber number : identity.ambiguousNumbers()) {
        long[] hashes =
            groupedHashes.computeIfAbsent(number.separator(), _ -> fractionHashes.clone());
        ownHashes = number.isGrouped() ? hashes : ownHashes;
      }
      long eventIndex = firstIndex + row;
      addValues(fractionHashes, identity.columnHashes(), eventIndex);
      groupedHashes.forEach(
          (separator, hashes) ->
              addValues(hashes, listGroupedValues(identity, separator), eventIndex));
    }
  }

  private static long[] listGroupedValues(RowIdentity identity, char separator) {
    if (identity.ambiguousNumbers().isEmpty()) {
      return identity.columnHashes();
    }
    long[] values = identity.columnHashes().clone();
    for (AmbiguousNumber number : identity.ambiguousNumbers()) {
      if (number.separator() == separator) {
        values[number.index()] = number.groupedHash();
      }
    }
    return values;
  }

  private static void addValues(long[] hashes, long[] values, long eventIndex) {
    for (int column = 0; column < hashes.length; column++) {
      if (values[column] != 0) {
        hashes[column] =
            EventChecksums.mixValue(
                EventChecksums.mixValue(hashes[column], eventIndex), values[column]);
      }
    }
  }

  /** Returns one hash per column, whose bits of {@link #NAME_MASK} depend only on its name. */
  List<Long> listHashes() {
    return listColumns(ownHashes).stream().map(Column::encodeHash).toList();
  }

  /**
   * Returns the names of the columns that contradict {@code storedHashes}. None does if columns
   * were only reordered, renamed, and either added or removed. A name that both inputs have is not
   * renamed.
   */
  List<String> listChangedNames(List<Long> storedHashes) {
    boolean hasMatchingReading =
        listChangedNames(fractionHashes, storedHashes).isEmpty()
            || groupedHashes.values().stream()
                .anyMatch(hashes -> listChangedNames(hashes, storedHashes).isEmpty());
    return hasMatchingReading ? List.of() : listChangedNames(ownHashes, storedHashes);
  }

  private List<String> listChangedNames(long[] hashes, List<Long> storedHashes) {
    List<Long> unmatchedHashes = new ArrayList<>(storedHashes);
    List<Column> unmatchedColumns = new ArrayList<>();
    for (Column column : listColumns(hashes)) {
      if (!unmatchedHashes.remove(Long.valueOf(column.encodeHash()))) {
        unmatchedColumns.add(column);
      }
    }
    List<String> changedNames =
        unmatchedColumns.stream()
            .filter(column -> unmatchedHashes.stream().anyMatch(column::hasNameOf))
            .map(Column::name)
            .toList();
    if (!changedNames.isEmpty()) {
      return changedNames;
    }
    unmatchedHashes.replaceAll(hash -> hash & ~NAME_MASK);
    List<String> unmatchedNames = new ArrayList<>();
    for (Column column : unmatchedColumns) {
      if (!unmatchedHashes.remove(Long.valueOf(column.hash() & ~NAME_MASK))) {
        unmatchedNames.add(column.name());
      }
    }
    return unmatchedHashes.isEmpty() ? List.of() : unmatchedNames;
  }

  /** Omits the columns that have neither a name nor a value, as after trailing delimiters. */
  private List<Column> listColumns(long[] hashes) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < hashes.length; index++) {
      if (hashes[index] == 0 && names.get(index).isBlank()) {
        continue;
      }
      if (columns.size() < MAX_HASH_COUNT) {
        columns.add(new Column(names.get(index), hashes[index]));
      } else {
        Column last = columns.removeLast();
        columns.add(new Column(last.name(), last.hash() + hashes[index]));
      }
    }
    return columns;
  }
}
