package io.ecstream.core.model;

/** The rows of which a {@link GradientCalculator} sums the terms in one step. */
interface GradientBlock {
  /** So few terms, each below 2^50, cannot overflow a digit. */
  int MAX_ROWS = 512;

  int getRowCount();

  /** Returns the correctly rounded margin of each row, in an array with room for alignment. */
  double[] computeMargins();

  /** Returns a bound of the magnitudes in the block, as of {@link #computeMargins}. */
  double getMaxMagnitude();

  /** Writes the largest magnitude of each row. */
  void findRowMagnitudes(double[] magnitudes);

  /** Adds the values of the rows whose label is not NaN. */
  void measureFeatures(double[] labels, FeatureMagnitudes magnitudes);

  /**
   * Adds the terms {@code factors[row] * value} of each feature to its digits, as {@link
   * io.ecstream.core.numeric.Kernels#accumulateGradient} does. {@code factors} is aligned with
   * zeros.
   */
  void accumulateTerms(double[] factors, double gridScale, long[] highDigits, long[] lowDigits);
}
