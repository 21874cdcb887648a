package io.ecstream.cli.produce;

import io.ecstream.cli.csv.RowIdentity;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A running hash of the exact text of an input's unused columns. With ids, a job update can make
 * one of them the stream or id column, and equal events then do not show that two rows have the
 * same key. Without ids, it shows the differences that {@link ColumnDigests} ignores.
 *
 * <p>A cursor stores the sum of the columns' hashes, which depends on neither their names nor their
 * order. An empty column has the hash 0.
 */
final class UnusedColumnDigest {
  /** The hash of a cursor that does not cover the unused columns. */
  static final long ABSENT_HASH = 0;

  static final int HASH_BYTES = 6;

  /** Every subset of this many columns is tried as the added ones. */
  private static final int MAX_ADDED_COLUMN_COUNT = 12;

  private final InputLayout layout;

  /** Those of {@link ColumnDigests}. */
  private final int[] comparedColumns;

  /** Those, and the ones that are unused under any layout of the input that has ids, ascending. */
  private final int[] columns;

  private final long[] hashes;

  UnusedColumnDigest(InputLayout layout, int[] comparedColumns) {
    this.layout = layout;
    this.comparedColumns = comparedColumns;
    IntStream unusedColumns =
        Stream.concat(Stream.of(layout), layout.getOtherLayouts().stream())
            .filter(InputLayout::hasIdColumn)
            .flatMapToInt(InputLayout::streamUnusedColumns);
    columns =
        IntStream.concat(Arrays.stream(comparedColumns), unusedColumns)
            .distinct()
            .sorted()
            .toArray();
    hashes = new long[columns.length];
  }

  /** Returns the columns of {@link RowIdentity#textHashes}. */
  int[] getColumns() {
    return columns;
  }

  /** Returns the {@link RowIdentity#textHashes} of {@code rows} in one array, row by row. */
  static long[] concatenateHashes(List<RowIdentity> rows) {
    int columnCount = rows.isEmpty() ? 0 : rows.getFirst().textHashes().length;
    long[] values = new long[rows.size() * columnCount];
    for (int row = 0; row < rows.size(); row++) {
      System.arraycopy(rows.get(row).textHashes(), 0, values, row * columnCount, columnCount);
    }
    return values;
  }

  /**
   * Adds {@code rowCount} rows of a result of {@link #concatenateHashes}, from {@code firstRow} on.
   * That row has the event index {@code firstIndex}.
   */
  void addRows(long[] values, int firstRow, int rowCount, long firstIndex) {
    for (int row = 0; row < rowCount; row++) {
      for (int index = 0; index < hashes.length; index++) {
        long value = values[(firstRow + row) * hashes.length + index];
        if (value != 0) {
          hashes[index] =
              EventChecksums.mixValue(
                  EventChecksums.mixValue(hashes[index], firstIndex + row), value);
        }
      }
    }
  }

  long computeHash() {
    return encodeSum(layout.hasIdColumn() ? sumHashes(layout) : sumComparedHashes());
  }

  /**
   * Returns whether {@code cursor} has no ids, and is known to have other text in these columns.
   */
  boolean hasOtherText(InputCursor cursor) {
    return cursor.lacksIds()
        && cursor.unusedColumnsHash() != ABSENT_HASH
        && cursor.unusedColumnsHash() != encodeSum(sumComparedHashes());
  }

  private long sumComparedHashes() {
    return Arrays.stream(comparedColumns).mapToLong(this::getHash).sum();
  }

  /**
   * Returns the current stream and id columns that were unused when {@code cursor} was written, and
   * may have had other values then. There is none if the input has only gained unused columns.
   */
  List<Integer> listUnverifiedKeyColumns(InputCursor cursor) {
    InputLayout sent = cursor.columns() == null ? layout : layout.findSentLayout(cursor);
    if (!sent.hasIdColumn() || cursor.lacksIds()) {
      return List.of(); // ColumnDigests compares an input without ids.
    }
    List<Integer> unusedColumns =
        sent.streamUnusedColumns().filter(column -> getHash(column) != 0).boxed().toList();
    List<Integer> keyColumns =
        layout
            .getCurrentLayout()
            .streamKeyColumns()
            .boxed()
            .filter(unusedColumns::contains)
            .toList();
    long[] addedHashes =
        Stream.concat(keyColumns.stream(), unusedColumns.reversed().stream())
            .distinct()
            .limit(MAX_ADDED_COLUMN_COUNT)
            .mapToLong(this::getHash)
            .toArray();
    return keyColumns.isEmpty()
            || matchesWithoutSubset(cursor.unusedColumnsHash(), sumHashes(sent), addedHashes)
        ? List.of()
        : keyColumns;
  }

  /** Returns whether {@code sum} minus any subset of {@code addedHashes} is {@code storedHash}. */
  private static boolean matchesWithoutSubset(long storedHash, long sum, long[] addedHashes) {
    for (int subset = 0; subset < (1 << addedHashes.length); subset++) {
      long remainder = sum;
      for (int index = 0; index < addedHashes.length; index++) {
        remainder -= ((subset >> index) & 1) * addedHashes[index];
      }
      if (encodeSum(remainder) == storedHash) {
        return true;
      }
    }
    return false;
  }

  private long sumHashes(InputLayout source) {
    return source.streamUnusedColumns().mapToLong(this::getHash).sum();
  }

  private long getHash(int column) {
    return hashes[Arrays.binarySearch(columns, column)];
  }

  /** The result has {@link #HASH_BYTES} bytes, and is never {@link #ABSENT_HASH}. */
  private static long encodeSum(long sum) {
    return (sum >>> (Long.SIZE - HASH_BYTES * Byte.SIZE)) | 1;
  }
}
