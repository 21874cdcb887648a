package io.ecstream.core.numeric;

/**
 * Computes dot products with one weight vector without dropping a bit. Scalar; not thread-safe.
 *
 * <p>A segment of up to 64 products that lie within a factor 2^41 of the sum of their magnitudes is
 * summed in three float64 bins on fixed grids, where no addition loses a bit. Any other segment
 * goes through a {@link FixedPointAccumulator}.
 */
public final class ExactDotProduct {
  private static final int SEGMENT_LENGTH = 64;
  private static final int MAX_EXPONENT_SPREAD = 41;
  private static final int MIN_TOP_EXPONENT =
      TermList.MIN_UNSCALED_EXPONENT + 2 * Float64.FRACTION_BITS + MAX_EXPONENT_SPREAD;

  /** The terms of two segments; longer sums are compressed. */
  private static final int MAX_UNCOMPRESSED_TERMS = 6;

  private final double[] weights;
  private final int[] weightExponents;
  private final TermList terms;
  private final FixedPointAccumulator accumulator = new FixedPointAccumulator();
  private int sumStart;

  /**
   * Uses the first {@code featureCount} of {@code weights}, and appends each sum to {@code terms}.
   */
  public ExactDotProduct(double[] weights, int featureCount, TermList terms) {
    this.weights = weights;
    this.terms = terms;
    weightExponents = new int[featureCount];
    for (int index = 0; index < featureCount; index++) {
      weightExponents[index] = Float64.getExponentField(weights[index]) - 2 * Float64.EXPONENT_BIAS;
    }
  }

  /** Adds {@code factor * value} times one weight to the open sum. */
  public void addMultiple(int factor, double value, int weightIndex) {
    // One product for each bit of the factor, because factor * value could round or overflow.
    for (int bits = Math.abs(factor); bits != 0; bits &= bits - 1) {
      accumulator.addProduct(
          factor < 0 ? -value : value, weights[weightIndex], Integer.numberOfTrailingZeros(bits));
    }
  }

  /** Adds the dot product of the row at {@code offset} to the open sum. */
  public void addRow(double[] values, int offset) {
    for (int start = 0; start < weightExponents.length; start += SEGMENT_LENGTH) {
      int end = Math.min(start + SEGMENT_LENGTH, weightExponents.length);
      if (!tryAddSegmentInBins(values, offset, start, end)) {
        for (int index = start; index < end; index++) {
          accumulator.addProduct(values[offset + index], weights[index], 0);
        }
      }
    }
  }

  /** Closes the open sum and returns the number of its terms, which is below 256. */
  public int finishSum() {
    if (!accumulator.isEmpty() || terms.getSize() - sumStart > MAX_UNCOMPRESSED_TERMS) {
      moveTermsToAccumulator();
      accumulator.drainTerms(terms);
    }
    int termCount = terms.getSize() - sumStart;
    sumStart = terms.getSize();
    return termCount;
  }

  /** Removes the open sum and returns it plus {@code addend}, correctly rounded. */
  public double roundSum(double addend) {
    moveTermsToAccumulator();
    accumulator.addProduct(addend, 1, 0);
    return accumulator.drainQuotient(1);
  }

  private void moveTermsToAccumulator() {
    terms.accumulateTerms(sumStart, terms.getSize(), 1, accumulator);
    terms.truncateTerms(sumStart);
  }

  private int findTopExponent(double[] values, int offset, int start, int end) {
    double[] weights = this.weights;
    double magnitudeSum = 0;
    for (int index = start; index < end; index++) {
      magnitudeSum += Math.abs(values[offset + index] * weights[index]);
    }
    return Math.max(Math.getExponent(magnitudeSum) + 1, MIN_TOP_EXPONENT);
  }

  /**
   * The bins hold multiples of 2^(top - 50), 2^(top - 97) and 2^(top - 145). Adding to a shifter
   * rounds to its grid, and the remainder goes to the next bin.
   */
  private boolean tryAddSegmentInBins(double[] values, int offset, int start, int end) {
    int top = findTopExponent(values, offset, start, end);
    if (top > TermList.MAX_UNSCALED_EXPONENT) {
      return false;
    }
    double[] weights = this.weights;
    int[] weightExponents = this.weightExponents;
    int minExponent = top - MAX_EXPONENT_SPREAD;
    int exponentSlackBits = 0;
    double bound = Float64.computePowerOfTwo(top);
    double highShifter = bound * 0x1.8p2;
    double middleShifter = bound * 0x1.8p-45;
    double high = highShifter;
    double productMiddle = 0;
    double errorMiddle = middleShifter;
    double low = 0;
    for (int index = start; index < end; index++) {
      double value = values[offset + index];
      double weight = weights[index];
      double product = value * weight;
      double error = Math.fma(value, weight, -product);
      double nextHigh = high + product;
      productMiddle += product - (nextHigh - high);
      high = nextHigh;
      double nextErrorMiddle = errorMiddle + error;
      low += error - (nextErrorMiddle - errorMiddle);
      errorMiddle = nextErrorMiddle;
      exponentSlackBits |= Float64.getExponentField(value) + weightExponents[index] - minExponent;
    }
    if (exponentSlackBits < 0) {
      return false;
    }
    terms.addTerm(high - highShifter);
    terms.addTerm(productMiddle + (errorMiddle - middleShifter));
    terms.addTerm(low);
    return true;
  }
}
