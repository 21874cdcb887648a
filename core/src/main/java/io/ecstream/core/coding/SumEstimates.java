package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import java.util.Arrays;

/** A compensated sum for each row, to about 100 bits. Not thread-safe. */
final class SumEstimates {
  /**
   * Bounds twice the error of an estimate, relative to the sum of the magnitudes of its terms. A
   * compensated sum of n terms errs by n^2 * 2^-106, and a row has at most 56 unscaled terms.
   */
  private static final double RELATIVE_ERROR_BOUND = 0x1p-90;

  private double[] highs = {};
  private double[] lows = {};

  /** The sum of the magnitudes of each row's terms. */
  private double[] magnitudes = {};

  /** Leaves the sums undefined. */
  void reserveRows(int rowCount) {
    if (highs.length < rowCount) {
      highs = new double[rowCount];
      lows = new double[rowCount];
      magnitudes = new double[rowCount];
    }
  }

  void clearSums(int rowCount) {
    reserveRows(rowCount);
    Arrays.fill(highs, 0, rowCount, 0);
    Arrays.fill(lows, 0, rowCount, 0);
    Arrays.fill(magnitudes, 0, rowCount, 0);
  }

  /** Replaces the sums from {@code firstRow} on with the first sums of {@code source}. */
  void copySums(SumEstimates source, int firstRow, int rowCount) {
    System.arraycopy(source.highs, 0, highs, firstRow, rowCount);
    System.arraycopy(source.lows, 0, lows, firstRow, rowCount);
    System.arraycopy(source.magnitudes, 0, magnitudes, firstRow, rowCount);
  }

  void addTerm(int row, double term) {
    double high = highs[row];
    double low = lows[row];
    double magnitude = magnitudes[row];
    double sum = high + term;
    highs[row] = sum;
    lows[row] = low + Float64.computeSumError(high, term, sum);
    magnitudes[row] = magnitude + Math.abs(term);
  }

  void addTerms(double[] terms, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      addTerm(row, terms[row]);
    }
  }

  /** Adds the integer {@code factor} times each sum of {@code other}. */
  void addMultiples(SumEstimates other, double factor, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double high = highs[row];
      double otherHigh = other.highs[row];
      double product = factor * otherHigh;
      double productLow = Math.fma(factor, other.lows[row], Math.fma(factor, otherHigh, -product));
      double sum = high + product;
      double low = lows[row] + (Float64.computeSumError(high, product, sum) + productLow);
      double magnitude = magnitudes[row] + Math.abs(factor) * other.magnitudes[row];
      highs[row] = sum;
      lows[row] = low;
      magnitudes[row] = magnitude;
    }
  }

  /** Divides each sum by the positive integer {@code divisor}. */
  void divideSums(double divisor, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double high = highs[row];
      double quotient = high / divisor;
      double low = (Math.fma(-quotient, divisor, high) + lows[row]) / divisor;
      double magnitude = magnitudes[row] / divisor;
      highs[row] = quotient;
      lows[row] = low;
      magnitudes[row] = magnitude;
    }
  }

  /** Returns the correctly rounded sum of each row and {@code addend}, or NaN if uncertain. */
  double[] roundSums(double addend, int rowCount) {
    double[] sums = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      sums[row] =
          Float64.roundIfCertain(
              highs[row], lows[row], addend, magnitudes[row] * RELATIVE_ERROR_BOUND);
    }
    return sums;
  }
}
