package io.ecstream.bench.load;

import io.ecstream.core.model.Job;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.workload.Dataset;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The offered load of a benchmark.
 *
 * @param warmUp an unmeasured but checked period before {@code duration}
 * @param producerSkew the exponent of Zipf's law for the producers' rates; 0 for equal ones
 * @param requestEvents the most events in one request
 * @param sendInterval the time between requests that are not full
 * @param requiresUniqueIds whether to pack every request, as a real producer does; see {@link
 *     #getIdPeriod}
 * @param sendsBursts whether all events of a request are due at once, so that every request is full
 * @param connectionCount the most connections to each source; null for the client's default
 */
public record LoadSpec(
    Dataset data,
    ReferenceKind reference,
    double eventsPerSecond,
    double warmUpEventsPerSecond,
    Duration warmUp,
    Duration duration,
    double labelShare,
    long seed,
    int producerCount,
    double producerSkew,
    int requestEvents,
    Duration sendInterval,
    boolean requiresUniqueIds,
    boolean sendsBursts,
    @Nullable Integer connectionCount) {
  public static final Duration DEFAULT_SEND_INTERVAL = Duration.ofMillis(1);

  /** At this rate a producer fills a request of 500 events within the default send interval. */
  private static final double FULL_REQUEST_RATE = 600_000;

  /** More producers would only add threads and send windows to an overload. */
  private static final int MAX_PRODUCERS_PER_SOURCE = 8;

  /** Smaller requests would take too much memory per event to retain. */
  private static final int MIN_REUSED_REQUEST_EVENTS = 100;

  /** All producers together retain the packed requests of at most this many pools. */
  private static final int MAX_RETAINED_POOL_COUNT = 4;

  public LoadSpec {
    requireArgument(
        eventsPerSecond > 0 && eventsPerSecond <= 1e9,
        "--rate",
        eventsPerSecond,
        "above 0, and at most 1e9");
    requireArgument(
        warmUpEventsPerSecond > 0 && warmUpEventsPerSecond <= 1e9,
        "--warm-up-rate",
        warmUpEventsPerSecond,
        "above 0, and at most 1e9");
    requireArgument(!warmUp.isNegative(), "--warm-up", warmUp.toMillis() / 1e3, "0 or more");
    requireArgument(
        duration.isPositive(), "--duration", duration.toMillis() / 1e3, "0.001 or more");
    requireArgument(labelShare >= 0 && labelShare <= 1, "--label-share", labelShare, "0 to 1");
    requireArgument(producerCount > 0, "--producers", producerCount, "1 or more");
    requireArgument(
        producerSkew >= 0 && producerSkew <= 2, "--producer-skew", producerSkew, "0 to 2");
    requireArgument(requestEvents > 0, "--request-events", requestEvents, "1 or more");
    if (connectionCount != null) {
      requireArgument(connectionCount > 0, "--connections", connectionCount, "1 or more");
    }
  }

  /** Returns the most producers, equally many per source, that still send full requests. */
  public static int chooseProducerCount(double eventsPerSecond, int sourceCount) {
    return sourceCount
        * Math.clamp(
            (long) (eventsPerSecond / sourceCount / FULL_REQUEST_RATE),
            1,
            MAX_PRODUCERS_PER_SOURCE);
  }

  /**
   * Returns the number of events after which a producer repeats its requests, event ids included,
   * so that it packs each only once. Packing would otherwise take half of the load's CPU time
   * (journal/load-generator.md). Only a rate that fills every request has a finite period.
   */
  public long getIdPeriod(int poolRowCount) {
    double intervalEvents =
        createSchedule().getEventsPerNano(producerCount - 1) * (double) sendInterval.toNanos();
    if (requiresUniqueIds
        || requestEvents < MIN_REUSED_REQUEST_EVENTS
        || intervalEvents < requestEvents) {
      return EventIds.UNIQUE_ID_PERIOD;
    }
    long eventCount =
        Math.min(poolRowCount, MAX_RETAINED_POOL_COUNT * poolRowCount / producerCount);
    return Math.max(2, eventCount / requestEvents) * requestEvents;
  }

  /** Returns the indexes of the producers of one of {@code generatorCount} generators. */
  public List<Integer> selectProducers(int generatorIndex, int generatorCount) {
    return IntStream.range(0, producerCount)
        .filter(producer -> producer % generatorCount == generatorIndex)
        .boxed()
        .toList();
  }

  public Workload createWorkload(Job job) {
    return new Workload(job, data, seed, labelShare);
  }

  public SendSchedule createSchedule() {
    return new SendSchedule(
        eventsPerSecond,
        warmUpEventsPerSecond,
        producerCount,
        producerSkew,
        sendsBursts ? requestEvents : 1,
        warmUp,
        duration);
  }

  private static void requireArgument(boolean isValid, String name, Number value, String expected) {
    if (!isValid) {
      throw new IllegalArgumentException(name + " is " + value + "; expected " + expected);
    }
  }
}
