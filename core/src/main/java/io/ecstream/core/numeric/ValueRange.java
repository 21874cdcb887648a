package io.ecstream.core.numeric;

import java.util.Arrays;

/**
 * Bounds on the bits of some float64 values.
 *
 * @param maxMagnitude no magnitude is larger; NaN if a value is NaN
 * @param lowestBitExponent every value is a multiple of 2^lowestBitExponent
 */
public record ValueRange(double maxMagnitude, int lowestBitExponent) {
  private static final Kernels KERNELS = Kernels.getPreferred();

  /**
   * Returns the largest magnitude, and the ulp of the smallest value that is not zero. Clears the
   * elements from {@code count} up to its {@link Kernels#alignLength}.
   */
  public static ValueRange measureValues(double[] values, int count) {
    int length = Kernels.alignLength(count);
    Arrays.fill(values, count, length, 0);
    int minExponent = Math.getExponent(KERNELS.findMinMagnitude(values, length));
    return new ValueRange(
        KERNELS.findMaxMagnitude(values, length), minExponent - Float64.FRACTION_BITS);
  }

  /** Returns bounds for the values {@code integers[i] * 2^unitExponent}. */
  public static ValueRange measureIntegers(long[] integers, int count, int unitExponent) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      long sign = integers[index] >> 63;
      usedBits |= (integers[index] ^ sign) - sign;
    }
    return new ValueRange(
        (double) usedBits * Float64.computePowerOfTwo(unitExponent),
        unitExponent + Long.numberOfTrailingZeros(usedBits));
  }
}
