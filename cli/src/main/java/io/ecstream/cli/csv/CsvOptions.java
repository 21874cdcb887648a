package io.ecstream.cli.csv;

import io.ecstream.config.fields.FieldValues;
import io.ecstream.core.model.LabelValues;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the properties of an input CSV that its content does not always determine. */
public final class CsvOptions {
  static final String NO_TOTALS_ROWS_OPTION = "--no-totals-rows";

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "The decimal mark of the input CSV. Default: detected from the first rows.")
  @Nullable DecimalMark decimalMark;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of an input CSV without a byte-order mark. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--minus-one-label",
      paramLabel = "negative|missing",
      description =
          "Whether a label of -1 is class 0 or no label. Default: class 0 in a file whose labels are -1 and 1.")
  @Nullable MinusOneLabel minusOneLabel;

  @Option(
      names = FieldValues.LABELS_WITHOUT_FEATURES_OPTION,
      description = "Train on a labelled row whose features are all missing.")
  boolean allowsLabelsWithoutFeatures;

  @Option(
      names = NO_TOTALS_ROWS_OPTION,
      description =
          "The input has no row of totals, so a row with a caption such as Total, or with the sum of the others, is an event.")
  boolean hasNoTotalsRows;

  @Nullable String timeColumn;

  /** Returns whether {@link TotalsCaptions} and {@link TotalsSumCheck} apply to the input. */
  public boolean refusesTotalsRows() {
    return !hasNoTotalsRows;
  }

  public void allowLabelsWithoutFeatures() {
    allowsLabelsWithoutFeatures = true;
  }

  /** Names the column of {@link EventCsvReader#getEpochSeconds}. */
  public void setTimeColumn(@Nullable String name) {
    timeColumn = name;
  }

  /** Returns the label of {@code row}; NaN if it is missing or there is no label column. */
  public double readLabel(CsvRow row, EventLayout layout) {
    int column = layout.label();
    LabelValues values = layout.labelValues();
    if (values != null) {
      double label =
          values.findLabel(row.getValueText(column, text -> !Double.isNaN(values.findLabel(text))));
      if (Double.isNaN(label) && !isLabelMissing(row, column)) {
        throw row.createException(column, values.describeMismatch());
      }
      return label;
    }
    try {
      return parseLabel(row, column);
    } catch (InvalidNumberException e) {
      throw e.isAmbiguous()
          ? row.createException(column, e)
          : row.createException(
              column,
              "is not a number; leave a missing label empty, and name two classes with columns.negative_label and columns.positive_label in the job, as 'job init' does");
    }
  }

  /** Returns whether {@code column} is -1 or holds a missing value. */
  public boolean isLabelMissing(CsvRow row, int column) {
    try {
      return Double.isNaN(parseLabel(row, column));
    } catch (InvalidNumberException _) {
      return false;
    }
  }

  private double parseLabel(CsvRow row, int column) throws InvalidNumberException {
    double label = column < 0 ? Double.NaN : row.parseNumber(column);
    return label == -1 && minusOneLabel == MinusOneLabel.MISSING ? Double.NaN : label;
  }
}
