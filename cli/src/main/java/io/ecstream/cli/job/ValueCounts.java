package io.ecstream.cli.job;

/** The extremes of some finite values, and how often they and 0 occur. */
record ValueCounts(double min, long minCount, double max, long maxCount, long zeroCount) {
  static final ValueCounts EMPTY =
      new ValueCounts(Double.POSITIVE_INFINITY, 0, Double.NEGATIVE_INFINITY, 0, 0);

  /** Counts among the first {@code count} of {@code values}. */
  static ValueCounts countValues(double[] values, int count) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return new ValueCounts(
        min,
        countOccurrences(values, count, min),
        max,
        countOccurrences(values, count, max),
        countOccurrences(values, count, 0));
  }

  private static int countOccurrences(double[] values, int count, double value) {
    int occurrenceCount = 0;
    for (int index = 0; index < count; index++) {
      occurrenceCount += values[index] == value ? 1 : 0;
    }
    return occurrenceCount;
  }

  ValueCounts mergeCounts(ValueCounts other) {
    return new ValueCounts(
        Math.min(min, other.min),
        (min <= other.min ? minCount : 0) + (other.min <= min ? other.minCount : 0),
        Math.max(max, other.max),
        (max >= other.max ? maxCount : 0) + (other.max >= max ? other.maxCount : 0),
        zeroCount + other.zeroCount);
  }
}
