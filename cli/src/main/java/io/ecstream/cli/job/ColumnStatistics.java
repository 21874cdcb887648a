package io.ecstream.cli.job;

/**
 * The mean and the population standard deviation of finite values. No intermediate result
 * overflows, and equal values give exactly their value and a deviation of 0.
 */
record ColumnStatistics(long count, double mean, double deviation) {
  static final ColumnStatistics EMPTY = new ColumnStatistics(0, 0, 0);

  /** Returns the statistics of the first {@code count} of {@code values}. */
  static ColumnStatistics computeStatistics(double[] values, int count) {
    if (count == 0) {
      return EMPTY;
    }
    double maxMagnitude = 0;
    for (int index = 0; index < count; index++) {
      maxMagnitude = Math.max(maxMagnitude, Math.abs(values[index]));
    }
    // A power of two, so that the scaling is exact.
    double unit = Math.scalb(1.0, Math.max(Math.getExponent(maxMagnitude), Double.MIN_EXPONENT));
    double origin = values[0] / unit;
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += values[index] / unit - origin;
    }
    double mean = origin + sum / count;
    double squareSum = 0;
    for (int index = 0; index < count; index++) {
      double difference = values[index] / unit - mean;
      squareSum += difference * difference;
    }
    return new ColumnStatistics(count, mean * unit, Math.sqrt(squareSum / count) * unit);
  }

  /** Returns the root mean square of the values' distances from {@code origin}. */
  double computeRmsDistance(double origin) {
    return StrictMath.hypot(deviation, mean - origin);
  }

  /** Returns the statistics of the union of both sets of values. */
  ColumnStatistics mergeStatistics(ColumnStatistics other) {
    if (count == 0 || other.count == 0) {
      return count == 0 ? other : this;
    }
    long totalCount = count + other.count;
    double share = (double) count / totalCount;
    double otherShare = (double) other.count / totalCount;
    double halfDistance = other.mean / 2 - mean / 2;
    double deviationWithin =
        StrictMath.hypot(deviation * Math.sqrt(share), other.deviation * Math.sqrt(otherShare));
    double deviationBetween = halfDistance * Math.sqrt(share * otherShare) * 2;
    return new ColumnStatistics(
        totalCount,
        mean + halfDistance * otherShare + halfDistance * otherShare,
        StrictMath.hypot(deviationWithin, deviationBetween));
  }
}
