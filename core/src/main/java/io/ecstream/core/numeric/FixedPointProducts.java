package io.ecstream.core.numeric;

import java.util.Arrays;

/**
 * The exact dot products of rows with one weight vector, as integers of {@link #DIGIT_COUNT} digits
 * with a common exponent. One thread's scratch space: not thread-safe.
 *
 * <p>Each digit is a float64 bin that starts at a shifter. Adding to it rounds to the digit's grid,
 * and the remainder goes to the next lower bin, so no addition loses a bit. The loops over rows
 * hold only float64 arithmetic, which the JIT vectorizes without the Vector API.
 */
public final class FixedPointProducts {
  public static final int DIGIT_COUNT = 4;

  /** The bits of a bin's integer, such that adding it to a shifter keeps the shifter's exponent. */
  private static final int BIN_BITS = 50;

  private static final int NO_BITS = Integer.MAX_VALUE;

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
    if (!trySelectGrid(terms)) {
      return false;
    }
    rowCount = terms.getRowCount();
    if (rowCount > bins[0].length) {
      bins = new double[DIGIT_COUNT][rowCount];
      digits = new long[DIGIT_COUNT][rowCount + Kernels.ALIGNMENT];
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      Arrays.fill(bins[digit], 0, rowCount, getShifter(digit));
    }
    sumColumns(terms);
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      convertBins(bins[digit], getShifter(digit), digits[digit]);
      if (digit > 0) {
        propagateCarries(digits[digit - 1], digits[digit]);
      }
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
    double magnitudeSum = 0;
    int lowestBitExponent = NO_BITS;
    for (int column = 0; column < terms.columnCount; column++) {
      // NaN for a zero weight and an infinite bound, which fails the test of topExponent.
      magnitudeSum += Math.abs(terms.weights[column]) * terms.maxMagnitudes[column];
      lowestBitExponent = Math.min(lowestBitExponent, computeLowestBitExponent(terms, column));
    }
    int topExponent = magnitudeSum == 0 ? 0 : Math.getExponent(magnitudeSum) + 1;
    lowestExponent = topExponent - BIN_BITS - (DIGIT_COUNT - 1) * digitBits;
    return topExponent <= TermList.MAX_UNSCALED_EXPONENT
        && lowestExponent >= TermList.MIN_UNSCALED_EXPONENT
        && lowestBitExponent >= lowestExponent;
  }

  private static int computeLowestBitExponent(TermMatrix terms, int column) {
    double weight = terms.weights[column];
    return weight == 0 || terms.maxMagnitudes[column] == 0
        ? NO_BITS
        : Math.getExponent(weight) - Float64.FRACTION_BITS + terms.lowestBitExponents[column];
  }

  private void sumColumns(TermMatrix terms) {
    for (int column = 0; column < terms.columnCount; column++) {
      int lowestBitExponent = computeLowestBitExponent(terms, column);
      if (lowestBitExponent < lowestExponent + digitBits) {
        addToAllBins(terms.columns[column], terms.weights[column]);
      } else if (lowestBitExponent != NO_BITS) {
        addToUpperBins(terms.columns[column], terms.weights[column]);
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

  private double getShifter(int digit) {
    return Float64.INTEGER_SHIFTER * Float64.computePowerOfTwo(lowestExponent + digit * digitBits);
  }
}
