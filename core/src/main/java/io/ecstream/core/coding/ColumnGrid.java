package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.ValueRange;

/**
 * The power-of-two grid of one column of a micro-batch. A value on it is {@code high * 2^(top - 45)
 * + low * 2^(top - 90)} for two integers, its limbs.
 *
 * @param topExponent every value on the grid is below 2^topExponent in magnitude
 */
record ColumnGrid(int topExponent) {
  /** A combination of limbs, whose coefficients add up to less than 2^7, is then a float64. */
  static final int LIMB_BITS = 45;

  /** The number of binary exponents whose values have all their bits within two limbs. */
  private static final int EXPONENT_COUNT = 2 * LIMB_BITS - Double.PRECISION + 1;

  /** Keeps the units, the shifters and every combination within the normal float64 range. */
  private static final int MAX_TOP_EXPONENT = 900;

  private static final int EXPONENT_BIAS = Double.MAX_EXPONENT;

  /** Returns the grid that holds the most of the finite {@code values}. */
  static ColumnGrid selectGrid(double[] values, int count) {
    // Indexed by the exponent plus EXPONENT_BIAS.
    int[] valueCounts = new int[2 * (EXPONENT_BIAS + 1)];
    for (int index = 0; index < count; index++) {
      int exponent = Math.getExponent(values[index]);
      valueCounts[exponent + EXPONENT_BIAS] += Math.abs(exponent) < MAX_TOP_EXPONENT ? 1 : 0;
    }
    int topExponent = 0;
    int maxCount = 0;
    int gridCount = 0;
    for (int exponent = 1 - MAX_TOP_EXPONENT; exponent < MAX_TOP_EXPONENT; exponent++) {
      int index = exponent + EXPONENT_BIAS;
      gridCount += valueCounts[index] - valueCounts[index - EXPONENT_COUNT];
      if (gridCount > maxCount) {
        maxCount = gridCount;
        topExponent = exponent + 1;
      }
    }
    return new ColumnGrid(topExponent);
  }

  /** Returns the finest grid for {@code maxMagnitude}, or the nearest if it is out of range. */
  static ColumnGrid createGrid(double maxMagnitude) {
    return new ColumnGrid(
        Math.clamp(Math.getExponent(maxMagnitude) + 1L, -MAX_TOP_EXPONENT, MAX_TOP_EXPONENT));
  }

  boolean containsValue(double value) {
    int exponent = Math.getExponent(value);
    return value == 0 || (exponent < topExponent && exponent >= topExponent - EXPONENT_COUNT);
  }

  boolean containsRange(ValueRange range) {
    return containsValue(range.maxMagnitude()) && range.lowestBitExponent() >= getLowExponent();
  }

  int getHighExponent() {
    return topExponent - LIMB_BITS;
  }

  int getLowExponent() {
    return topExponent - 2 * LIMB_BITS;
  }

  /** Returns the part of a {@code value} on this grid that its high limb holds. */
  double roundToHighLimb(double value) {
    double shifter = computeShifter(getHighExponent());
    return (value + shifter) - shifter;
  }

  /** Computes the limbs of {@code count} sums i of {@code factors[j] * values[offsets[j] + i]}. */
  void combineLimbs(
      double[] values,
      int[] offsets,
      double[] factors,
      int count,
      long[] highSums,
      long[] lowSums) {
    Kernels.getPreferred()
        .combineLimbs(
            values,
            offsets,
            factors,
            computeShifter(getHighExponent()),
            computeShifter(getLowExponent()),
            highSums,
            lowSums,
            Kernels.alignLength(count));
  }

  private static double computeShifter(int unitExponent) {
    return Float64.INTEGER_SHIFTER * Float64.computePowerOfTwo(unitExponent);
  }
}
