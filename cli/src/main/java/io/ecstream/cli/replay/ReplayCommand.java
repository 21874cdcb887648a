package io.ecstream.cli.replay;

import com.google.common.io.Closer;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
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
import java.util.Set;
import java.util.TreeMap;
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
      paramLabel = "FILE=EPOCH[,EPOCH@COUNT]...",
      description =
          "The producer of this input started under job EPOCH, so it sent no column that a later job appended. Restarts with later features are found from the results. EPOCH@COUNT states a restart after COUNT committed events, and disables that search. Repeatable.")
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

  @Option(names = "--partial", description = "Accept input events that have no result yet.")
  private boolean isPartial;

  @Mixin private CsvOptions csvOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!inputFiles.containsAll(inputEpochs.keySet())
        || !inputFiles.containsAll(earlierReleaseEventCounts.keySet())) {
      throw new IllegalArgumentException(
          "each FILE of --input-epoch or --earlier-release-events must be spelled as in its --input");
    }
    // The results show which rows were sent, so the rules for sending do not apply.
    csvOptions.allowLabelsWithoutFeatures();
    ReplayedRun run = new ReplayedRun(history);
    NavigableMap<Long, JobDescription> jobsByEpoch = describeJobs(run);
    List<EventCsvReader> readers = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      List<EventFinder.Input> inputs = new ArrayList<>();
      for (Path file : inputFiles) {
        InputSource source = closer.register(InputSource.open(file));
        NavigableMap<Long, List<JobDescription>> jobsByStartIndex =
            listSegmentJobs(file, run, jobsByEpoch);
        CommittedPrefix prefix =
            CommittedPrefix.coverAllEvents(earlierReleaseEventCounts.getOrDefault(file, 0L));
        List<EventFinder.Segment> segments = new ArrayList<>();
        for (Map.Entry<Long, List<JobDescription>> entry : jobsByStartIndex.entrySet()) {
          List<JobDescription> startJobs = entry.getValue();
          List<JobDescription> laterJobs =
              inputEpochs.containsKey(file) && jobsByStartIndex.size() == 1
                  ? List.copyOf(
                      jobsByEpoch.tailMap(startJobs.getLast().getJobEpoch(), false).values())
                  : List.of();
          EventCsvReader reader = closer.register(openInput(file, source, startJobs, laterJobs));
          readers.add(reader);
          reader.setCommittedPrefix(prefix);
          long endIndex =
              Objects.requireNonNullElse(
                  jobsByStartIndex.higherKey(entry.getKey()), Long.MAX_VALUE);
          List<JobDescription> sentJobs =
              inputEpochs.containsKey(file)
                  ? listSentJobs(reader.getHeader(), startJobs, laterJobs)
                  : List.of(reader.getJob());
          segments.add(
              new EventFinder.Segment(
                  reader, entry.getKey(), endIndex, new ProducerJobs(reader.getJob(), sentJobs)));
        }
        inputs.add(new EventFinder.Input(segments));
      }
      checkResults(run, new EventFinder(inputs, run.getFirstOffset(), hasResultsOfRelease020));
    } catch (IllegalArgumentException e) {
      if (e instanceof CsvException || readers.stream().noneMatch(EventCsvReader::hasEmptyRows)) {
        throw e;
      }
      throw new IllegalArgumentException(
          e.getMessage()
              + ". An input has rows of empty values; if an earlier release sent its first COUNT events, pass --earlier-release-events FILE=COUNT",
          e);
    }
    return 0;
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
                    "--input-epoch %d is after the epoch of --job and of each --job-update; correct it"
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
        (epoch, job) ->
            descriptions.put(
                epoch, JobDescriptions.describeJob(job).toBuilder().setJobEpoch(epoch).build()));
    return descriptions;
  }

  /** Returns the job that a producer sent first, and each later one that changes its features. */
  private static List<JobDescription> listSentJobs(
      CsvHeader header, List<JobDescription> startJobs, List<JobDescription> laterJobs) {
    List<JobDescription> sentJobs = new ArrayList<>();
    sentJobs.add(InputFeatures.findMatchingJobs(header, startJobs).getLast());
    for (JobDescription job : laterJobs) {
      if (InputFeatures.hasFeatureColumns(header, job)
          && !InputFeatures.listNames(job).equals(InputFeatures.listNames(sentJobs.getLast()))) {
        // The producer may never have used this job, so its scaling must not invalidate a row.
        JobDescription.Builder unscaledJob = job.toBuilder();
        unscaledJob.getFeaturesBuilderList().forEach(feature -> feature.setOffset(0).setScale(1));
        sentJobs.add(unscaledJob.build());
      }
    }
    return sentJobs;
  }

  /** Returns the first of {@code jobs}, without the features that any other lacks. */
  private static JobDescription intersectFeatures(List<JobDescription> jobs) {
    List<JobDescription.Feature> features = new ArrayList<>(jobs.getFirst().getFeaturesList());
    for (JobDescription job : jobs) {
      Set<String> names = Set.copyOf(InputFeatures.listNames(job));
      features.removeIf(feature -> !names.contains(feature.getName()));
    }
    return jobs.getFirst().toBuilder().clearFeatures().addAllFeatures(features).build();
  }

  private EventCsvReader openInput(
      Path file, InputSource source, List<JobDescription> jobs, List<JobDescription> laterJobs)
      throws IOException {
    return EventCsvReader.open(
        source,
        csvOptions,
        header -> {
          List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
          List<JobDescription> sentJobs = listSentJobs(header, jobs, laterJobs);
          JobDescription parsedJob =
              inputEpochs.containsKey(file)
                  ? InputFeatures.mergeFeatures(sentJobs.reversed())
                  : InputFeatures.mergeFeatures(history.modelFile == null ? matches : jobs);
          // With --model, the input may belong to an earlier job than any that is given.
          return new JobSelection(
              history.modelFile == null
                  ? parsedJob
                  : InputFeatures.retainColumns(header, parsedJob),
              intersectFeatures(sentJobs));
        });
  }

  private void checkResults(ReplayedRun run, EventFinder finder)
      throws IOException, InterruptedException {
    try (ResultCsvReader results = new ResultCsvReader(resultFile);
        EarlierResults earlierResults = new EarlierResults(run.getFirstOffset());
        ProgressReporter progress =
            new ProgressReporter(spec.commandLine().getErr(), "results checked")) {
      ReplayChecker checker = new ReplayChecker(run, finder, results.hasServedPredictions());
      for (Result result = results.readResult(); result != null; result = results.readResult()) {
        EventFinder.Key key = finder.createKey(result.stream(), result.formatId(), result.label());
        if (result.offset() >= run.getFirstOffset() || progress.getCount() > 0) {
          checker.addResult(result, key);
          earlierResults.markReplayedKey(key);
          progress.addCount(1);
        } else if (!isPartial) {
          earlierResults.addResult(result.offset(), key);
        }
      }
      checker.checkBatch();
      if (history.modelFile != null && progress.getCount() == 0) {
        throw new IllegalArgumentException(
            "%s has no result from offset %d, where --model starts; pass an earlier version"
                .formatted(resultFile, run.getFirstOffset()));
      }
      EventFinder.Key remainingEvent = isPartial ? null : finder.findRemainingEvent(earlierResults);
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
