package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Loss;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin for the choices in deriving a job from a CSV. */
public final class JobInferenceOptions {
  @Option(
      names = "--loss",
      paramLabel = "logistic|squared",
      description = "logistic for labels of 0 and 1 (default); squared for a quantity.")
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
          "A column that is a feature, although it looks like an identifier or a code. Repeatable.")
  List<String> includedNames = new ArrayList<>();

  @Option(
      names = "--label-column",
      paramLabel = "COLUMN",
      description = "The column to predict. Default: label.")
  private String labelColumn = InputColumns.DEFAULTS.label();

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
        && getColumns().equals(InputColumns.DEFAULTS);
  }

  InputColumns getColumns() {
    return new InputColumns(streamColumn, idColumn, labelColumn);
  }

  /** Returns the job for {@code file}, and prints progress and notes to {@code errors}. */
  public InferredJob inferJob(Path file, CsvOptions csvOptions, PrintWriter errors)
      throws IOException, InterruptedException {
    return JobInference.inferJob(file, csvOptions, this, errors);
  }
}
