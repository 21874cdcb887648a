package io.ecstream.server.status;

/**
 * The reference of the drift of a feature without offset and scale. Its job does not say where its
 * values should be, so they are compared with all earlier ones, unless they arrive standardized.
 */
final class UnscaledReference {
  /** A feature that is large in 2% of its values can reach a drift of 2; this many include one. */
  private static final int INITIAL_VALUE_COUNT = 1000;

  private static final double MAX_STANDARDIZED_MEAN_SQUARE = 4;

  /** Keeps the variance finite. */
  private static final double MAX_VALUE = 1e100;

  private long valueCount;
  private double mean;
  private double variance;
  private boolean isStandardized;

  /** Adds {@code value}, and returns its distance from the reference, in scales. */
  double addValue(double value) {
    if (valueCount >= INITIAL_VALUE_COUNT && isStandardized) {
      return value;
    }
    // As in Welford's algorithm, except that an outlier has a bounded effect.
    double maxDistance = valueCount == 0 ? MAX_VALUE : FeatureStatistics.MAX_MAGNITUDE * getScale();
    double distance =
        Math.clamp(Math.clamp(value, -MAX_VALUE, MAX_VALUE) - mean, -maxDistance, maxDistance);
    valueCount++;
    mean += distance / valueCount;
    double remainingDistance = distance - distance / valueCount;
    variance += (distance * remainingDistance - variance) / valueCount;
    if (valueCount <= INITIAL_VALUE_COUNT) {
      isStandardized = mean * mean + variance <= MAX_STANDARDIZED_MEAN_SQUARE;
    }
    return isStandardized ? value : remainingDistance / getScale();
  }

  private double getScale() {
    return Math.max(1, Math.sqrt(variance));
  }
}
