package io.ecstream.cli.replay;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.ResultCsvReader;
import io.ecstream.cli.model.ModelFile;
import io.ecstream.client.Result;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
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

  @Option(names = "--job", required = true, paramLabel = "FILE", description = "The job file.")
  private Path jobFile;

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
      description = "The results from offset 0, as written by consume.")
  private Path resultFile;

  @Option(
      names = "--import",
      paramLabel = "BATCH=FILE",
      description = "A model import of the run, with the batch number that it printed. Repeatable.")
  private Map<Long, Path> importFiles = new HashMap<>();

  @Option(names = "--partial", description = "Accept input events that have no result yet.")
  private boolean isPartial;

  @Mixin private CsvOptions csvOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Job job = JobFile.read(jobFile);
    Map<Long, double[]> imports = new HashMap<>();
    for (Map.Entry<Long, Path> entry : importFiles.entrySet()) {
      imports.put(entry.getKey(), ModelFile.readCoefficients(entry.getValue(), job));
    }
    List<EventCsvReader> readers = new ArrayList<>();
    try {
      for (Path file : inputFiles) {
        readers.add(EventCsvReader.open(file, csvOptions, JobDescriptions.describeJob(job)));
      }
      EventFinder finder = new EventFinder(readers);
      checkResults(new ReplayChecker(job, finder, imports), finder);
    } finally {
      for (EventCsvReader reader : readers) {
        reader.close();
      }
    }
    return 0;
  }

  private void checkResults(ReplayChecker checker, EventFinder finder)
      throws IOException, InterruptedException {
    try (ResultCsvReader results = new ResultCsvReader(resultFile);
        ProgressReporter progress =
            new ProgressReporter(spec.commandLine().getErr(), "results checked")) {
      for (Result result = results.readResult(); result != null; result = results.readResult()) {
        checker.addResult(result);
        progress.addCount(1);
      }
      checker.checkBatch();
      EventFinder.Key remainingEvent = isPartial ? null : finder.findRemainingEvent();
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
