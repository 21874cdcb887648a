package io.ecstream.core.numeric;

import java.util.Arrays;
import java.util.Optional;

/**
 * The exact dot products of rows with one weight vector, as integers of {@link #DIGIT_COUNT} digits
 * with a common exponent.
 *
 * @param digits indexed by digit, lowest first, and then by row; each is below 2^51 in magnitude
 * @param lowestExponent digit d has the weight 2^(lowestExponent + d * digitBits)
 */
@SuppressWarnings("ArrayRecordComponent") // The caller takes over the arrays.
public record FixedPointProducts(long[][] digits, int lowestExponent, int digitBits) {
  public static final int DIGIT_COUNT = 4;

  /** The bits of a bin's integer, such that adding it to a shifter keeps the shifter's exponent. */
  private static final int BIN_BITS = 50;

  /**
   * Returns the products of the rows of {@code terms}, or empty if they span more bits than the
   * digits hold (182 for 40 weights).
   */
  public static Optional<FixedPointProducts> tryCompute(TermMatrix terms) {
    int digitBits = BIN_BITS - (Integer.SIZE - Integer.numberOfLeadingZeros(terms.columnCount));
    double magnitudeSum = 0;
    int lowestBitExponent = Integer.MAX_VALUE;
    for (int column = 0; column < terms.columnCount; column++) {
      double weight = terms.weights[column];
      ValueRange range = terms.ranges[column];
      if (weight != 0 && range.maxMagnitude() != 0) {
        magnitudeSum += Math.abs(weight) * range.maxMagnitude();
        lowestBitExponent =
            Math.min(
                lowestBitExponent,
                Math.getExponent(weight) - Float64.FRACTION_BITS + range.lowestBitExponent());
      }
    }
    int topExponent = magnitudeSum == 0 ? 0 : Math.getExponent(magnitudeSum) + 1;
    int lowestExponent = topExponent - BIN_BITS - (DIGIT_COUNT - 1) * digitBits;
    if (topExponent > TermList.MAX_UNSCALED_EXPONENT
        || lowestExponent < TermList.MIN_UNSCALED_EXPONENT
        || lowestBitExponent < lowestExponent) {
      return Optional.empty();
    }
    long[][] digits = new long[DIGIT_COUNT][];
    Arrays.setAll(digits, _ -> new long[terms.getRowCount()]);
    FixedPointProducts products = new FixedPointProducts(digits, lowestExponent, digitBits);
    products.sumColumns(terms);
    return Optional.of(products);
  }

  private void sumColumns(TermMatrix terms) {
    int rowCount = terms.getRowCount();
    double[][] bins = new double[DIGIT_COUNT][];
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      bins[digit] = new double[rowCount];
      Arrays.fill(bins[digit], getShifter(digit));
    }
    for (int column = 0; column < terms.columnCount; column++) {
      addProducts(terms.columns[column], terms.weights[column], bins[0], bins[1], bins[2], bins[3]);
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      long shifterBits = Double.doubleToRawLongBits(getShifter(digit));
      for (int row = 0; row < rowCount; row++) {
        digits[digit][row] = Double.doubleToRawLongBits(bins[digit][row]) - shifterBits;
      }
    }
  }

  /**
   * Each digit is a float64 bin that starts at a shifter. Adding to it rounds to the digit's grid,
   * and the remainder goes to the next lower bin, so no addition loses a bit.
   */
  private static void addProducts(
      double[] values,
      double weight,
      double[] bins0,
      double[] bins1,
      double[] bins2,
      double[] bins3) {
    for (int row = 0; row < bins0.length; row++) {
      double value = values[row];
      double bin0 = bins0[row];
      double bin1 = bins1[row];
      double bin2 = bins2[row];
      double bin3 = bins3[row];
      double product = value * weight;
      double error = Math.fma(value, weight, -product);
      double sum3 = bin3 + product;
      product -= sum3 - bin3;
      double partial2 = bin2 + product;
      product -= partial2 - bin2;
      double sum2 = partial2 + error;
      error -= sum2 - partial2;
      double partial1 = bin1 + product;
      product -= partial1 - bin1;
      double sum1 = partial1 + error;
      error -= sum1 - partial1;
      bins0[row] = bin0 + (product + error);
      bins1[row] = sum1;
      bins2[row] = sum2;
      bins3[row] = sum3;
    }
  }

  private double getShifter(int digit) {
    return Float64.INTEGER_SHIFTER * Float64.computePowerOfTwo(lowestExponent + digit * digitBits);
  }
}
