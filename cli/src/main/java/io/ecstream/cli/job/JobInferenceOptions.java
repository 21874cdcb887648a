package io.ecstream.cli.job;

import com.google.common.base.Splitter;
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
      description =
          "A column, of text or numbers, whose frequent values become categories. Repeatable.")
  List<String> categoricalNames = new ArrayList<>();

  @Option(
      names = "--hashed",
      paramLabel = "COLUMN",
      description = "A column to hash, even if it has numbers or is the stream. Repeatable.")
  private List<String> hashedNames = new ArrayList<>();

  @Option(
      names = "--cross",
      paramLabel = "A,B",
      description =
          "Two columns to hash and cross, instead of the pairs with few values. Repeatable.")
  private List<String> crossArguments = new ArrayList<>();

  @Option(
      names = "--max-categories",
      paramLabel = "N",
      description =
          "Give the text columns categories, at most N together, instead of hashing them. With only --categorical, the limit is "
              + CategorySelection.DEFAULT_MAX_CATEGORY_COUNT
              + ".")
  @Nullable Integer maxCategoryCount;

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
        && hashedNames.isEmpty()
        && crossArguments.isEmpty()
        && maxCategoryCount == null
        && listLabelValues().isEmpty()
        && getColumns().equals(InputColumns.DEFAULTS);
  }

  /** Returns the two column names of each --cross. */
  List<List<String>> listCrosses() {
    List<List<String>> crosses =
        crossArguments.stream().map(Splitter.on(',')::splitToList).toList();
    if (crosses.stream().anyMatch(names -> names.size() != 2)) {
      throw new IllegalArgumentException(
          "--cross is %s; give each two column names, such as origin,destination"
              .formatted(crossArguments));
    }
    return crosses;
  }

  /** Returns the columns of --hashed and --cross. */
  List<String> listHashedNames() {
    return Stream.concat(hashedNames.stream(), listCrosses().stream().flatMap(List::stream))
        .toList();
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
    if (maxCategoryCount != null && (maxCategoryCount < 0 || maxCategoryCount > Job.MAX_FEATURES)) {
      throw new IllegalArgumentException(
          "--max-categories is %d; use a number from 0 to %d"
              .formatted(maxCategoryCount, Job.MAX_FEATURES));
    }
    return JobInference.inferJob(file, csvOptions, this, errors);
  }
}
