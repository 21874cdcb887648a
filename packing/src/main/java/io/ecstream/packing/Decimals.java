package io.ecstream.packing;

/** Converts the digits that a parser has read to a float64 value. */
public final class Decimals {
  /** More digits can overflow 64 bits. */
  private static final int MAX_DIGIT_COUNT = 19;

  /** Far above the relative error of a correction, which is two roundings. */
  private static final double ERROR_BOUND = 0x1p-40;

  private Decimals() {}

  /**
   * Returns {@code significand / 10^fractionDigitCount}, correctly rounded, or NaN if that needs a
   * general parser.
   *
   * @param significand the integer of all {@code digitCount} digits, modulo 2^64
   */
  public static double convertDecimal(long significand, int digitCount, int fractionDigitCount) {
    if (digitCount > MAX_DIGIT_COUNT || significand >>> 62 != 0) {
      return Double.NaN;
    }
    double power = FloatColumnFormat.getPowerOfTen(fractionDigitCount);
    double rounded = (double) significand;
    double quotient = rounded / power;
    if (significand <= 1L << 53) {
      return quotient;
    }
    // Both terms of the remainder are exact.
    double remainder =
        Math.fma(-quotient, power, rounded) + (double) (significand - (long) rounded);
    double correction = remainder / power;
    double value = quotient + correction * (1 - ERROR_BOUND);
    return value == quotient + correction * (1 + ERROR_BOUND) ? value : Double.NaN;
  }
}
