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

  /** Like {@link #standardizeValues}, with one offset and scale for all values. */
  void standardizeColumn(double[] values, double offset, double scale, int length);

  /** Returns the largest magnitude, or NaN if a value is NaN. */
  double findMaxMagnitude(double[] values, int length);

  /** Returns the smallest magnitude other than 0 and NaN, or infinity if there is none. */
  double findMinMagnitude(double[] values, int length);

  /**
   * Sets {@code marks[i]} to {@code mark} where {@code values[i] == value}; returns their count.
   */
  int markEqualValues(double[] values, double value, long mark, long[] marks, int length);

  /**
   * Like {@link #combineIntegers}, for each of the two limbs of the values: a value rounded to ulps
   * of {@code highShifter}, and the remainder rounded to ulps of {@code lowShifter}.
   */
  void combineLimbs(
      double[] values,
      int[] offsets,
      long[] factors,
      double highShifter,
      double lowShifter,
      long[] highSums,
      long[] lowSums,
      int length);

  /** Sets each {@code sums[i]} to the sum of {@code factors[j] * integers[offsets[j] + i]}. */
  void combineIntegers(long[] integers, int[] offsets, long[] factors, long[] sums, int length);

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
   * the power of two {@code gridScale}, and adds the integers to the {@code length} digits of each
   * array that start at {@code digitOffset}.
   */
  void accumulateGradient(
      double[] rows,
      int rowCount,
      int stride,
      double[] residuals,
      double gridScale,
      long[] highDigits,
      long[] lowDigits,
      int digitOffset,
      int length);
}
