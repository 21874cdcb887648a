package io.ecstream.core.numeric;

/** Exact operations on float64 values that the kernels share. */
public final class Float64 {
  /** Adding this rounds a value below 2^51 to an integer, held in the low bits of the sum. */
  public static final double INTEGER_SHIFTER = 0x1.8p52;

  static final int FRACTION_BITS = 52;
  static final int EXPONENT_BIAS = 1023;
  static final long INFINITY_BITS = 0x7FFL << FRACTION_BITS;

  /** The exponent of the smallest subnormal. */
  public static final int LOWEST_BIT_EXPONENT = -1074;

  private Float64() {}

  /** Returns 2^{@code exponent}, for an exponent from -1074 to 1023. */
  public static double computePowerOfTwo(int exponent) {
    return Double.longBitsToDouble(
        exponent >= Double.MIN_EXPONENT
            ? (long) (exponent + EXPONENT_BIAS) << FRACTION_BITS
            : 1L << (exponent - LOWEST_BIT_EXPONENT));
  }

  /** Returns the biased exponent or one less, and 2047 for zero so that it never looks small. */
  static int getExponentField(double value) {
    return (int) (((Double.doubleToRawLongBits(value) << 1) - 1) >>> (FRACTION_BITS + 1));
  }

  /** Uses a mask, because missing values would make a branch unpredictable. */
  static double replaceNanWithZero(double value) {
    long bits = Double.doubleToRawLongBits(value);
    long nanMask = (INFINITY_BITS - (bits & Long.MAX_VALUE)) >> 63;
    return Double.longBitsToDouble(bits & ~nanMask);
  }

  /** Returns the largest magnitude from {@code start} up to {@code end}, or NaN if one is NaN. */
  public static double findMaxMagnitude(double[] values, int start, int end) {
    long maxBits = 0;
    for (int index = start; index < end; index++) {
      maxBits = Math.max(maxBits, Double.doubleToRawLongBits(values[index]) & Long.MAX_VALUE);
    }
    return Double.longBitsToDouble(maxBits);
  }

  /** Returns {@code left + right - sum} exactly, where {@code sum} is their float64 sum. */
  public static double computeSumError(double left, double right, double sum) {
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  /**
   * Returns the correctly rounded {@code value + addend}, or NaN if {@code errorBound} leaves the
   * rounding uncertain. {@code high + low} is within {@code errorBound / 2} of the value, and
   * {@code errorBound} is at least 2^-50 times {@code |low|} and 2^-100 times {@code |high|}.
   */
  public static double roundIfCertain(double high, double low, double addend, double errorBound) {
    double sum = high + addend;
    double remainder = computeSumError(high, addend, sum) + low;
    double tolerance = errorBound + Math.abs(addend) * 0x1p-100;
    double upper = sum + (remainder + tolerance);
    return upper == sum + (remainder - tolerance) ? upper + 0.0 : Double.NaN;
  }
}
