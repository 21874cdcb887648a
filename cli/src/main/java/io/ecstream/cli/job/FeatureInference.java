package io.ecstream.cli.job;

import com.google.common.primitives.Ints;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.job.CategoryCounts.Category;
import io.ecstream.core.model.CategoryMatch;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings.Cross;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.TextHash;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which columns are features, and prints a note on each unusual column. */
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

  /** Matches the start of dates such as 2024-03-14, 14.03.2024, 3/14/24 and 14-Mar-24. */
  private static final Pattern DATE =
      Pattern.compile(
          "(?i)(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])(\\d\\d?|[a-z]{3})\\3(\\d{4}|\\d\\d))(?!\\d)");

  private final CsvHeader header;
  private final int[] includedColumns;
  private final int[] categoricalColumns;
  private final int[] hashedColumns;
  private final List<Cross> declaredCrosses;
  private final boolean hashesByDefault;
  private final int streamColumn;
  private final int maxCategoryCount;
  private final PrintWriter errors;
  private final Map<Integer, List<Feature>> featuresByColumn = new TreeMap<>();
  private final Map<Integer, CategoryCounts> countsByTextColumn = new TreeMap<>();
  private final List<String> unusedTextColumns = new ArrayList<>();
  private final HashInference hashing = new HashInference();
  private boolean isInTimeOrder;
  private double squareSum;

  FeatureInference(
      CsvHeader header, int streamColumn, JobInferenceOptions choices, PrintWriter errors) {
    this.header = header;
    this.includedColumns = header.getColumns(choices.includedNames);
    this.categoricalColumns = header.getColumns(choices.categoricalNames);
    this.streamColumn = streamColumn;
    this.hashedColumns = header.getColumns(choices.listHashedNames());
    this.declaredCrosses =
        choices.listCrosses().stream()
            .map(header::getColumns)
            .map(pair -> new Cross(header.names().get(pair[0]), header.names().get(pair[1])))
            .toList();
    this.hashesByDefault = choices.maxCategoryCount == null;
    this.maxCategoryCount =
        Objects.requireNonNullElse(
            choices.maxCategoryCount, CategorySelection.DEFAULT_MAX_CATEGORY_COUNT);
    for (int column : hashedColumns) {
      if (Ints.contains(categoricalColumns, column)) {
        throw new IllegalArgumentException(
            "--categorical '%s' conflicts with --hashed or --cross; omit one"
                .formatted(header.names().get(column)));
      }
    }
    this.errors = errors;
  }

  /** Returns whether the user has declared the values of {@code column} to be text. */
  boolean isDeclaredCategorical(int column) {
    return Ints.contains(categoricalColumns, column)
        || Ints.contains(hashedColumns, column)
        || (column == streamColumn && Ints.contains(includedColumns, column));
  }

  /** Returns whether to count the values of a block of rows that has {@code blockProfile}. */
  boolean mayHoldCategories(int column, ColumnProfile blockProfile) {
    return isDeclaredCategorical(column)
        || blockProfile.numbers().count() == 0
        || blockProfile.textCount() + blockProfile.booleanCount() > 0
        || holdsCodes(header.names().get(column), blockProfile);
  }

  /**
   * Returns whether the values of a column with the whole input's {@code profile} are categories.
   */
  boolean holdsCategories(int column, ColumnProfile profile) {
    return isDeclaredCategorical(column)
        || holdsText(profile)
        || (!Ints.contains(includedColumns, column)
            && holdsCodes(header.names().get(column), profile));
  }

  private static boolean holdsText(ColumnProfile profile) {
    return profile.textCount() > profile.numbers().count() - profile.booleanCount();
  }

  void addColumn(int column, ColumnProfile profile, CategoryCounts counts) {
    String name = header.names().get(column);
    ColumnStatistics numbers = profile.numbers();
    isInTimeOrder |=
        profile.ascentCount() > 0 && FeatureScaling.findTimeUnitsPerSecond(profile).isPresent();
    boolean isIncluded = Ints.contains(includedColumns, column) || isDeclaredCategorical(column);
    if (name.isEmpty()) {
      if (numbers.count() + profile.textCount() > 0) {
        errors.printf("note: column %d has no name and is not a feature%n", column + 1);
      }
    } else if (!isIncluded && isRowIndex(name, numbers)) {
      errors.printf("note: column '%s' is a saved row index and is not a feature%n", name);
    } else if (!isIncluded
        && holdsText(profile)
        && holdsDates(counts)
        && !(hashesByDefault && HashInference.isTransient(counts))) {
      errors.printf(
          "note: column '%s' holds dates, which do not recur, and is not a feature; --include overrides this%n",
          name);
    } else if (holdsCategories(column, profile)) {
      if (!isIncluded && !holdsCodes(name, profile)) {
        refuseFormattedNumbers(name, profile, counts);
      }
      countsByTextColumn.put(column, counts);
    } else if (!isIncluded && FeatureScaling.findTimeUnitsPerSecond(profile).isPresent()) {
      // Its values grow without bound, and so would the steps that training takes with them.
      errors.printf(
          "note: column '%s' looks like %s and is not a feature; --include overrides this%n",
          name,
          FeatureScaling.holdsDateSerials(profile) ? "a spreadsheet's date serial" : "a Unix time");
    } else {
      addNumericColumn(column, profile);
    }
  }

  /** As text, each number would get a weight of its own, and their order would be lost. */
  private static void refuseFormattedNumbers(
      String name, ColumnProfile profile, CategoryCounts counts) {
    Optional<String> example = FormattedNumbers.findExample(counts, profile.numbers().count());
    CsvException textFault = profile.firstTextFault();
    if (example.isPresent() && textFault != null) {
      throw new CsvException(
          "%1$s. The column holds numbers such as '%2$s'; save them without a unit, a currency or a percent sign, or pass --exclude '%3$s', or --hashed '%3$s' if they are codes"
              .formatted(textFault.getMessage(), example.get(), name));
    }
  }

  /** Returns the features of the added columns, which have {@code rowCount} rows. Call it once. */
  List<Feature> selectFeatures(long rowCount) {
    for (int column : List.copyOf(countsByTextColumn.keySet())) {
      if (Ints.contains(hashedColumns, column)
          || (hashesByDefault && !Ints.contains(categoricalColumns, column))) {
        addHashedColumn(
            column, Objects.requireNonNull(countsByTextColumn.remove(column)), rowCount);
      }
    }
    Map<Integer, List<Category>> categoriesByColumn =
        CategorySelection.selectCategories(
            countsByTextColumn,
            rowCount,
            Math.clamp(Job.MAX_FEATURES - featuresByColumn.size(), 0, maxCategoryCount));
    countsByTextColumn.forEach(
        (column, counts) ->
            addTextColumn(
                column, counts, categoriesByColumn.getOrDefault(column, List.of()), rowCount));
    return featuresByColumn.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the crosses of the features that {@link #selectFeatures} has returned. */
  List<Cross> selectCrosses(long rowCount) {
    return declaredCrosses.isEmpty() ? hashing.selectCrosses(rowCount) : declaredCrosses;
  }

  /** Returns the sum of the selected features' mean squares after scaling. */
  double getSquareSum() {
    return squareSum;
  }

  /** Returns the text columns that {@link #selectFeatures} has left out. */
  List<String> listUnusedTextColumns() {
    return List.copyOf(unusedTextColumns);
  }

  private void addNumericColumn(int column, ColumnProfile profile) {
    String name = header.names().get(column);
    CsvException textFault = profile.firstTextFault();
    if (textFault != null) {
      throw new CsvException(
          "%1$s, or pass --exclude '%2$s' if the column is not a feature, or --categorical '%2$s' if its values are categories"
              .formatted(textFault.getMessage(), name));
    }
    Feature feature = FeatureScaling.createFeature(name, profile, errors);
    putFeatures(column, List.of(feature));
    double magnitude = profile.numbers().computeRmsDistance(feature.offset()) / feature.scale();
    squareSum += magnitude * magnitude;
  }

  private void addHashedColumn(int column, CategoryCounts counts, long rowCount) {
    String name = header.names().get(column);
    String obstacle =
        isDeclaredCategorical(column) || Ints.contains(includedColumns, column)
            ? null
            : findHashingObstacle(counts, rowCount);
    if (obstacle != null) {
      errors.printf(
          "note: column '%s' holds text or codes and is not a feature, because %s%n",
          name, obstacle);
      unusedTextColumns.add(name);
      return;
    }
    counts.checkEncoding();
    Feature feature = hashing.addColumn(name, counts, isInTimeOrder || holdsDates(counts));
    putFeatures(column, List.of(feature));
    squareSum += (double) counts.getPresentCount() / rowCount;
    errors.printf(
        "note: column '%s' is hashed%s%n",
        name,
        feature.keepLatest() == 0
            ? ""
            : "; its values do not return, so only the latest %d keep their weights (keep_latest)"
                .formatted(feature.keepLatest()));
    List<Category> values =
        counts.getCategories().stream().sorted(Comparator.comparing(Category::text)).toList();
    SpellingNotes.listNotes(name, values, values, "spell them alike in the input")
        .forEach(note -> errors.println("note: " + note));
  }

  private @Nullable String findHashingObstacle(CategoryCounts counts, long rowCount) {
    if (counts.getMaxByteCount() > TextHash.MAX_TEXT_BYTES) {
      return "a value has %d bytes, and the limit is %d"
          .formatted(counts.getMaxByteCount(), TextHash.MAX_TEXT_BYTES);
    }
    if (!HashInference.hasRecurringValues(counts, rowCount)) {
      return "few of its values recur; --hashed overrides this";
    }
    return hashing.hasCapacity() ? null : "the job has no room for more hashed columns";
  }

  private void addTextColumn(
      int column, CategoryCounts counts, List<Category> categories, long rowCount) {
    String name = header.names().get(column);
    int minRowCount = CategorySelection.computeMinRowCount(rowCount);
    boolean exceedsLimit =
        counts.getCategories().stream().filter(category -> category.count() >= minRowCount).count()
            > categories.size();
    String cause =
        exceedsLimit
            ? "are not among the %d most frequent of all columns (--max-categories)"
                .formatted(maxCategoryCount)
            : "occur in fewer than %d rows each".formatted(minRowCount);
    if (categories.isEmpty()) {
      errors.printf(
          "note: column '%s' holds text or codes and is not a feature, because its values %s%n",
          name, cause);
      unusedTextColumns.add(name);
      return;
    }
    counts.checkEncoding();
    putFeatures(
        column,
        categories.stream()
            .map(category -> Feature.createIndicator(name, category.text(), CategoryMatch.EXACT))
            .toList());
    long coveredCount = categories.stream().mapToLong(Category::count).sum();
    squareSum += (double) coveredCount / rowCount;
    String remainder =
        coveredCount == counts.getPresentCount()
            ? ""
            : String.format(
                Locale.ROOT,
                "; the other values, in %,d rows, %s",
                counts.getPresentCount() - coveredCount,
                cause);
    errors.printf(
        "note: column '%s' has %d %s%s%n",
        name, categories.size(), categories.size() == 1 ? "category" : "categories", remainder);
    SpellingNotes.listNotes(
            name,
            categories,
            counts.getCategories(),
            "list one of them in the job and remove its 'match: exact'")
        .forEach(note -> errors.println("note: " + note));
  }

  private void putFeatures(int column, List<Feature> features) {
    header.checkEncoding(column);
    header.findColumn(header.names().get(column)); // Fails for a repeated name.
    featuresByColumn.put(column, features);
  }

  private static boolean holdsDates(CategoryCounts counts) {
    long dateCount =
        counts.getCategories().stream()
            .filter(category -> DATE.matcher(category.text()).lookingAt())
            .count();
    return 2 * dateCount > counts.getCategories().size();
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
