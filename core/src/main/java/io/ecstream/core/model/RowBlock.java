package io.ecstream.core.model;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.TermList;
import java.nio.DoubleBuffer;
import java.util.Arrays;

/**
 * Up to 64 rows, copied to an array that fits the L1 cache, and their correctly rounded margins.
 * One thread's scratch space: not thread-safe.
 */
final class RowBlock {
  static final int MAX_ROWS = 64;

  private static final int MAX_VALUES = 2560;
  private static final int MIN_ROWS = 8;
  private static final Kernels KERNELS = Kernels.getPreferred();

  /** Keeps the error bound of an estimate above the errors of products that underflow. */
  private static final double MIN_PRODUCT_BOUND = 0x1p-900;

  final int featureCount;
  final double[] values;
  final double[] margins = new double[MAX_ROWS];

  private final int rowCapacity;
  private final double[] weights;
  private final double[] lows = new double[MAX_ROWS];
  private double intercept;
  private double weightMagnitudeSum;
  private int rowCount;
  private double maxMagnitude;

  RowBlock(int featureCount) {
    this.featureCount = featureCount;
    rowCapacity = Math.clamp(MAX_VALUES / featureCount, MIN_ROWS, MAX_ROWS);
    values = new double[rowCapacity * featureCount + Kernels.ALIGNMENT];
    weights = new double[Kernels.alignLength(featureCount)];
  }

  void setCoefficients(double[] coefficients) {
    System.arraycopy(coefficients, 0, weights, 0, featureCount);
    intercept = coefficients[featureCount];
    double sum = 0;
    for (double weight : weights) {
      sum += Math.abs(weight);
    }
    weightMagnitudeSum = sum;
  }

  void clearRows() {
    rowCount = 0;
  }

  void appendRows(DoubleBuffer rows, int firstRow, int count) {
    rows.get(firstRow * featureCount, values, rowCount * featureCount, count * featureCount);
    rowCount += count;
  }

  int getRowCount() {
    return rowCount;
  }

  int getRowCapacity() {
    return rowCapacity;
  }

  /** Returns the largest magnitude in the block, as of {@link #computeMargins}. */
  double getMaxMagnitude() {
    return maxMagnitude;
  }

  double findRowMagnitude(int row) {
    return Float64.findMaxMagnitude(values, row * featureCount, (row + 1) * featureCount);
  }

  /** Fills {@link #margins} for at least one row. Only uncertain estimates are recomputed. */
  void computeMargins() {
    int valueCount = rowCount * featureCount;
    Arrays.fill(values, valueCount, valueCount + Kernels.ALIGNMENT, 0);
    maxMagnitude = KERNELS.findMaxMagnitude(values, Kernels.alignLength(valueCount));
    if (!Double.isFinite(maxMagnitude)) {
      throw new IllegalArgumentException(
          "rows holds " + maxMagnitude + "; standardized values must be finite");
    }
    double productBound = Math.max(maxMagnitude * weightMagnitudeSum, MIN_PRODUCT_BOUND);
    // On overflow the shifter is infinite, and every estimate is NaN.
    double shifter = Math.scalb(1.5, Math.getExponent(productBound) + 4);
    double errorBound = shifter * 0x1p-102 * weights.length * weights.length;
    KERNELS.estimateDotProducts(values, rowCount, featureCount, weights, shifter, margins, lows);
    boolean hasUncertainMargin = false;
    for (int row = 0; row < rowCount; row++) {
      margins[row] = Float64.roundIfCertain(margins[row], lows[row], intercept, errorBound);
      hasUncertainMargin |= Double.isNaN(margins[row]);
    }
    if (hasUncertainMargin) {
      recomputeUncertainMargins();
    }
  }

  private void recomputeUncertainMargins() {
    ExactDotProduct product = new ExactDotProduct(weights, featureCount, new TermList(0));
    for (int row = 0; row < rowCount; row++) {
      if (Double.isNaN(margins[row])) {
        product.addRow(values, row * featureCount);
        margins[row] = product.roundSum(intercept);
      }
    }
  }
}
