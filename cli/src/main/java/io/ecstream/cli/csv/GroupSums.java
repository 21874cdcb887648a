package io.ecstream.cli.csv;

import java.util.Arrays;

/**
 * Sums the current group of each column: the consecutive rows that have the same text in it. A
 * blank field continues the group, as in a pivot table.
 */
final class GroupSums {
  static final int BLANK_KEY = 0;

  /** The number of some rows, and the sums of their finite values. Immutable. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sums(long rowCount, double[] values) {
    Sums addSums(Sums other) {
      return addMultiple(other, 1);
    }

    private Sums addMultiple(Sums other, int factor) {
      double[] result = values.clone();
      for (int index = 0; index < result.length; index++) {
        result[index] += Double.isFinite(other.values[index]) ? factor * other.values[index] : 0;
      }
      return new Sums(rowCount + factor * other.rowCount, result);
    }
  }

  /** The hash of each field of a row, and the sums of the earlier rows of its block. */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(int[] keys, Sums earlierSums) {}

  private final int[] keys;

  /** For each group, the sums before the block of its first row. */
  private final Sums[] startBlockSums;

  /** For each group, the sums within that block before its first row. */
  private final Sums[] startRowSums;

  private Sums earlierBlockSums;

  GroupSums(int columnCount, int valueCount) {
    earlierBlockSums = new Sums(0, new double[valueCount]);
    keys = new int[columnCount];
    startBlockSums = new Sums[columnCount];
    Arrays.fill(startBlockSums, earlierBlockSums);
    startRowSums = startBlockSums.clone();
  }

  void addRow(Row row) {
    for (int column = 0; column < keys.length; column++) {
      int key = row.keys()[column];
      if (key != BLANK_KEY && key != keys[column]) {
        keys[column] = key;
        startBlockSums[column] = earlierBlockSums;
        startRowSums[column] = row.earlierSums();
      }
    }
  }

  void finishBlock(Sums blockSums) {
    earlierBlockSums = earlierBlockSums.addSums(blockSums);
  }

  int getKey(int column) {
    return keys[column];
  }

  /** Returns the row count of {@link #computeSums} without computing the sums. */
  long countRows(int column, Row nextRow) {
    return earlierBlockSums.rowCount()
        - startBlockSums[column].rowCount()
        + nextRow.earlierSums().rowCount()
        - startRowSums[column].rowCount();
  }

  /** Returns the sums of the group of {@code column} that ends before {@code nextRow}. */
  Sums computeSums(int column, Row nextRow) {
    return earlierBlockSums
        .addMultiple(startBlockSums[column], -1)
        .addSums(nextRow.earlierSums())
        .addMultiple(startRowSums[column], -1);
  }
}
