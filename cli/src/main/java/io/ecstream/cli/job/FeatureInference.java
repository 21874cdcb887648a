package io.ecstream.cli.job;

import com.google.common.primitives.Ints;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.core.model.Feature;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** Decides whether a column is a feature, and derives its offset and scale. */
final class FeatureInference {
  /** The names that pandas and R's readr give to a column without a name. */
  private static final Pattern GENERATED_NAME = Pattern.compile("Unnamed: [\\d.]+|\\.{3}\\d+");

  /** The names that pandas' reset_index gives to the row numbers. A feature can have them too. */
  private static final Pattern RESET_INDEX_NAME = Pattern.compile("index|level_0");

  /** Matches names such as id, customer_id, PassengerId, zip and dest_postcode. */
  private static final Pattern CODE_NAME =
      Pattern.compile("(?i:(.*[ _.-])?(id|plz|zip|(zip|post|postal)[ _.-]?code))|.*[a-z](Id|ID)");

  /** A time of day such as 0515 is zero-padded, but is a quantity. */
  private static final Pattern TIME_NAME = Pattern.compile("(?i)time|hhmm");

  private static final double MAX_RELATIVE_ROUNDING_ERROR = 1e-12;

  /** Ten years of later timestamps then standardize to 41, below the default gradient_clip. */
  private static final Duration MIN_TIMESTAMP_SCALE = Duration.ofDays(90);

  private static final long MIN_EPOCH_SECONDS =
      Instant.parse("2005-01-01T00:00:00Z").getEpochSecond();
  private static final long MAX_EPOCH_SECONDS =
      Instant.parse("2060-01-01T00:00:00Z").getEpochSecond();

  private final CsvHeader header;
  private final int[] includedColumns;
  private final PrintWriter errors;

  /** {@code includedColumns} are features even if they look like row indexes or codes. */
  FeatureInference(CsvHeader header, int[] includedColumns, PrintWriter errors) {
    this.includedColumns = includedColumns;
    this.header = header;
    this.errors = errors;
  }

  /**
   * Returns the feature of {@code column}, if it is one, and prints a note on an unusual column.
   */
  Optional<Feature> createFeature(int column, ColumnProfile profile) {
    String name = header.names().get(column);
    ColumnStatistics numbers = profile.numbers();
    if (name.isEmpty()) {
      if (numbers.count() + profile.textCount() > 0) {
        errors.printf("note: column %d has no name and is not a feature%n", column + 1);
      }
      return Optional.empty();
    }
    boolean isIncluded = Ints.contains(includedColumns, column);
    if (!isIncluded && isRowIndex(name, numbers)) {
      errors.printf("note: column '%s' is a saved row index and is not a feature%n", name);
      return Optional.empty();
    }
    CsvException textFault = profile.firstTextFault();
    if (!isIncluded && profile.textCount() > numbers.count() - profile.booleanCount()) {
      errors.printf("note: column '%s' holds text and is not a feature%n", name);
      return Optional.empty();
    }
    if (!isIncluded && holdsCodes(name, profile)) {
      errors.printf(
          "note: column '%s' holds identifiers or codes and is not a feature; --include overrides this%n",
          name);
      return Optional.empty();
    }
    if (textFault != null) {
      throw new CsvException(
          "%s, or pass --exclude '%s' if the column is not a feature"
              .formatted(textFault.getMessage(), name));
    }
    header.checkEncoding(column);
    header.findColumn(name); // Fails for a repeated name.
    return Optional.of(new Feature(name, numbers.mean(), selectScale(name, numbers)));
  }

  /** A column of only NO or only F is more likely a country or a category than a flag. */
  private static boolean holdsCodes(String name, ColumnProfile profile) {
    return CODE_NAME.matcher(name).matches()
        || (profile.zeroPaddedCount() > 0 && !TIME_NAME.matcher(name).find())
        || (profile.abbreviationCount() > 0 && profile.numbers().deviation() == 0);
  }

  private static boolean isRowIndex(String name, ColumnStatistics numbers) {
    double meanRowNumber = (numbers.count() - 1) / 2.0;
    return GENERATED_NAME.matcher(name).matches()
        || (RESET_INDEX_NAME.matcher(name).matches()
            && Math.abs(numbers.mean() - meanRowNumber) < 1e-3);
  }

  private double selectScale(String name, ColumnStatistics numbers) {
    double minTimestampScale = computeMinTimestampScale(numbers.mean());
    if (numbers.deviation() < minTimestampScale) {
      errors.printf(
          "note: column '%s' looks like a Unix time; its scale is %d days, to allow for later events%n",
          name, MIN_TIMESTAMP_SCALE.toDays());
      return minTimestampScale;
    }
    if (numbers.deviation() == 0) {
      errors.printf(
          "note: column '%s' is %s; its scale is 1%n",
          name, numbers.count() == 0 ? "empty" : "constant");
      return 1;
    }
    if (numbers.deviation() < Math.min(1, MAX_RELATIVE_ROUNDING_ERROR * Math.abs(numbers.mean()))) {
      errors.printf("note: column '%s' is constant within rounding; its scale is 1%n", name);
      return 1;
    }
    return numbers.deviation();
  }

  /** Returns 0 unless {@code mean} is a plausible Unix time in s, ms, microseconds or ns. */
  private static double computeMinTimestampScale(double mean) {
    return DoubleStream.of(1, 1e3, 1e6, 1e9)
        .filter(
            unitsPerSecond ->
                mean / unitsPerSecond >= MIN_EPOCH_SECONDS
                    && mean / unitsPerSecond < MAX_EPOCH_SECONDS)
        .map(unitsPerSecond -> unitsPerSecond * MIN_TIMESTAMP_SCALE.toSeconds())
        .findFirst()
        .orElse(0);
  }
}
