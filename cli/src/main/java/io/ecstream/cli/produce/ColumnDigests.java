package io.ecstream.cli.produce;

import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.config.fields.FieldNames;
import java.util.ArrayList;
import java.util.List;

/**
 * A running hash of each column whose values the events do not determine, such as a date that is no
 * feature. Without ids, only these columns distinguish two inputs with equal events.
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
  private final long[] hashes;

  ColumnDigests(List<String> names) {
    this.names = names;
    hashes = new long[names.size()];
  }

  /** The first of {@code rows} has the event index {@code firstIndex}. */
  void addRows(List<RowIdentity> rows, long firstIndex) {
    for (int row = 0; row < rows.size(); row++) {
      long[] values = rows.get(row).columnHashes();
      for (int column = 0; column < hashes.length; column++) {
        if (values[column] != 0) {
          hashes[column] =
              EventChecksums.mixValue(
                  EventChecksums.mixValue(hashes[column], firstIndex + row), values[column]);
        }
      }
    }
  }

  /** Returns one hash per column, whose bits of {@link #NAME_MASK} depend only on its name. */
  List<Long> listHashes() {
    return listColumns().stream().map(Column::encodeHash).toList();
  }

  /**
   * Returns the names of the columns that contradict {@code storedHashes}. None does if columns
   * were only reordered, renamed, and either added or removed. A name that both inputs have is not
   * renamed.
   */
  List<String> listChangedNames(List<Long> storedHashes) {
    List<Long> unmatchedHashes = new ArrayList<>(storedHashes);
    List<Column> unmatchedColumns = new ArrayList<>();
    for (Column column : listColumns()) {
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

  /** Omits the columns without a value. */
  private List<Column> listColumns() {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < hashes.length; index++) {
      if (hashes[index] != 0 && columns.size() < MAX_HASH_COUNT) {
        columns.add(new Column(names.get(index), hashes[index]));
      } else if (hashes[index] != 0) {
        Column last = columns.removeLast();
        columns.add(new Column(last.name(), last.hash() + hashes[index]));
      }
    }
    return columns;
  }
}
