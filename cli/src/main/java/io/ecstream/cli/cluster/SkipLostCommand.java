package io.ecstream.cli.cluster;

import io.ecstream.client.AdminClient;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "skip-lost",
    description =
        "Give up the events whose input no node has, so that the later ones are scored. Prints each range of their offsets as FIRST-LAST. This cannot be undone.")
final class SkipLostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Option(names = "--dry-run", description = "Print the ranges, and change nothing.")
  private boolean isDryRun;

  @Option(
      names = "--include-dependent",
      description = "Also give up the events that only a lost model could score.")
  private boolean includesDependentEvents;

  @Override
  public Integer call() throws InterruptedException {
    SkipLostEventsResponse response;
    try (AdminClient admin =
        new AdminClient(ClientConfigs.createAdmin(LocalCluster.open(directory).getConfig()))) {
      response =
          admin.skipLostEvents(
              SkipLostEventsRequest.newBuilder()
                  .setIsDryRun(isDryRun)
                  .setIncludesDependentEvents(includesDependentEvents)
                  .build());
    }
    response.getSkippedRangesList().stream()
        .map(SkippedOffsets::formatRange)
        .forEach(spec.commandLine().getOut()::println);
    printSummary(response, spec.commandLine().getErr());
    return 0;
  }

  private void printSummary(SkipLostEventsResponse response, PrintWriter errors) {
    long eventCount =
        response.getSkippedRangesList().stream()
            .mapToLong(range -> range.getEndOffset() - range.getFirstOffset())
            .sum();
    errors.printf("%s %d events.%n", isDryRun ? "Would skip" : "Skipped", eventCount);
    if (response.hasFirstChangedOffset()) {
      errors.printf(
          "From offset %d on, the model lacks the training of lost events. A subscriber that read past that offset before the loss is refused, as after a restore.%n",
          response.getFirstChangedOffset());
    }
    if (response.getMinReplayOffset() > 0) {
      errors.printf(
          "Lost events had already trained the model, so 'replay' must start from a model that was exported at offset %d or later.%n",
          response.getMinReplayOffset());
    } else if (eventCount > 0) {
      errors.println("Pass each range to 'replay' with --skipped-offsets.");
    }
  }
}
