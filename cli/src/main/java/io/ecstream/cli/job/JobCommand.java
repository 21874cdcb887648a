package io.ecstream.cli.job;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.client.AdminClient;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.JobFileResponse;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ecstream job}. */
@Command(
    name = "job",
    description = "Create a job file, and show or change a cluster's job.",
    synopsisSubcommandLabel = "COMMAND")
public final class JobCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      description = {
        "Print a job file with the features, offsets, scales and crosses of a CSV.",
        "Each numeric column becomes a standardized feature, and 0/1 columns stay unscaled."
            + " Text columns are hashed, and those with few values are crossed."
            + " The model starts as the best constant, and the optimizer is adaptive."
      })
  void printJob(
      @Parameters(
              paramLabel = "FILE",
              description = "A CSV, plain or compressed; - is standard input.")
          Path file,
      @Mixin JobInferenceOptions inferenceOptions,
      @Mixin CsvOptions csvOptions)
      throws IOException, InterruptedException {
    try (InputSource input = InputSource.open(file)) {
      StandardOutput.writeText(
          JobFile.format(
              inferenceOptions.inferJob(input, csvOptions, spec.commandLine().getErr()).job()));
    }
  }

  @Command(name = "show", description = "Print the cluster's current job as a job file.")
  void showJob(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--epoch",
              paramLabel = "N",
              description = "Print the job after N job updates instead.")
          @Nullable Long epoch)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      JobFileResponse job = epoch == null ? admin.fetchLatestJobFile() : admin.fetchJobFile(epoch);
      StandardOutput.writeText("# job epoch " + job.getJobEpoch() + "\n" + job.getJobFile());
    }
  }

  @Command(
      name = "update",
      description = {
        "Change the optimizer, the scaling or the features of a running cluster.",
        "Weights are matched by feature name, and running producers continue. Leave cluster.yaml unchanged.",
        "Prints the update's batch number, and the first offset that the new job scores."
      })
  void updateJob(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--replace-features",
              description =
                  "Accept an update that removes some features and adds others, or that discards the hashed weights.")
          boolean replacesFeatures,
      @Parameters(
              paramLabel = "JOB",
              description = "The whole new job, such as an edited output of 'job show'.")
          Path jobFile)
      throws IOException, InterruptedException {
    Job job = JobFile.read(jobFile);
    try (AdminClient admin = configOption.createAdminClient()) {
      JobFileResponse latest = admin.fetchLatestJobFile();
      JobDifference difference = new JobDifference(JobFile.parseText(latest.getJobFile()), job);
      difference.previous().validateSuccessor(job);
      if (!replacesFeatures
          && !difference.listRemovedFeatures().isEmpty()
          && !difference.listAddedFeatures().isEmpty()) {
        throw new IllegalArgumentException(
            "nothing was changed: %s removes %s, whose weights would be discarded, and adds %s; correct a mistyped name, or pass --replace-features"
                .formatted(
                    jobFile, difference.listRemovedFeatures(), difference.listAddedFeatures()));
      }
      if (!replacesFeatures && difference.resetsHashedWeights()) {
        throw new IllegalArgumentException(
            "nothing was changed: %s changes hash_bits, the columns with keep_latest or label_scale, which would discard all hashed weights; keep them, or pass --replace-features"
                .formatted(jobFile));
      }
      ChangeResponse response = admin.updateJob(JobFile.format(job), latest.getJobEpoch());
      StandardOutput.writeChange(response.getBatch(), response.getFirstOffset());
      for (String note : difference.listNotes(latest.getJobEpoch())) {
        spec.commandLine().getErr().println("note: " + note);
      }
    }
  }
}
