package io.ecstream.core.model;

import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * How large each feature's nonzero values are in a set of labelled rows. The sums are integers, so
 * they do not depend on how the rows were partitioned. Not modified once a {@link Gradient} has it.
 */
final class FeatureMagnitudes {
  /** For the optimizers that do not use magnitudes. */
  static final FeatureMagnitudes NONE = new FeatureMagnitudes(0);

  static final int VALUES_PER_FEATURE = 3;

  /** The exponent and 8 fraction bits of a float64 are its binary logarithm, within 0.09. */
  private static final int LOGARITHM_SHIFT = 44;

  private static final double LOGARITHM_UNIT = 0x1p-8;

  private final long[] counts;
  private final long[] logarithmSums;
  private final long[] maxBits;

  FeatureMagnitudes(int featureCount) {
    counts = new long[featureCount];
    logarithmSums = new long[featureCount];
    maxBits = new long[featureCount];
  }

  static FeatureMagnitudes readFrom(LongBuffer source, int featureCount) {
    FeatureMagnitudes magnitudes = new FeatureMagnitudes(featureCount);
    source.get(magnitudes.counts).get(magnitudes.logarithmSums).get(magnitudes.maxBits);
    return magnitudes;
  }

  void writeTo(LongBuffer target) {
    target.put(counts).put(logarithmSums).put(maxBits);
  }

  /** Adds {@code values[start + row * stride]} of each row whose label is not NaN. */
  void addValues(
      int feature, double[] values, int start, int stride, double[] labels, int rowCount) {
    long count = 0;
    long logarithmSum = 0;
    long max = maxBits[feature];
    for (int row = 0; row < rowCount; row++) {
      if (!Double.isNaN(labels[row])) {
        long bits = Double.doubleToRawLongBits(values[start + row * stride]) & Long.MAX_VALUE;
        count += -bits >>> 63;
        logarithmSum += bits >>> LOGARITHM_SHIFT;
        max = Math.max(max, bits);
      }
    }
    counts[feature] += count;
    logarithmSums[feature] += logarithmSum;
    maxBits[feature] = max;
  }

  /** Returns the magnitudes of the rows of both. */
  FeatureMagnitudes add(FeatureMagnitudes other) {
    FeatureMagnitudes sum = new FeatureMagnitudes(getFeatureCount());
    Arrays.setAll(sum.counts, index -> counts[index] + other.counts[index]);
    Arrays.setAll(sum.logarithmSums, index -> logarithmSums[index] + other.logarithmSums[index]);
    Arrays.setAll(sum.maxBits, index -> Math.max(maxBits[index], other.maxBits[index]));
    return sum;
  }

  int getFeatureCount() {
    return counts.length;
  }

  long getNonzeroCount(int feature) {
    return counts[feature];
  }

  /** Returns about the mean binary logarithm of the nonzero magnitudes; there must be one. */
  double computeMeanLogarithm(int feature) {
    return (double) logarithmSums[feature] * LOGARITHM_UNIT / (double) counts[feature]
        - Double.MAX_EXPONENT;
  }

  /** Returns the binary logarithm of this class, which is linear between powers of two. */
  static double computeLogarithm(double magnitude) {
    int exponent = Math.getExponent(magnitude);
    return exponent + (Math.scalb(magnitude, -exponent) - 1);
  }

  /** Inverts {@link #computeLogarithm}. */
  static double invertLogarithm(double logarithm) {
    double exponent = Math.floor(logarithm);
    return Math.scalb(1 + (logarithm - exponent), (int) exponent);
  }

  double getMaxMagnitude(int feature) {
    return Double.longBitsToDouble(maxBits[feature]);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FeatureMagnitudes magnitudes
        && Arrays.equals(counts, magnitudes.counts)
        && Arrays.equals(logarithmSums, magnitudes.logarithmSums)
        && Arrays.equals(maxBits, magnitudes.maxBits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(logarithmSums);
  }
}
