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
  double[] maxMagnitudes = {};
  int[] lowestBitExponents = {};
  int columnCount;
  private int rowCount;
  private int rowCapacity;

  /** Sets the size, and leaves the columns undefined. */
  public void resizeMatrix(int rowCount, int columnCount) {
    if (rowCount > rowCapacity || columnCount > columns.length) {
      rowCapacity = rowCount;
      columns = new double[columnCount][rowCount + ColumnReader.PADDING];
      weights = new double[columnCount];
      maxMagnitudes = new double[columnCount];
      lowestBitExponents = new int[columnCount];
    }
    this.rowCount = rowCount;
    this.columnCount = columnCount;
  }

  /** Returns the array that the caller is to fill, with {@link ColumnReader#PADDING}. */
  public double[] getColumn(int column) {
    return columns[column];
  }

  /** Completes a column, all of whose values are within {@code range}. */
  public void describeColumn(int column, ValueRange range, double weight) {
    maxMagnitudes[column] = range.maxMagnitude();
    lowestBitExponents[column] = range.lowestBitExponent();
    weights[column] = weight;
  }

  /** Narrows the range of each column to that of its values. */
  public void measureColumns() {
    for (int column = 0; column < columnCount; column++) {
      ValueRange range = ValueRange.measureValues(columns[column], rowCount);
      maxMagnitudes[column] = range.maxMagnitude();
      lowestBitExponents[column] = Math.max(lowestBitExponents[column], range.lowestBitExponent());
    }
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
}
