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
    Builder range = new Builder();
    KERNELS.measureValues(values, length, range);
    return range.build();
  }

  /** Measures the values that are added to it. Magnitudes order like their bits. */
  public static final class Builder {
    private long maxBits;

    /** The subtraction turns a zero into the largest value. */
    private long minBitsMinusOne = Float64.INFINITY_BITS - 1;

    public void addValue(double value) {
      long bits = Double.doubleToRawLongBits(value);
      addBits(bits & Long.MAX_VALUE, (bits - 1) & Long.MAX_VALUE);
    }

    public ValueRange build() {
      int minExponent = Math.getExponent(Double.longBitsToDouble(minBitsMinusOne + 1));
      return new ValueRange(Double.longBitsToDouble(maxBits), minExponent - Float64.FRACTION_BITS);
    }

    void addBits(long otherMaxBits, long otherMinBitsMinusOne) {
      maxBits = Math.max(maxBits, otherMaxBits);
      minBitsMinusOne = Math.min(minBitsMinusOne, otherMinBitsMinusOne);
    }
  }
}
