package io.ecstream.core.numeric;

/**
 * The inner loops, over arrays of float64 values. Implementations are stateless and give the same
 * bits, except where a method states an error bound.
 *
 * <p>Every {@code length} is a multiple of {@link #ALIGNMENT}, so no loop has a tail. A row is read
 * past its end up to that length: arrays have {@code ALIGNMENT} spare finite elements.
 */
public interface Kernels {
  /** The lane count of the widest vector used. */
  int ALIGNMENT = 8;

  /** The grids of {@link #accumulateGradient} are 2^-86 and 2^(-86 + 48). */
  int GRADIENT_GRID_EXPONENT = -86;

  int GRADIENT_DIGIT_BITS = 48;

  /** {@link #accumulateGradient} takes terms below 2^12 times its {@code gridScale}. */
  int GRADIENT_TERM_EXPONENT = 12;

  /** Returns the fastest implementation for this JVM and processor. */
  static Kernels getPreferred() {
    return KernelSelection.PREFERRED;
  }

  /** Returns {@code count} rounded up to a multiple of {@link #ALIGNMENT}. */
  static int alignLength(int count) {
    return (count + ALIGNMENT - 1) & -ALIGNMENT;
  }

  /** Replaces each value with {@code (value - offset) / scale}, or with 0 if that is NaN. */
  void standardizeValues(double[] values, double[] offsets, double[] scales, int length);

  /** Returns the largest magnitude, or NaN if a value is NaN. */
  double findMaxMagnitude(double[] values, int length);

  /** Adds each value to {@code range}. */
  void measureValues(double[] values, int length, ValueRange.Builder range);

  /** Returns a mask of up to 64 bits, in which bit i means {@code values[start + i] == value}. */
  long matchValue(double[] values, double value, int start, int length);

  /**
   * Computes each sum i of {@code factors[j] * values[offsets[j] + i]} exactly: its nearest
   * multiple of ulp({@code highShifter}), and the remainder in ulps of {@code lowShifter}. That ulp
   * is 2^45 times smaller, and each value is a multiple of it and below 2^90 of them. The factors
   * are integers whose magnitudes add up to less than 2^7.
   */
  void combineLimbs(
      double[] values,
      int[] offsets,
      double[] factors,
      double highShifter,
      double lowShifter,
      long[] highSums,
      long[] lowSums,
      int length);

  /**
   * Sets each {@code sums[i]} to the sum of the integers {@code factors[j]} for which {@code
   * values[offsets[j] + i] == value}.
   */
  void sumMatchingFactors(
      double[] values, double value, int[] offsets, double[] factors, long[] sums, int length);

  /**
   * Splits each row's dot product into an exact multiple of ulp({@code shifter}) and a remainder,
   * which has an error of at most length^2 * 2^-54 * ulp({@code shifter}), barring underflow.
   * {@code shifter} is 1.5 * 2^n, and the magnitudes of a row's products sum to less than 2^(n -
   * 2).
   */
  void estimateDotProducts(
      double[] rows,
      int rowCount,
      int stride,
      double[] weights,
      double shifter,
      double[] highs,
      double[] lows);

  /** Replaces each margin with {@code 1 / (1 + exp(-margin))}. */
  void computeSigmoids(double[] margins, int length);

  /**
   * Rounds each term {@code residuals[row] * value} to the two gradient grids, both multiplied by
   * the power of two {@code gridScale}, and adds the integers to the first {@code length} digits of
   * each array.
   */
  void accumulateGradient(
      double[] rows,
      int rowCount,
      int stride,
      double[] residuals,
      double gridScale,
      long[] highDigits,
      long[] lowDigits,
      int length);

  /** Like {@link #estimateDotProducts}, for the {@code length} rows from {@code firstRow}. */
  void estimateColumnProducts(
      double[][] columns,
      int firstRow,
      int length,
      double[] weights,
      double shifter,
      double[] highs,
      double[] lows);

  /**
   * Like {@link #accumulateGradient}, for the {@code length} rows from {@code firstRow}. Column c
   * has the digits at {@code digitOffset + c}.
   */
  void accumulateColumnGradient(
      double[][] columns,
      int firstRow,
      int length,
      double[] residuals,
      double gridScale,
      long[] highDigits,
      long[] lowDigits,
      int digitOffset);

  /** Writes the largest magnitude of each of the {@code length} rows from {@code firstRow}. */
  void findRowMagnitudes(double[][] columns, int firstRow, int length, double[] magnitudes);
}
