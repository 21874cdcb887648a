package io.ecstream.core.numeric;

import io.ecstream.packing.ColumnReader;
import java.util.Arrays;

/**
 * Columns of finite float64 values, each with the weight to multiply it by. One thread's scratch
 * space: not thread-safe.
 */
public final class TermMatrix {
  double[][] columns = {};
  double[] weights = {};
  ValueRange[] ranges = {};
  int columnCount;
  private int rowCount;
  private int rowCapacity;

  /** Removes the columns, and reserves {@code maxColumnCount} columns of {@code rowCount} rows. */
  public void resetColumns(int rowCount, int maxColumnCount) {
    if (rowCount > rowCapacity || maxColumnCount > columns.length) {
      rowCapacity = rowCount;
      columns = new double[maxColumnCount][rowCount + ColumnReader.PADDING];
      weights = new double[maxColumnCount];
      ranges = new ValueRange[maxColumnCount];
    }
    this.rowCount = rowCount;
    columnCount = 0;
  }

  /** Appends the next column of {@code reader}. */
  public void addColumn(ColumnReader reader, double weight) {
    reader.readColumn(columns[columnCount]);
    ranges[columnCount] = ValueRange.measureValues(columns[columnCount], rowCount);
    weights[columnCount++] = weight;
  }

  /** Appends the column {@code integers[row] * 2^unitExponent}, which must not round. */
  public void addColumn(long[] integers, int unitExponent, double weight) {
    convertIntegers(
        integers, rowCount, Float64.computePowerOfTwo(unitExponent), columns[columnCount]);
    ranges[columnCount] = ValueRange.measureIntegers(integers, rowCount, unitExponent);
    weights[columnCount++] = weight;
  }

  public int getRowCount() {
    return rowCount;
  }

  public double[] copyWeights() {
    return Arrays.copyOf(weights, columnCount);
  }

  public void copyRow(int row, double[] target) {
    for (int column = 0; column < columnCount; column++) {
      target[column] = columns[column][row];
    }
  }

  private static void convertIntegers(long[] integers, int count, double unit, double[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = (double) integers[index] * unit;
    }
  }
}
