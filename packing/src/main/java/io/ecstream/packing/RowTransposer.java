package io.ecstream.packing;

import java.nio.DoubleBuffer;

/**
 * Copies row-major values to one array per column. The rows are read once and in order, whereas a
 * {@link PlainColumnReader} loads a cache line for each value. One thread's scratch space: not
 * thread-safe.
 */
final class RowTransposer {
  /** Bounds the memory that a thread retains, and keeps the columns in the L2 cache. */
  private static final int MAX_VALUE_COUNT = 1 << 16;

  /** The rows that are copied together, which fill a cache line of each column. */
  private static final int GROUP_SIZE = 8;

  private double[][] columns = {};
  private double[] group = {};

  static boolean canTranspose(int rowCount, int columnCount) {
    return columnCount > 1 && (long) rowCount * columnCount <= MAX_VALUE_COUNT;
  }

  /** Returns the columns, which the next call overwrites. */
  double[][] transposeRows(DoubleBuffer rows, int rowCount, int columnCount) {
    if (columns.length != columnCount || columns[0].length < rowCount + GROUP_SIZE) {
      columns = new double[columnCount][rowCount + GROUP_SIZE];
      group = new double[GROUP_SIZE * columnCount];
    }
    for (int row = 0; row < rowCount; row += GROUP_SIZE) {
      rows.get(row * columnCount, group, 0, Math.min(GROUP_SIZE, rowCount - row) * columnCount);
      transposeGroup(group, columns, row);
    }
    return columns;
  }

  private static void transposeGroup(double[] group, double[][] columns, int row) {
    int stride = columns.length;
    for (int column = 0; column < stride; column++) {
      double[] values = columns[column];
      values[row + 7] = group[column + 7 * stride];
      values[row] = group[column];
      values[row + 1] = group[column + stride];
      values[row + 2] = group[column + 2 * stride];
      values[row + 3] = group[column + 3 * stride];
      values[row + 4] = group[column + 4 * stride];
      values[row + 5] = group[column + 5 * stride];
      values[row + 6] = group[column + 6 * stride];
    }
  }
}
