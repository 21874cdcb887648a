package io.ecstream.cli.csv;

import io.ecstream.config.fields.FeatureColumn;
import io.ecstream.config.fields.LabelFeatureCheck;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the features of a job from rows. Thread-safe. */
final class FeatureParser {
  private final FeatureColumn[] columns;
  private final int[] headerIndexes;
  private final int featureCount;
  private final String inputName;
  private final LabelFeatureCheck labelFeatureCheck;

  /** The indexes in {@link #columns} of the sent job's text columns. */
  private final int[] textIndexes;

  /**
   * Marks the numeric columns of an earlier job that a later one has removed or made text columns.
   * They may now hold text, which is a missing value of the earlier feature.
   */
  private final boolean[] acceptsText;

  /** Marks the columns that the sent job lacks. */
  private final boolean[] isRemoved;

  /** In the merged features of several jobs, those of the newest come first. */
  FeatureParser(CsvHeader header, JobSelection selection) {
    JobDescription job = selection.parsedJob();
    Set<String> sentNames = Set.copyOf(InputFeatures.listColumnNames(selection.sentJob()));
    List<FeatureColumn> featureColumns = FeatureColumn.listColumns(job);
    columns = featureColumns.toArray(FeatureColumn[]::new);
    headerIndexes = header.getColumns(featureColumns.stream().map(FeatureColumn::getName).toList());
    featureCount = job.getFeaturesCount();
    inputName = header.inputName();
    labelFeatureCheck = new LabelFeatureCheck(job);
    acceptsText = new boolean[columns.length];
    isRemoved = new boolean[columns.length];
    boolean[] hasCategories = new boolean[header.names().size()];
    for (int index = 0; index < columns.length; index++) {
      hasCategories[headerIndexes[index]] |= columns[index].isCategorical();
      isRemoved[index] = !sentNames.contains(columns[index].getName());
      acceptsText[index] = hasCategories[headerIndexes[index]] || isRemoved[index];
    }
    textIndexes =
        IntStream.range(0, columns.length)
            .filter(index -> columns[index].isCategorical() && !isRemoved[index])
            .toArray();
  }

  int getFeatureCount() {
    return featureCount;
  }

  IntStream listHeaderIndexes() {
    return Arrays.stream(headerIndexes);
  }

  IntStream listNumberIndexes() {
    return IntStream.range(0, columns.length)
        .filter(index -> !columns[index].isCategorical())
        .map(index -> headerIndexes[index]);
  }

  IntStream listTextIndexes() {
    return IntStream.range(0, columns.length)
        .filter(index -> columns[index].isCategorical())
        .map(index -> headerIndexes[index]);
  }

  void parseFeatures(CsvRow row, double[] features) {
    for (int index = 0; index < columns.length; index++) {
      FeatureColumn column = columns[index];
      if (!acceptsText[index]) {
        column.encodeNumber(row.getNumber(headerIndexes[index]), features);
      } else if (column.isCategorical()) {
        encodeText(row, index, features);
      } else {
        column.encodeNumber(parseNumberAmongText(row, headerIndexes[index]), features);
      }
    }
  }

  void requireFeatureWithLabel(double label, double[] features) {
    labelFeatureCheck.requireFeature(label, features);
  }

  /** Returns the fault of the first text column whose code may have lost digits, or null. */
  @Nullable CsvException findRoundedCode(CsvRow row) {
    for (int index : textIndexes) {
      int column = headerIndexes[index];
      if (IdParser.isRoundedInteger(row, column)
          && !columns[index].hasCategory(row.getText(column))) {
        return row.createException(
            column, "is a code that a spreadsheet has rounded; export the column as text");
      }
    }
    return null;
  }

  /** Returns whether one of {@code fields}, which follow the header's order, is a category. */
  boolean hasCategory(List<String> fields) {
    return IntStream.range(0, columns.length)
        .filter(index -> columns[index].isCategorical() && headerIndexes[index] < fields.size())
        .anyMatch(index -> columns[index].hasCategory(fields.get(headerIndexes[index])));
  }

  private void encodeText(CsvRow row, int index, double[] features) {
    try {
      columns[index].encodeText(readCategory(row, index), features);
    } catch (InvalidEventException e) {
      if (!isRemoved[index]) {
        throw new CsvException(inputName, row.getLine(), e.getReason());
      }
      columns[index].encodeText(null, features);
    }
  }

  private @Nullable String readCategory(CsvRow row, int index) {
    try {
      return columns[index].isExact()
          ? row.getExactValueText(headerIndexes[index], columns[index]::hasCategory)
          : row.getValueText(headerIndexes[index], columns[index]::hasCategory);
    } catch (CsvException e) {
      if (isRemoved[index]) {
        return null;
      }
      throw e;
    }
  }

  private static double parseNumberAmongText(CsvRow row, int headerIndex) {
    try {
      double value = row.parseNumber(headerIndex);
      return Double.isFinite(value) ? value : Double.NaN;
    } catch (InvalidNumberException _) {
      return Double.NaN;
    }
  }
}
