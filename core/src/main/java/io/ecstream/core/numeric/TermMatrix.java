package io.ecstream.core.numeric;

import io.ecstream.packing.ColumnReader;
import java.util.Arrays;

/**
 * Columns of finite float64 values, each with the weight to multiply it by, and bounds on the bits
 * of those products. One thread's scratch space: not thread-safe.
 */
public final class TermMatrix {
  /** The product of a smaller weight and a subnormal value is below every fixed-point grid. */
  private static final double MAX_WEIGHT = 0x1p100;

  double[][] columns = {};
  double[] weights = {};
  int columnCount;

  /** Bounds the sum of the magnitudes of each row's products, but for rounding errors. */
  double magnitudeSum;

  /** Every exact product is a multiple of 2^lowestBitExponent. */
  int lowestBitExponent;

  /** Whether {@link #lowestBitExponent} allows for 53 bits in each factor of a fixed-point sum. */
  boolean hasOnlyNormalFactors;

  private int rowCount;
  private int rowCapacity;

  /** Sets the size, and leaves the columns undefined. */
  public void resizeMatrix(int rowCount, int columnCount) {
    if (rowCount > rowCapacity || columnCount > columns.length) {
      rowCapacity = rowCount;
      columns = new double[columnCount][rowCapacity + ColumnReader.PADDING];
      weights = new double[columnCount];
    }
    this.rowCount = rowCount;
    this.columnCount = columnCount;
    hasOnlyNormalFactors = false;
    magnitudeSum = 0;
    lowestBitExponent = Integer.MAX_VALUE;
  }

  /** Returns the array that the caller is to fill, with {@link ColumnReader#PADDING}. */
  public double[] getColumn(int column) {
    return columns[column];
  }

  /** Completes a column, all of whose values are within {@code range}. */
  public void describeColumn(int column, ValueRange range, double weight) {
    weights[column] = weight;
    magnitudeSum += Math.abs(weight) * range.maxMagnitude();
    if (weight != 0 && range.maxMagnitude() != 0) {
      int weightBitExponent = Math.getExponent(weight) - Float64.FRACTION_BITS;
      lowestBitExponent =
          Math.min(lowestBitExponent, weightBitExponent + range.lowestBitExponent());
    }
  }

  /** Becomes the columns of {@code source}, with the first elements of {@code coefficients}. */
  public void readColumns(ColumnReader source, double[] coefficients) {
    readColumns(source, coefficients, KernelSelection.HAS_VECTORS);
  }

  void readColumns(ColumnReader source, double[] coefficients, boolean usesVectors) {
    resizeMatrix(source.getRowCount(), source.getColumnCount());
    System.arraycopy(coefficients, 0, weights, 0, columnCount);
    hasOnlyNormalFactors = true;
    for (int column = 0; column < columnCount; column++) {
      double weight = Math.abs(weights[column]);
      hasOnlyNormalFactors &= weight == 0 || (weight >= Double.MIN_NORMAL && weight < MAX_WEIGHT);
      source.readColumn(columns[column]);
      clearPadding(columns[column], rowCount);
    }
    if (usesVectors && rowCount > 0) {
      VectorProducts.measureProducts(this);
    } else {
      measureProducts();
    }
  }

  /** A constant number of stores is cheaper than a call of {@link Arrays#fill}. */
  private static void clearPadding(double[] values, int rowCount) {
    for (int index = 0; index < Kernels.ALIGNMENT - 1; index++) {
      values[rowCount + index] = 0;
    }
  }

  private void measureProducts() {
    for (int column = 0; column < columnCount; column++) {
      describeColumn(column, ValueRange.measureValues(columns[column], rowCount), weights[column]);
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
