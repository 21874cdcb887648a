package io.ecstream.cli.cluster;

import io.ecstream.cli.DurationConverter;
import io.ecstream.launcher.backup.ClusterBackup;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.protocol.v1.BackupState;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = {
      "Back up a running cluster to one file, with every event that it has acknowledged so far.",
      "The file has cluster.yaml, the job, the model and its history, the unconsumed results, the subscriptions and the producer ids, but no certificate or key."
    })
final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Parameters(
      index = "1",
      paramLabel = "OUTPUT",
      description =
          "A new file, or an earlier backup of this cluster, which is replaced once this one is complete.")
  private Path file;

  @Option(
      names = "--scoring-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to wait until the acknowledged events are scored. Default: 10m.")
  private Duration scoringTimeout = Duration.ofMinutes(10);

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter errors = spec.commandLine().getErr();
    errors.println(
        "Waiting until the acknowledged events are scored, and copying the unconsumed results.");
    BackupManifest manifest = ClusterBackup.writeBackup(directory, file, scoringTimeout);
    errors.printf("Wrote %d bytes to %s: %s.%n", Files.size(file), file, describeBackup(manifest));
    return 0;
  }

  static String describeBackup(BackupManifest manifest) {
    BackupState state = manifest.getState();
    return "the cluster of %s at offset %d, with model version %d and %d unconsumed results"
        .formatted(
            Instant.ofEpochMilli(manifest.getTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
            state.getEndOffset(),
            state.getModelVersion(),
            state.getEndOffset() - state.getFirstOffset());
  }
}
