package io.ecstream.core.model;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.TermList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rounds the dot products that {@link Kernels#estimateDotProducts} has estimated for a block of
 * rows. One thread's scratch space: not thread-safe.
 */
final class MarginEstimates {
  /** Keeps the error bound of an estimate above the errors of products that underflow. */
  private static final double MIN_PRODUCT_BOUND = 0x1p-900;

  interface RowReader {
    void readRow(int row, double[] values);
  }

  /** Aligned with zeros. */
  final double[] weights;

  final double[] highs;
  final double[] lows;

  private final double[] rowValues;
  private double intercept;
  private double @Nullable [] hashedSums;
  private int firstSumIndex;
  private double weightMagnitudeSum;
  private double errorBound;

  MarginEstimates(int featureCount, int maxRowCount) {
    weights = new double[Kernels.alignLength(featureCount)];
    highs = new double[maxRowCount];
    lows = new double[maxRowCount];
    rowValues = new double[featureCount];
  }

  void setCoefficients(double[] coefficients) {
    System.arraycopy(coefficients, 0, weights, 0, rowValues.length);
    intercept = coefficients[rowValues.length];
    double sum = 0;
    for (double weight : weights) {
      sum += Math.abs(weight);
    }
    weightMagnitudeSum = sum;
  }

  /**
   * Adds {@code sums[firstIndex + row]} to the margin of each row from now on; null adds nothing.
   */
  void setHashedSums(double @Nullable [] sums, int firstIndex) {
    hashedSums = sums;
    firstSumIndex = firstIndex;
  }

  /** Returns the shifter with which to estimate rows of values up to {@code maxMagnitude}. */
  double selectShifter(double maxMagnitude) {
    if (!Double.isFinite(maxMagnitude)) {
      throw new IllegalArgumentException(
          "rows holds " + maxMagnitude + "; standardized values must be finite");
    }
    double productBound = Math.max(maxMagnitude * weightMagnitudeSum, MIN_PRODUCT_BOUND);
    // On overflow the shifter is infinite, and every estimate is NaN.
    double shifter = Math.scalb(1.5, Math.getExponent(productBound) + 4);
    errorBound = shifter * 0x1p-102 * weights.length * weights.length;
    return shifter;
  }

  /** Returns the margins, in {@link #highs}. Only uncertain estimates are recomputed. */
  double[] roundMargins(int rowCount, RowReader rows) {
    boolean hasUncertainMargin = false;
    for (int row = 0; row < rowCount; row++) {
      double addend = intercept;
      double low = lows[row];
      if (hashedSums != null) {
        addend += hashedSums[firstSumIndex + row];
        low += Float64.computeSumError(intercept, hashedSums[firstSumIndex + row], addend);
      }
      highs[row] = Float64.roundIfCertain(highs[row], low, addend, errorBound);
      hasUncertainMargin |= Double.isNaN(highs[row]);
    }
    if (hasUncertainMargin) {
      recomputeUncertainMargins(rowCount, rows);
    }
    return highs;
  }

  private void recomputeUncertainMargins(int rowCount, RowReader rows) {
    // The hashed sum is one more value, whose weight is 1.
    int featureCount = rowValues.length;
    double[] factors = Arrays.copyOf(weights, featureCount + 1);
    factors[featureCount] = 1;
    double[] values = new double[factors.length];
    ExactDotProduct product = new ExactDotProduct(factors, factors.length, new TermList(0));
    for (int row = 0; row < rowCount; row++) {
      if (Double.isNaN(highs[row])) {
        rows.readRow(row, rowValues);
        System.arraycopy(rowValues, 0, values, 0, featureCount);
        values[featureCount] = hashedSums == null ? 0 : hashedSums[firstSumIndex + row];
        product.addRow(values, 0);
        highs[row] = product.roundSum(intercept);
      }
    }
  }
}
