package io.ecstream.core.model;

import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.core.numeric.ValueRange;
import io.ecstream.packing.ColumnReader;
import java.util.Arrays;

/**
 * The columns of a packed matrix, and a block of their rows. Training on them needs no transposed
 * copy (journal/unpacking.md). One thread's scratch space: not thread-safe.
 */
final class ColumnBlock implements GradientBlock {
  private static final Kernels KERNELS = Kernels.getPreferred();

  private final MarginEstimates estimates;
  private double[][] columns;
  private double maxMagnitude;
  private int firstRow;
  private int rowCount;

  ColumnBlock(int featureCount) {
    estimates = new MarginEstimates(featureCount, MAX_ROWS);
    columns = new double[featureCount][0];
  }

  void readColumns(StandardizedColumns source, double[] coefficients) {
    estimates.setCoefficients(coefficients);
    int count = source.getRowCount();
    if (columns[0].length < count + ColumnReader.PADDING) {
      columns = new double[columns.length][count + ColumnReader.PADDING];
    }
    maxMagnitude = 0;
    for (double[] column : columns) {
      double magnitude = source.readBoundedColumn(column).maxMagnitude();
      if (!Double.isFinite(magnitude)) {
        magnitude = ValueRange.measureValues(column, count).maxMagnitude();
      }
      maxMagnitude = Math.max(maxMagnitude, magnitude);
      Arrays.fill(column, count, Kernels.alignLength(count), 0);
    }
  }

  /** {@code firstRow} is aligned for {@link Kernels}. */
  void selectRows(int firstRow, int rowCount) {
    this.firstRow = firstRow;
    this.rowCount = rowCount;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public double[] computeMargins() {
    KERNELS.estimateColumnProducts(
        columns,
        firstRow,
        Kernels.alignLength(rowCount),
        estimates.weights,
        estimates.selectShifter(maxMagnitude),
        estimates.highs,
        estimates.lows);
    return estimates.roundMargins(
        rowCount,
        (row, values) -> Arrays.setAll(values, column -> columns[column][firstRow + row]));
  }

  @Override
  public double getMaxMagnitude() {
    return maxMagnitude;
  }

  @Override
  public void findRowMagnitudes(double[] magnitudes) {
    KERNELS.findRowMagnitudes(columns, firstRow, Kernels.alignLength(rowCount), magnitudes);
  }

  @Override
  public void accumulateTerms(
      double[] factors, double gridScale, long[] highDigits, long[] lowDigits) {
    KERNELS.accumulateColumnGradient(
        columns,
        firstRow,
        Kernels.alignLength(rowCount),
        factors,
        gridScale,
        highDigits,
        lowDigits,
        0);
  }

  @Override
  public void measureFeatures(double[] labels, FeatureMagnitudes magnitudes) {
    for (int feature = 0; feature < columns.length; feature++) {
      magnitudes.addValues(feature, columns[feature], firstRow, 1, labels, rowCount);
    }
  }
}
