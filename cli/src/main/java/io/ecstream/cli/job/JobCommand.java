package io.ecstream.cli.job;

import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ecstream job}. */
@Command(name = "job", description = "Create a job file.", synopsisSubcommandLabel = "COMMAND")
public final class JobCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      description = {
        "Print a job file with the features, offsets and scales of a CSV.",
        "Each numeric column becomes a feature, with its mean as the offset and its standard"
            + " deviation as the scale. The optimizer is AdaGrad."
      })
  void printJob(
      @Parameters(paramLabel = "FILE", description = "A CSV, plain or gzip; - is standard input.")
          Path file,
      @Mixin JobInferenceOptions inferenceOptions,
      @Mixin CsvOptions csvOptions)
      throws IOException, InterruptedException {
    StandardOutput.writeText(
        JobFile.format(
            inferenceOptions.inferJob(file, csvOptions, spec.commandLine().getErr()).job()));
  }
}
