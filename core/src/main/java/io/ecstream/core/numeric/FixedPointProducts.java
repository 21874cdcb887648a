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
   * Returns the products of the finite row-major {@code values}, or empty if they span more bits
   * than the digits hold (182 for 40 weights).
   */
  public static Optional<FixedPointProducts> tryCompute(double[] values, double[] weights) {
    int digitBits = BIN_BITS - (Integer.SIZE - Integer.numberOfLeadingZeros(weights.length));
    double[] maxMagnitudes = new double[weights.length];
    double[] minMagnitudes = new double[weights.length];
    findMagnitudes(values, maxMagnitudes, minMagnitudes);
    double magnitudeSum = 0;
    int lowestBitExponent = Integer.MAX_VALUE;
    for (int column = 0; column < weights.length; column++) {
      if (weights[column] != 0 && maxMagnitudes[column] != 0) {
        magnitudeSum += Math.abs(weights[column]) * maxMagnitudes[column];
        int exponent = Math.getExponent(weights[column]) + Math.getExponent(minMagnitudes[column]);
        lowestBitExponent = Math.min(lowestBitExponent, exponent - 2 * Float64.FRACTION_BITS);
      }
    }
    int topExponent = magnitudeSum == 0 ? 0 : Math.getExponent(magnitudeSum) + 1;
    int lowestExponent = topExponent - BIN_BITS - (DIGIT_COUNT - 1) * digitBits;
    if (topExponent > TermList.MAX_UNSCALED_EXPONENT
        || lowestExponent < TermList.MIN_UNSCALED_EXPONENT
        || (lowestBitExponent < lowestExponent
            && findLowestBitExponent(values, weights) < lowestExponent)) {
      return Optional.empty();
    }
    long[][] digits = new long[DIGIT_COUNT][];
    Arrays.setAll(digits, _ -> new long[values.length / weights.length]);
    FixedPointProducts products = new FixedPointProducts(digits, lowestExponent, digitBits);
    products.sumRows(values, weights);
    return Optional.of(products);
  }

  /** Finds each column's largest magnitude, and its smallest that is not zero. */
  private static void findMagnitudes(double[] values, double[] maxima, double[] minima) {
    for (int column = 0; column < maxima.length; column++) {
      long maxBits = 0;
      long minBitsMinusOne = Long.MAX_VALUE;
      for (int index = column; index < values.length; index += maxima.length) {
        long bits = Double.doubleToRawLongBits(values[index]);
        maxBits = Math.max(maxBits, bits & Long.MAX_VALUE);
        minBitsMinusOne = Math.min(minBitsMinusOne, (bits - 1) & Long.MAX_VALUE);
      }
      maxima[column] = Double.longBitsToDouble(maxBits);
      minima[column] = Double.longBitsToDouble(minBitsMinusOne + 1);
    }
  }

  /** Returns the exponent of the lowest set bit of any product: small values may have few bits. */
  private static int findLowestBitExponent(double[] values, double[] weights) {
    int lowestExponent = Integer.MAX_VALUE;
    for (int column = 0; column < weights.length; column++) {
      int weightExponent = Float64.getLowestBitExponent(weights[column]);
      for (int index = column; index < values.length; index += weights.length) {
        if (values[index] != 0 && weights[column] != 0) {
          lowestExponent =
              Math.min(
                  lowestExponent, weightExponent + Float64.getLowestBitExponent(values[index]));
        }
      }
    }
    return lowestExponent;
  }

  /**
   * Each digit is a float64 bin that starts at a shifter. Adding to it rounds to the digit's grid,
   * and the remainder goes to the next lower bin, so no addition loses a bit.
   */
  private void sumRows(double[] values, double[] weights) {
    double shifter0 = getShifter(0);
    double shifter1 = getShifter(1);
    double shifter2 = getShifter(2);
    double shifter3 = getShifter(3);
    for (int row = 0; row < digits[0].length; row++) {
      int offset = row * weights.length;
      double bin0 = shifter0;
      double bin1 = shifter1;
      double bin2 = shifter2;
      double bin3 = shifter3;
      for (int column = 0; column < weights.length; column++) {
        double product = values[offset + column] * weights[column];
        double error = Math.fma(values[offset + column], weights[column], -product);
        double sum = bin3 + product;
        product -= sum - bin3;
        bin3 = sum;
        sum = bin2 + product;
        product -= sum - bin2;
        bin2 = sum + error;
        error -= bin2 - sum;
        sum = bin1 + product;
        product -= sum - bin1;
        bin1 = sum + error;
        error -= bin1 - sum;
        bin0 += product + error;
      }
      digits[0][row] = Double.doubleToRawLongBits(bin0) - Double.doubleToRawLongBits(shifter0);
      digits[1][row] = Double.doubleToRawLongBits(bin1) - Double.doubleToRawLongBits(shifter1);
      digits[2][row] = Double.doubleToRawLongBits(bin2) - Double.doubleToRawLongBits(shifter2);
      digits[3][row] = Double.doubleToRawLongBits(bin3) - Double.doubleToRawLongBits(shifter3);
    }
  }

  private double getShifter(int digit) {
    return Float64.INTEGER_SHIFTER * Float64.computePowerOfTwo(lowestExponent + digit * digitBits);
  }
}
