package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the choices in deriving a job from a CSV. */
public final class JobInferenceOptions {
  @Option(
      names = "--loss",
      paramLabel = "logistic|squared",
      description = "logistic for two classes (default); squared for a quantity.")
  Loss loss = Loss.LOGISTIC;

  @Option(
      names = "--exclude",
      paramLabel = "COLUMN",
      description = "A column that is not a feature. Repeatable.")
  List<String> excludedNames = new ArrayList<>();

  @Option(
      names = "--include",
      paramLabel = "COLUMN",
      description =
          "A column that is a feature although it holds dates, times or the stream, or a number although it looks like a code. Repeatable.")
  List<String> includedNames = new ArrayList<>();

  @Option(
      names = "--categorical",
      paramLabel = "COLUMN",
      description = "A column whose values are categories, although they are numbers. Repeatable.")
  List<String> categoricalNames = new ArrayList<>();

  @Option(
      names = "--max-categories",
      paramLabel = "N",
      description =
          "The most categories of all text columns together. Default: "
              + CategorySelection.DEFAULT_MAX_CATEGORY_COUNT
              + ".")
  int maxCategoryCount = CategorySelection.DEFAULT_MAX_CATEGORY_COUNT;

  @Option(
      names = "--label-column",
      paramLabel = "COLUMN",
      description = "The column to predict. Default: label.")
  private String labelColumn = InputColumns.DEFAULTS.label();

  @Option(
      names = "--positive-label",
      paramLabel = "VALUE",
      description =
          "The label value whose probability is predicted. Default: 1 or true, else the higher number or the rarer text.")
  @Nullable String positiveLabel;

  @Option(
      names = "--negative-label",
      paramLabel = "VALUE",
      description = "The other label value. Default: the file's other value.")
  @Nullable String negativeLabel;

  @Option(
      names = "--stream-column",
      paramLabel = "COLUMN",
      description =
          "The column that names the stream. Default: stream, or else the stream 'default'.")
  private String streamColumn = InputColumns.DEFAULTS.stream();

  @Option(
      names = "--id-column",
      paramLabel = "COLUMN",
      description =
          "The column that identifies an event. Default: event_id, or else the row index.")
  private String idColumn = InputColumns.DEFAULTS.eventId();

  public boolean isDefault() {
    return loss == Loss.LOGISTIC
        && excludedNames.isEmpty()
        && includedNames.isEmpty()
        && categoricalNames.isEmpty()
        && maxCategoryCount == CategorySelection.DEFAULT_MAX_CATEGORY_COUNT
        && listLabelValues().isEmpty()
        && getColumns().equals(InputColumns.DEFAULTS);
  }

  List<String> listLabelValues() {
    return Stream.of(negativeLabel, positiveLabel).filter(Objects::nonNull).toList();
  }

  InputColumns getColumns() {
    return new InputColumns(streamColumn, idColumn, labelColumn);
  }

  /** Returns the job for {@code file}, and prints progress and notes to {@code errors}. */
  public InferredJob inferJob(InputSource file, CsvOptions csvOptions, PrintWriter errors)
      throws IOException, InterruptedException {
    if (loss != Loss.LOGISTIC && !listLabelValues().isEmpty()) {
      throw new IllegalArgumentException(
          "--positive-label and --negative-label need the logistic loss; omit them or --loss");
    }
    if (maxCategoryCount < 0 || maxCategoryCount > Job.MAX_FEATURES) {
      throw new IllegalArgumentException(
          "--max-categories is %d; use a number from 0 to %d"
              .formatted(maxCategoryCount, Job.MAX_FEATURES));
    }
    return JobInference.inferJob(file, csvOptions, this, errors);
  }
}
