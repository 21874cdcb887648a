package io.ecstream.cli.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the properties of an input CSV that its content does not always determine. */
public final class CsvOptions {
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

  @Nullable String timeColumn;

  /** Names the column of {@link EventCsvReader#getEpochSeconds}. */
  public void setTimeColumn(@Nullable String name) {
    timeColumn = name;
  }

  /** Returns the label in {@code column} of {@code row}; NaN if it is missing or column is -1. */
  public double readLabel(CsvRow row, int column) {
    if (column < 0) {
      return Double.NaN;
    }
    try {
      double label = row.parseNumber(column);
      return label == -1 && minusOneLabel == MinusOneLabel.MISSING ? Double.NaN : label;
    } catch (InvalidNumberException e) {
      throw e.isAmbiguous()
          ? row.createException(column, e)
          : row.createException(
              column,
              "is not a number; write two classes as 1 and 0, true and false, or yes and no, and leave a missing label empty");
    }
  }
}
