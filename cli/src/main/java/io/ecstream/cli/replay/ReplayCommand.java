package io.ecstream.cli.replay;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.cli.csv.ResultCsvReader;
import io.ecstream.client.Result;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = {
      "Verify results by recomputing them uncoded in one process.",
      "Uses the micro-batch boundaries of the results, and exits 0 only if every bit agrees."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private RunHistory history;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description = "The events. Repeat it for each file that was sent to the cluster.")
  private List<Path> inputFiles;

  @Option(
      names = "--results",
      required = true,
      paramLabel = "FILE",
      description = "The results from offset 0 or that of --model, as written by consume.")
  private Path resultFile;

  @Option(
      names = "--input-epoch",
      paramLabel = "FILE=EPOCH",
      description =
          "The producer of this input started under job EPOCH, so it sent no column that a later job appended. Repeatable.")
  private Map<Path, Long> inputEpochs = new HashMap<>();

  @Option(names = "--partial", description = "Accept input events that have no result yet.")
  private boolean isPartial;

  @Mixin private CsvOptions csvOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!inputFiles.containsAll(inputEpochs.keySet())) {
      throw new IllegalArgumentException(
          "each FILE of --input-epoch must be spelled as in its --input");
    }
    // The results show that the cluster accepted these events.
    csvOptions.allowLabelsWithoutFeatures();
    ReplayedRun run = new ReplayedRun(history);
    List<EventCsvReader> readers = new ArrayList<>();
    try {
      for (Path file : inputFiles) {
        readers.add(openInput(file, run));
      }
      EventFinder finder = new EventFinder(readers);
      checkResults(run, finder);
    } finally {
      for (EventCsvReader reader : readers) {
        reader.close();
      }
    }
    return 0;
  }

  private EventCsvReader openInput(Path file, ReplayedRun run) throws IOException {
    Long epoch = inputEpochs.get(file);
    Map<Long, Job> candidates =
        epoch == null
            ? run.getJobsByEpoch()
            : run.getJobsByEpoch().subMap(epoch, true, epoch, true);
    List<JobDescription> jobs =
        candidates.values().stream().map(JobDescriptions::describeJob).toList();
    if (jobs.isEmpty()) {
      throw new IllegalArgumentException(
          "--input-epoch of %s is not the epoch of --job or a --job-update; correct it, or remove the columns that were not sent"
              .formatted(file));
    }
    // With --model, the input may belong to an earlier job than any that is given.
    return EventCsvReader.open(
        file,
        csvOptions,
        header ->
            history.modelFile == null
                ? InputFeatures.mergeFeatures(InputFeatures.findMatchingJobs(header, jobs))
                : InputFeatures.retainColumns(header, InputFeatures.mergeFeatures(jobs)));
  }

  private void checkResults(ReplayedRun run, EventFinder finder)
      throws IOException, InterruptedException {
    ReplayChecker checker = new ReplayChecker(run, finder);
    try (ResultCsvReader results = new ResultCsvReader(resultFile);
        ProgressReporter progress =
            new ProgressReporter(spec.commandLine().getErr(), "results checked")) {
      for (Result result = results.readResult(); result != null; result = results.readResult()) {
        if (result.offset() >= run.getFirstOffset() || progress.getCount() > 0) {
          checker.addResult(result);
          progress.addCount(1);
        }
      }
      checker.checkBatch();
      if (history.modelFile != null && progress.getCount() == 0) {
        throw new IllegalArgumentException(
            "%s has no result from offset %d, where --model starts; pass an earlier version"
                .formatted(resultFile, run.getFirstOffset()));
      }
      EventFinder.Key remainingEvent =
          isPartial || history.modelFile != null ? null : finder.findRemainingEvent();
      if (remainingEvent != null) {
        throw new IllegalArgumentException(
            "an input event has no result (%s); consume the rest, or pass --partial"
                .formatted(remainingEvent));
      }
      StandardOutput.writeText(
          String.format(
              Locale.ROOT,
              "%,d results in %,d micro-batches agree bit for bit.%n",
              progress.getCount(),
              checker.getBatchCount()));
    }
  }
}
