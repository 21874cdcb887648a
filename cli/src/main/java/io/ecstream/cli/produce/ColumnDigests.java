package io.ecstream.cli.produce;

import io.ecstream.cli.csv.RowIdentity;
import java.util.ArrayList;
import java.util.List;

/**
 * A running hash of each column whose values the events do not determine, such as a date that is no
 * feature. Without ids, only these columns distinguish two inputs with equal events.
 */
final class ColumnDigests {
  /** The last hash of a wider input is the sum of those of its further columns. */
  static final int MAX_HASH_COUNT = 127;

  private record Column(String name, long hash) {}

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

  List<Long> listHashes() {
    return listColumns().stream().map(Column::hash).toList();
  }

  /**
   * Returns the names of the columns that contradict {@code storedHashes}. None does if columns
   * were only reordered, renamed, and either added or removed.
   */
  List<String> listChangedNames(List<Long> storedHashes) {
    List<Long> unmatchedHashes = new ArrayList<>(storedHashes);
    List<String> unmatchedNames = new ArrayList<>();
    for (Column column : listColumns()) {
      if (!unmatchedHashes.remove(Long.valueOf(column.hash()))) {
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
