package io.ecstream.cli.job;

import com.google.common.primitives.Ints;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.core.model.Feature;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Decides whether a column is a feature. */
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

  private final CsvHeader header;
  private final int[] includedColumns;
  private final PrintWriter errors;
  private final List<String> unusedTextColumns = new ArrayList<>();

  /** {@code includedColumns} are features even if they look like row indexes, codes or times. */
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
      unusedTextColumns.add(name);
      return Optional.empty();
    }
    if (!isIncluded && holdsCodes(name, profile)) {
      errors.printf(
          "note: column '%s' holds identifiers or codes and is not a feature; --include overrides this%n",
          name);
      return Optional.empty();
    }
    // Its values grow without bound, and so would the steps that training takes with them.
    if (!isIncluded && FeatureScaling.findTimeUnitsPerSecond(profile).isPresent()) {
      errors.printf(
          "note: column '%s' looks like a Unix time and is not a feature; --include overrides this%n",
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
    return Optional.of(FeatureScaling.createFeature(name, profile, errors));
  }

  /** Returns the text columns for which {@link #createFeature} has returned nothing. */
  List<String> listUnusedTextColumns() {
    return List.copyOf(unusedTextColumns);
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
}
