package io.ecstream.core.model;

/**
 * The job's {@code label_scale}: the unit of the constants of training, and of the stored hashed
 * weights. It is a power of two, so multiplying by it is exact.
 */
public final class LabelScale {
  public static final double DEFAULT = 1;

  private static final double MIN = 0x1p-256;
  private static final double MAX = 0x1p256;

  /** Files of similar labels then get one scale, so a job update keeps the hashed weights. */
  private static final int EXPONENT_STEP = 8;

  private LabelScale() {}

  /**
   * Returns the scale for labels with the standard deviation {@code deviation}.
   *
   * @throws IllegalArgumentException if no accepted scale fits it
   */
  public static double selectScale(double deviation) {
    if (deviation == 0) {
      return DEFAULT;
    }
    if (deviation < MIN || deviation > MAX) {
      throw new IllegalArgumentException(
          "the standard deviation of the labels is %s, outside the range from %s to %s; convert the labels to another unit"
              .formatted(deviation, MIN, MAX));
    }
    return Math.scalb(1.0, Math.getExponent(deviation) / EXPONENT_STEP * EXPONENT_STEP);
  }

  static void validateScale(double scale, Loss loss) {
    Ranges.requireRange("label_scale", scale, MIN, MAX);
    double power = Math.scalb(1.0, Math.getExponent(scale));
    if (scale != power) {
      throw new IllegalArgumentException(
          "label_scale is %s; use a power of two, such as %s".formatted(scale, power));
    }
    if (scale != DEFAULT && loss != Loss.SQUARED) {
      throw new IllegalArgumentException("label_scale needs the squared loss; remove it");
    }
  }
}
