package io.ecstream.core.model;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to 64 rows, copied to an array that fits the L1 cache, and their correctly rounded margins.
 * One thread's scratch space: not thread-safe.
 */
final class RowBlock implements GradientBlock {
  private static final int MAX_ROW_CAPACITY = 64;
  private static final int MIN_ROW_CAPACITY = 8;
  private static final int MAX_VALUES = 2560;
  private static final Kernels KERNELS = Kernels.getPreferred();

  private final int featureCount;
  private final int[] hashedIndexes;
  private final int rowCapacity;
  private final double[] values;
  private final MarginEstimates estimates;
  private int rowCount;
  private double maxMagnitude;

  /** The columns at {@code hashedIndexes} count as zeros. */
  RowBlock(int featureCount, int[] hashedIndexes) {
    this.hashedIndexes = hashedIndexes;
    this.featureCount = featureCount;
    rowCapacity = Math.clamp(MAX_VALUES / featureCount, MIN_ROW_CAPACITY, MAX_ROW_CAPACITY);
    values = new double[rowCapacity * featureCount + Kernels.ALIGNMENT];
    estimates = new MarginEstimates(featureCount, MAX_ROW_CAPACITY);
  }

  void setCoefficients(double[] coefficients) {
    estimates.setCoefficients(coefficients);
  }

  /**
   * Empties the block. Its next rows add the {@code hashedSums} from {@code firstSumIndex} to their
   * margins.
   */
  void clearRows(double @Nullable [] hashedSums, int firstSumIndex) {
    estimates.setHashedSums(hashedSums, firstSumIndex);
    rowCount = 0;
  }

  void appendRows(DoubleBuffer rows, int firstRow, int count) {
    rows.get(firstRow * featureCount, values, rowCount * featureCount, count * featureCount);
    for (int index : hashedIndexes) {
      for (int row = rowCount; row < rowCount + count; row++) {
        values[row * featureCount + index] = 0;
      }
    }
    rowCount += count;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  int getRowCapacity() {
    return rowCapacity;
  }

  @Override
  public double[] computeMargins() {
    int valueCount = rowCount * featureCount;
    Arrays.fill(values, valueCount, valueCount + Kernels.ALIGNMENT, 0);
    maxMagnitude = KERNELS.findMaxMagnitude(values, Kernels.alignLength(valueCount));
    double shifter = estimates.selectShifter(maxMagnitude);
    KERNELS.estimateDotProducts(
        values,
        rowCount,
        featureCount,
        estimates.weights,
        shifter,
        estimates.highs,
        estimates.lows);
    return estimates.roundMargins(
        rowCount,
        (row, target) -> System.arraycopy(values, row * featureCount, target, 0, featureCount));
  }

  @Override
  public double getMaxMagnitude() {
    return maxMagnitude;
  }

  @Override
  public void findRowMagnitudes(double[] magnitudes) {
    for (int row = 0; row < rowCount; row++) {
      magnitudes[row] =
          Float64.findMaxMagnitude(values, row * featureCount, (row + 1) * featureCount);
    }
  }

  @Override
  public void accumulateTerms(
      double[] factors, double gridScale, long[] highDigits, long[] lowDigits) {
    KERNELS.accumulateGradient(
        values,
        rowCount,
        featureCount,
        factors,
        gridScale,
        highDigits,
        lowDigits,
        estimates.weights.length);
  }

  @Override
  public void measureFeatures(double[] labels, FeatureMagnitudes magnitudes) {
    for (int feature = 0; feature < featureCount; feature++) {
      magnitudes.addValues(feature, values, feature, featureCount, labels, rowCount);
    }
  }
}
