package io.ecstream.cli.bench;

import io.ecstream.bench.load.LoadSpec;
import io.ecstream.cli.NumberConverters;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Job;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.workload.Dataset;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the offered load. */
final class LoadOptions {
  /** 31 years, so that the nanoseconds of a run's warm-up, duration and fault times fit a long. */
  private static final double MAX_SECONDS = 1e9;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second. Default: 100000.")
  double eventsPerSecond = 100_000;

  @Option(names = "--duration", paramLabel = "S", description = "Measured seconds. Default: 30.")
  double durationSeconds = 30;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description =
          "Seconds before that, checked but not measured. The rate rises during the first half."
              + " Default: 10, plus 1 per 100,000 events/s of the warm-up, because the JVMs compile meanwhile.")
  @Nullable Double warmUpSeconds;

  @Option(
      names = "--warm-up-rate",
      paramLabel = "N",
      description =
          "Events a second at the end of the warm-up. Name a sustainable rate if --rate is an"
              + " overload. Default: --rate.")
  private @Nullable Double warmUpEventsPerSecond;

  @Option(
      names = "--label-share",
      paramLabel = "F",
      description = "The share of events with a label. Default: 0.02.")
  double labelShare = 0.02;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the events and the processors that fail. Default: random.")
  long seed = createSeed();

  @Option(
      names = "--producers",
      converter = NumberConverters.ProducerCount.class,
      paramLabel = "N",
      description =
          "Producers, spread evenly over the sources. Default: one per source and 600,000"
              + " events/s, at most 8 per source.")
  private @Nullable Integer producerCount;

  @Option(
      names = "--producer-skew",
      paramLabel = "X",
      description = "The rate of the n-th producer is proportional to 1/n^X. Default: 0.")
  double producerSkew;

  @Option(
      names = "--request-events",
      paramLabel = "N",
      description =
          "The most events in a request; 1 sends single events. Default: the most that the job allows.")
  private @Nullable Integer requestEvents;

  @Option(
      names = "--bursts",
      description =
          "Make the events of each request due at once, so that every request is full, as from a"
              + " scanner. By default, events are due one by one, and a request leaves within 1 ms.")
  boolean sendsBursts;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "The most connections from a generator to each source, which its producers share."
              + " Default: the number of cores, and at least 8.")
  private @Nullable Integer connectionCount;

  @Option(
      names = "--unique-ids",
      description =
          "Pack every request, as a real producer does. By default, a producer whose requests are"
              + " full repeats them, event ids included, to save CPU time.")
  boolean requiresUniqueIds;

  @Option(
      names = "--reference",
      paramLabel = "formula|exact",
      description =
          "Compare predictions with an independent float64 computation, within 1e-9, or bit for"
              + " bit with the uncoded learner. Default: formula, or exact for a job with another"
              + " loss or optimizer than the default.")
  private @Nullable ReferenceKind reference;

  static long createSeed() {
    return ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  }

  static Duration toDuration(double seconds) {
    return Duration.ofMillis(Math.round(Math.clamp(seconds, -MAX_SECONDS, MAX_SECONDS) * 1000));
  }

  LoadSpec createSpec(Dataset data, Job job, int sourceCount, int generatorCount) {
    int maxEvents = JobDescriptions.describeJob(job).getMaxRequestEvents();
    if (requestEvents != null && requestEvents > maxEvents) {
      throw new IllegalArgumentException(
          "--request-events is %d, but a request for this job has at most %d events"
              .formatted(requestEvents, maxEvents));
    }
    if (producerCount != null && producerCount < generatorCount) {
      throw new IllegalArgumentException(
          "--producers is %d; expected at least %d, one per generator"
              .formatted(producerCount, generatorCount));
    }
    double warmUpRate = Objects.requireNonNullElse(warmUpEventsPerSecond, eventsPerSecond);
    return new LoadSpec(
        data,
        Objects.requireNonNullElse(reference, ReferenceKind.selectDefault(job)),
        eventsPerSecond,
        warmUpRate,
        toDuration(Objects.requireNonNullElse(warmUpSeconds, 10 + warmUpRate / 100_000.0)),
        toDuration(durationSeconds),
        labelShare,
        seed,
        Objects.requireNonNullElse(
            producerCount,
            Math.max(
                LoadSpec.chooseProducerCount(eventsPerSecond, sourceCount),
                Math.ceilDiv(generatorCount, sourceCount) * sourceCount)),
        producerSkew,
        Objects.requireNonNullElse(requestEvents, maxEvents),
        LoadSpec.DEFAULT_SEND_INTERVAL,
        requiresUniqueIds,
        sendsBursts,
        connectionCount);
  }
}
