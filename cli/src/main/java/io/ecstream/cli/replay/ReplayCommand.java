package io.ecstream.cli.replay;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.JobSelection;
import io.ecstream.cli.csv.ResultCsvReader;
import io.ecstream.client.Result;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
  // A reader's block is a request, and takes heap in the spool. It has at least this many events or
  // feature values, even if the job's micro-batches are smaller.
  private static final int MIN_BLOCK_EVENTS = 500;
  private static final int MIN_BLOCK_VALUES = 1 << 16;

  @Spec private CommandSpec spec;

  @Mixin private RunHistory history;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description = "The events. Repeat it for each file, in the order in which they were sent.")
  private List<Path> inputFiles;

  @Option(
      names = "--results",
      required = true,
      paramLabel = "FILE",
      description = "The results from offset 0 or that of --model, as written by consume.")
  private Path resultFile;

  @Option(
      names = "--input-epoch",
      paramLabel = "FILE=EPOCH[,EPOCH@COUNT]...",
      description =
          "The producer of this input started under job EPOCH, so it sent no column that a later job appended. EPOCH@COUNT states a restart under a later job after COUNT rows, as produce prints it. Repeatable.")
  private Map<Path, String> inputEpochs = new HashMap<>();

  @Option(
      names = "--earlier-job",
      paramLabel = "EPOCH=FILE",
      description = "A job from before --model that --input-epoch names. Repeatable.")
  private Map<Long, Path> earlierJobFiles = new HashMap<>();

  @Option(
      names = "--results-of-0.2.0",
      description = "Release 0.2.0 wrote the results, with the id 007 as 7 and unescaped streams.")
  private boolean hasResultsOfRelease020;

  @Option(
      names = "--earlier-release-events",
      paramLabel = "FILE=COUNT",
      description =
          "An earlier release, which skipped rows of empty values, sent the first COUNT events of this input. Repeatable.")
  private Map<Path, Long> earlierReleaseEventCounts = new HashMap<>();

  @Option(
      names = "--skip-committed",
      paramLabel = "FILE",
      description =
          "Omit the rows of this input whose stream and event_id an earlier --input has, as 'produce --skip-committed' did. Repeatable.")
  private List<Path> skippingFiles = new ArrayList<>();

  @Option(
      names = "--skipped-offsets",
      paramLabel = "FIRST-LAST",
      description = "Offsets that 'cluster skip-lost' gave up, as it printed them. Repeatable.")
  private List<String> skippedOffsetArguments = new ArrayList<>();

  @Option(
      names = "--partial",
      description = "Check only the bits of the results, not that every event has one.")
  private boolean isPartial;

  @Mixin private CsvOptions csvOptions;

  private boolean hasEmptyRows;

  /** The first invalid row of an input, after which {@code produce} sent none of its rows. */
  private @Nullable CsvException invalidRow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!inputFiles.containsAll(inputEpochs.keySet())
        || !inputFiles.containsAll(earlierReleaseEventCounts.keySet())
        || !inputFiles.containsAll(skippingFiles)) {
      throw new IllegalArgumentException(
          "each FILE of --input-epoch, --skip-committed or --earlier-release-events must be spelled as in its --input");
    }
    // The results show which rows were sent, so the rules for sending do not apply.
    csvOptions.allowLabelsWithoutFeatures();
    SkippedRanges skippedOffsets = new SkippedRanges(skippedOffsetArguments);
    ReplayedRun run = new ReplayedRun(history);
    NavigableMap<Long, JobDescription> jobsByEpoch = describeJobs(run);
    try (InputRows rows = new InputRows(hasResultsOfRelease020);
        ResultCsvReader results = new ResultCsvReader(resultFile)) {
      for (Path file : inputFiles) {
        readInput(file, listSegmentJobs(file, run, jobsByEpoch), rows);
      }
      checkResults(
          run, results, new ResultMatcher(rows, run, skippedOffsets, isPartial), skippedOffsets);
    } catch (IllegalArgumentException e) {
      if (e instanceof CsvException || (invalidRow == null && !hasEmptyRows)) {
        throw e;
      }
      throw new IllegalArgumentException(
          e.getMessage()
              + (invalidRow != null
                  ? ". An input was read only up to an invalid row: " + invalidRow.getMessage()
                  : ". An input has rows of empty values; if an earlier release sent its first COUNT events, pass --earlier-release-events FILE=COUNT"),
          e);
    }
    return 0;
  }

  /** Adds the events of {@code file} to {@code rows}, each as its run of the producer parsed it. */
  private void readInput(
      Path file, NavigableMap<Long, List<JobDescription>> jobsByStartIndex, InputRows rows)
      throws IOException, InterruptedException {
    long startRow = rows.spool.getRowCount();
    try (InputSource source = InputSource.open(file)) {
      for (Map.Entry<Long, List<JobDescription>> entry : jobsByStartIndex.entrySet()) {
        long endIndex =
            Objects.requireNonNullElse(jobsByStartIndex.higherKey(entry.getKey()), Long.MAX_VALUE);
        try (EventCsvReader reader = openInput(file, source, entry.getValue())) {
          reader.setCommittedPrefix(
              CommittedPrefix.coverAllEvents(earlierReleaseEventCounts.getOrDefault(file, 0L)));
          EventSpool.Segment segment =
              new EventSpool.Segment(
                  reader.getInputName(),
                  startRow,
                  reader.getLayout().eventId() >= 0,
                  skippingFiles.contains(file),
                  JobDescriptions.listFeatures(reader.getJob()));
          readSegment(reader, segment, entry.getKey(), endIndex, rows);
          hasEmptyRows |= reader.hasEmptyRows();
        }
      }
    }
  }

  private void readSegment(
      EventCsvReader reader,
      EventSpool.Segment segment,
      long startIndex,
      long endIndex,
      InputRows rows)
      throws IOException, InterruptedException {
    try {
      for (long index = 0; index < endIndex; ) {
        EventColumns events = reader.readEvents();
        if (events == null) {
          return;
        }
        int eventCount = Columns.countEvents(events);
        int startRow = Math.clamp(startIndex - index, 0, eventCount);
        int endRow = Math.clamp(endIndex - index, 0, eventCount);
        if (startRow < endRow) {
          rows.addEvents(segment, Columns.sliceEvents(events, startRow, endRow - startRow));
        }
        index += eventCount;
      }
    } catch (CsvException e) {
      if (!isPartial) {
        throw e;
      }
      invalidRow = Objects.requireNonNullElse(invalidRow, e);
    }
  }

  /** Returns the jobs that each run of the producer knew, by the index of its first event. */
  private NavigableMap<Long, List<JobDescription>> listSegmentJobs(
      Path file, ReplayedRun run, NavigableMap<Long, JobDescription> jobsByEpoch) {
    String epochs = inputEpochs.get(file);
    if (epochs == null) {
      long firstEpoch = run.getJobsByEpoch().firstKey();
      return new TreeMap<>(Map.of(0L, List.copyOf(jobsByEpoch.tailMap(firstEpoch).values())));
    }
    NavigableMap<Long, List<JobDescription>> jobsByStartIndex = new TreeMap<>();
    InputEpochs.parseEpochs(epochs)
        .forEach(
            (startIndex, epoch) -> {
              if (epoch > run.getJobsByEpoch().lastKey()) {
                throw new IllegalArgumentException(
                    "--input-epoch %d is after the epoch of --job and of each --job-update and --promotion; correct it"
                        .formatted(epoch));
              }
              // A model file omits a job with the names of the one before it, and all if none
              // differ.
              long knownEpoch = Math.max(epoch, jobsByEpoch.firstKey());
              jobsByStartIndex.put(
                  startIndex, List.copyOf(jobsByEpoch.headMap(knownEpoch, true).values()));
            });
    if (jobsByStartIndex.size() > 1 && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "%s is not a regular file, and --input-epoch %s reads it once per epoch"
              .formatted(file, epochs));
    }
    return jobsByStartIndex;
  }

  private NavigableMap<Long, JobDescription> describeJobs(ReplayedRun run) {
    Map<Long, Job> jobs = new HashMap<>(run.getEarlierJobsByEpoch());
    earlierJobFiles.forEach((epoch, file) -> jobs.put(epoch, JobFile.read(file)));
    jobs.putAll(run.getJobsByEpoch());
    NavigableMap<Long, JobDescription> descriptions = new TreeMap<>();
    jobs.forEach(
        (epoch, job) -> {
          JobDescription.Builder description = JobDescriptions.describeJob(job).toBuilder();
          int blockEvents = Math.min(MIN_BLOCK_EVENTS, MIN_BLOCK_VALUES / job.getFeatureCount());
          description.setMaxRequestEvents(Math.max(blockEvents, description.getMaxRequestEvents()));
          descriptions.put(epoch, description.setJobEpoch(epoch).build());
        });
    return descriptions;
  }

  private EventCsvReader openInput(Path file, InputSource source, List<JobDescription> jobs)
      throws IOException {
    return EventCsvReader.open(
        source,
        csvOptions,
        header -> {
          List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
          JobDescription parsedJob =
              inputEpochs.containsKey(file)
                  ? matches.getLast()
                  : InputFeatures.mergeFeatures(history.modelFile == null ? matches : jobs);
          // With --model, the input may belong to an earlier job than any that is given.
          return new JobSelection(
              history.modelFile == null
                  ? parsedJob
                  : InputFeatures.retainColumns(header, parsedJob),
              matches.getLast());
        });
  }

  private void checkResults(
      ReplayedRun run, ResultCsvReader results, ResultMatcher matcher, SkippedRanges skippedOffsets)
      throws IOException, InterruptedException {
    try (ProgressReporter progress =
        new ProgressReporter(spec.commandLine().getErr(), "results checked")) {
      ReplayChecker checker = new ReplayChecker(run, matcher, results.hasServedPredictions());
      for (Result result = results.readResult(); result != null; result = results.readResult()) {
        checker.advanceToResult(result);
        EventSpool.Event event = matcher.takeEvent(result);
        if (event != null) {
          checker.addResult(result, event);
          progress.addCount(1);
        }
      }
      checker.checkBatch();
      if (history.modelFile != null && progress.getCount() == 0) {
        throw new IllegalArgumentException(
            "%s has no result from offset %d, where --model starts; pass an earlier version"
                .formatted(resultFile, run.getFirstOffset()));
      }
      String scope = " Only their bits were checked, not whether every event has a result.";
      if (!isPartial) {
        matcher.requireAllResults();
        long skippedCount = skippedOffsets.countOffsets();
        scope =
            skippedCount == 0
                ? ""
                : String.format(
                    Locale.ROOT, " %,d events have no result, as skipped.", skippedCount);
      }
      StandardOutput.writeText(
          String.format(
              Locale.ROOT,
              "%,d results in %,d micro-batches agree bit for bit.%s%n",
              progress.getCount(),
              checker.getBatchCount(),
              scope));
    }
  }
}
