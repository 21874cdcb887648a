package io.ecstream.core.numeric;

import java.util.Arrays;

/**
 * The exact dot products of rows with one weight vector, as integers of {@link #DIGIT_COUNT} digits
 * with a common exponent. One thread's scratch space: not thread-safe.
 *
 * <p>Each digit is a float64 bin that starts at a shifter. Adding to it rounds to the digit's grid,
 * and the remainder goes to the next lower bin, so no addition loses a bit. The loops over rows
 * here hold only float64 arithmetic, which the JIT vectorizes where {@link VectorProducts} is not
 * used.
 */
public final class FixedPointProducts {
  public static final int DIGIT_COUNT = 4;

  /** The bits of a bin's integer, such that adding it to a shifter keeps the shifter's exponent. */
  private static final int BIN_BITS = 50;

  private final double[] shifters = new double[DIGIT_COUNT];
  private double[][] bins = new double[DIGIT_COUNT][0];
  private long[][] digits = new long[DIGIT_COUNT][0];
  private int rowCount;
  private int lowestExponent;
  private int digitBits;

  /**
   * Computes the products of the rows of {@code terms}, unless their ranges span more bits than the
   * digits hold (182 for 40 weights).
   */
  public boolean tryCompute(TermMatrix terms) {
    return tryCompute(terms, KernelSelection.HAS_VECTORS);
  }

  boolean tryCompute(TermMatrix terms, boolean usesVectors) {
    if (!trySelectGrid(terms)) {
      return false;
    }
    rowCount = terms.getRowCount();
    if (digits[0].length < rowCount + Kernels.ALIGNMENT) {
      digits = new long[DIGIT_COUNT][rowCount + Kernels.ALIGNMENT];
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      shifters[digit] =
          Float64.INTEGER_SHIFTER * Float64.computePowerOfTwo(lowestExponent + digit * digitBits);
    }
    boolean needsAllBins = terms.lowestBitExponent < lowestExponent + digitBits;
    if (!usesVectors || rowCount == 0) {
      sumProducts(terms, needsAllBins);
    } else if (needsAllBins || !terms.hasOnlyNormalFactors) {
      VectorProducts.sumProducts(terms, shifters, digits);
    } else {
      // The ulp of a rounded product is at least 52 bits above the lowest bit, and so in bin 2.
      VectorProducts.sumNarrowProducts(terms, shifters, digits);
    }
    return true;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns one digit of each row, below 2^52 in magnitude. The array has spare elements. */
  public long[] getDigits(int digit) {
    return digits[digit];
  }

  /** Digit d has the weight 2^(lowestExponent + d * digitBits). */
  public int getLowestExponent() {
    return lowestExponent;
  }

  public int getDigitBits() {
    return digitBits;
  }

  private boolean trySelectGrid(TermMatrix terms) {
    digitBits = BIN_BITS - (Integer.SIZE - Integer.numberOfLeadingZeros(terms.columnCount));
    // An infinite or NaN sum fails the test of topExponent.
    int topExponent = terms.magnitudeSum == 0 ? 0 : Math.getExponent(terms.magnitudeSum) + 1;
    lowestExponent = topExponent - BIN_BITS - (DIGIT_COUNT - 1) * digitBits;
    return topExponent <= TermList.MAX_UNSCALED_EXPONENT
        && lowestExponent >= TermList.MIN_UNSCALED_EXPONENT
        && terms.lowestBitExponent >= lowestExponent;
  }

  private void sumProducts(TermMatrix terms, boolean needsAllBins) {
    if (bins[0].length < rowCount) {
      bins = new double[DIGIT_COUNT][rowCount];
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      Arrays.fill(bins[digit], 0, rowCount, shifters[digit]);
    }
    for (int column = 0; column < terms.columnCount; column++) {
      if (needsAllBins) {
        addToAllBins(terms.columns[column], terms.weights[column]);
      } else {
        addToUpperBins(terms.columns[column], terms.weights[column]);
      }
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      convertBins(bins[digit], shifters[digit], digits[digit]);
      if (digit > 0) {
        propagateCarries(digits[digit - 1], digits[digit]);
      }
    }
  }

  /**
   * Adds products that are multiples of the unit of bin 1. The product is kept negated, because a
   * negation in the loop makes it 1.6 times slower.
   */
  private void addToUpperBins(double[] values, double weight) {
    double[] bins1 = bins[1];
    double[] bins2 = bins[2];
    double[] bins3 = bins[3];
    double negatedWeight = -weight;
    int count = rowCount;
    for (int row = 0; row < count; row++) {
      double value = values[row];
      double bin1 = bins1[row];
      double bin2 = bins2[row];
      double bin3 = bins3[row];
      double negated = value * negatedWeight;
      double error = Math.fma(value, weight, negated);
      double sum3 = bin3 - negated;
      negated += sum3 - bin3;
      double partial2 = bin2 - negated;
      negated += partial2 - bin2;
      double sum2 = partial2 + error;
      error -= sum2 - partial2;
      bins1[row] = bin1 + (error - negated);
      bins2[row] = sum2;
      bins3[row] = sum3;
    }
  }

  private void addToAllBins(double[] values, double weight) {
    double[] bins0 = bins[0];
    double[] bins1 = bins[1];
    double[] bins2 = bins[2];
    double[] bins3 = bins[3];
    double negatedWeight = -weight;
    int count = rowCount;
    for (int row = 0; row < count; row++) {
      double value = values[row];
      double bin0 = bins0[row];
      double bin1 = bins1[row];
      double bin2 = bins2[row];
      double bin3 = bins3[row];
      double negated = value * negatedWeight;
      double error = Math.fma(value, weight, negated);
      double sum3 = bin3 - negated;
      negated += sum3 - bin3;
      double partial2 = bin2 - negated;
      negated += partial2 - bin2;
      double sum2 = partial2 + error;
      error -= sum2 - partial2;
      double partial1 = bin1 - negated;
      negated += partial1 - bin1;
      double sum1 = partial1 + error;
      error -= sum1 - partial1;
      bins0[row] = bin0 + (error - negated);
      bins1[row] = sum1;
      bins2[row] = sum2;
      bins3[row] = sum3;
    }
  }

  private void convertBins(double[] sums, double shifter, long[] integers) {
    long shifterBits = Double.doubleToRawLongBits(shifter);
    for (int row = 0; row < rowCount; row++) {
      integers[row] = Double.doubleToRawLongBits(sums[row]) - shifterBits;
    }
  }

  /** Reduces each low digit to {@link #digitBits} signed bits, without changing the integer. */
  private void propagateCarries(long[] lows, long[] highs) {
    int bitCount = digitBits;
    for (int row = 0; row < rowCount; row++) {
      long carry = (lows[row] + (1L << (bitCount - 1))) >> bitCount;
      lows[row] -= carry << bitCount;
      highs[row] += carry;
    }
  }
}
