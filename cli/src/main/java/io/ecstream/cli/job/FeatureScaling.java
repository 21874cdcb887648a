package io.ecstream.cli.job;

import io.ecstream.cli.csv.TimeRanges;
import io.ecstream.core.model.Feature;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;

/**
 * Derives the offset and the scale of a numeric column. journal/default-quality.md has the reasons.
 */
final class FeatureScaling {
  private static final double MAX_RELATIVE_ROUNDING_ERROR = 1e-12;

  /** Ten years of later timestamps then standardize to 41, below the default gradient_clip. */
  private static final Duration MIN_TIMESTAMP_SCALE = Duration.ofDays(90);

  private FeatureScaling() {}

  /** Returns the feature, and prints a note on a column whose scale the file does not show. */
  static Feature createFeature(String name, ColumnProfile profile, PrintWriter errors) {
    ColumnStatistics numbers = profile.numbers();
    double minTimestampScale =
        findTimeUnitsPerSecond(profile).orElse(0) * MIN_TIMESTAMP_SCALE.toSeconds();
    if (numbers.deviation() < minTimestampScale) {
      return new Feature(name, numbers.mean(), minTimestampScale);
    }
    if (numbers.deviation() == 0) {
      errors.printf(
          "note: column '%s' is %s; its scale is 1%n",
          name, numbers.count() == 0 ? "empty" : "constant");
      return new Feature(name, numbers.mean(), 1);
    }
    if (numbers.deviation() < Math.min(1, MAX_RELATIVE_ROUNDING_ERROR * Math.abs(numbers.mean()))) {
      errors.printf("note: column '%s' is constant within rounding; its scale is 1%n", name);
      return new Feature(name, numbers.mean(), 1);
    }
    return scaleVaryingColumn(name, numbers, profile.counts());
  }

  /**
   * Returns the unit in which every value is a plausible time: 1, 1e3, 1e6 or 1e9 for a Unix time,
   * or 1/86,400 for a date serial.
   */
  static OptionalDouble findTimeUnitsPerSecond(ColumnProfile profile) {
    return holdsDateSerials(profile)
        ? OptionalDouble.of(TimeRanges.DAYS_PER_SECOND)
        : DoubleStream.of(1, 1e3, 1e6, 1e9)
            .filter(
                unitsPerSecond ->
                    TimeRanges.holdsUnixTimes(
                        profile.counts().min(), profile.counts().max(), unitsPerSecond))
            .findFirst();
  }

  /** Returns whether every value is a plausible date as a spreadsheet stores it. */
  static boolean holdsDateSerials(ColumnProfile profile) {
    return TimeRanges.holdsDateSerials(profile.counts().min(), profile.counts().max());
  }

  /**
   * The deviation of a column that rarely varies is far below its variations, so a step of the
   * optimizer would move the margins of those few rows by many times the learning rate.
   */
  private static Feature scaleVaryingColumn(
      String name, ColumnStatistics numbers, ValueCounts counts) {
    if (counts.min() == 0
        && counts.max() == 1
        && counts.minCount() + counts.maxCount() == numbers.count()) {
      return new Feature(name, 0, 1);
    }
    long modeCount = Math.max(counts.zeroCount(), Math.max(counts.minCount(), counts.maxCount()));
    if (2 * modeCount > numbers.count()) {
      double mode =
          modeCount == counts.zeroCount()
              ? 0
              : modeCount == counts.minCount() ? counts.min() : counts.max();
      double otherShare = (double) (numbers.count() - modeCount) / numbers.count();
      double scale = numbers.computeRmsDistance(mode) / Math.sqrt(otherShare);
      if (Double.isFinite(scale)) {
        return new Feature(name, mode, scale);
      }
    }
    return new Feature(name, numbers.mean(), numbers.deviation());
  }
}
