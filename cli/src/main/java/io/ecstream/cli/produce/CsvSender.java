package io.ecstream.cli.produce;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.job.ScalingCheck;
import io.ecstream.cli.produce.InputPosition.PrefixMatch;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.JobDescriptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Sends the events of a CSV that its producer id has not yet committed. */
public final class CsvSender {
  private final ClientConfig clientConfig;
  private final JobDescription job;
  private final CsvOptions csvOptions;
  private final double eventsPerSecond;
  private final PrintWriter errors;

  /** An infinite {@code eventsPerSecond} imposes no limit. */
  public CsvSender(
      ClusterConfig config, CsvOptions csvOptions, double eventsPerSecond, PrintWriter errors) {
    this.clientConfig = ClientConfigs.create(config);
    this.job = JobDescriptions.describeJob(config.job());
    this.csvOptions = csvOptions;
    this.eventsPerSecond = eventsPerSecond;
    this.errors = errors;
  }

  /**
   * Returns the number of events in {@code file}, once all are committed.
   *
   * @param producerId null to derive it from the first event. Different files with the same first
   *     event then get the suffixes -2, -3 and so on, in the order of their first run.
   */
  public long sendFile(Path file, @Nullable String producerId)
      throws IOException, InterruptedException {
    for (int ordinal = 1; ; ordinal++) {
      try (EventCsvReader reader = EventCsvReader.open(file, csvOptions, job)) {
        EventColumns firstEvents = reader.readEvents();
        if (firstEvents == null) {
          errors.println(reader.getInputName() + " has no events.");
          return 0;
        }
        InputPosition position = new InputPosition(reader, firstEvents);
        String suffix = ordinal == 1 ? "" : "-" + ordinal;
        String id = producerId != null ? producerId : position.getDefaultProducerId() + suffix;
        try (Producer producer = Producer.open(clientConfig, id)) {
          PrefixMatch match = skipCommittedEvents(producer, id, position);
          if (match == PrefixMatch.EQUAL) {
            sendEvents(producer, position);
            return position.getEventCount();
          }
          if (match == PrefixMatch.SHORTER || producerId != null || !reader.isRegularFile()) {
            throw new IllegalArgumentException(
                "%s does not start with the %d events that producer '%s' has committed, so nothing was sent; to send all of it as new events, pass an unused --producer-id"
                    .formatted(reader.getInputName(), producer.getCommittedSequence(), id));
          }
          errors.println("Those events differ, so this is another file.");
        }
      }
    }
  }

  private PrefixMatch skipCommittedEvents(Producer producer, String id, InputPosition position)
      throws InterruptedException {
    if (!producer.getJob().equals(job)) {
      throw new IllegalArgumentException(
          "the cluster runs another job than the one in --config; use the cluster's own cluster.yaml");
    }
    long committedCount = producer.getCommittedSequence();
    if (committedCount == 0) {
      return PrefixMatch.EQUAL;
    }
    errors.printf(
        Locale.ROOT,
        "Producer '%s' has committed %,d events; skipping them if the input starts with them.%n",
        id,
        committedCount);
    return position.skipPrefix(committedCount, producer.getCursor());
  }

  // Producer.flush throws the failure of any of the futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendEvents(Producer producer, InputPosition position) throws InterruptedException {
    RateLimiter limiter = new RateLimiter(eventsPerSecond);
    ScalingCheck scalingCheck = new ScalingCheck(job, errors);
    try (ProgressReporter progress = new ProgressReporter(errors, "events acknowledged")) {
      progress.setProblemSupplier(() -> producer.getStatus().problem());
      EventColumns events;
      while ((events = takeEvents(producer, position, limiter.getMaxRequestEvents())) != null) {
        int eventCount = Columns.countEvents(events);
        scalingCheck.addEvents(events);
        limiter.awaitPermit(eventCount);
        producer.send(events, position.createCursor()).thenRun(() -> progress.addCount(eventCount));
      }
      scalingCheck.finishCheck();
      producer.flush();
      progress.printSummary();
    }
  }

  /** At an invalid row, waits until the events before it are committed. */
  private static @Nullable EventColumns takeEvents(
      Producer producer, InputPosition position, long maxEventCount) throws InterruptedException {
    try {
      return position.takeEvents(maxEventCount);
    } catch (CsvException e) {
      producer.flush();
      throw new CsvException(
          "%s. The first %d events are committed; correct the input and run the command again to send the rest"
              .formatted(e.getMessage(), position.getEventCount()));
    }
  }
}
