package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvOptions;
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
  private Loss loss = Loss.LOGISTIC;

  @Option(
      names = "--exclude",
      paramLabel = "COLUMN",
      description = "A column that is not a feature. Repeatable.")
  private List<String> excludedNames = new ArrayList<>();

  public boolean isDefault() {
    return loss == Loss.LOGISTIC && excludedNames.isEmpty();
  }

  /** Returns the job for {@code file}, and prints progress and notes to {@code errors}. */
  public InferredJob inferJob(Path file, CsvOptions csvOptions, PrintWriter errors)
      throws IOException, InterruptedException {
    return JobInference.inferJob(file, csvOptions, loss, excludedNames, errors);
  }
}
