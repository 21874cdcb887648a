package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.job.ScalingCheck;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import io.ecstream.cli.producer.LegacyInputMarker;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.PreparedRequest;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.client.ProducerOptions;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobDescriptions;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the events of a CSV that its producer id has not yet committed. */
public final class CsvSender {
  private record Request(EventColumns events, ByteString cursor) {}

  private record PackedRequest(Request content, PreparedRequest prepared) {}

  private final ClientConfig clientConfig;

  private final CsvOptions csvOptions;
  private final SendOptions sendOptions;
  private final double eventsPerSecond;
  private final PrintWriter errors;
  private Consumer<EventColumns> eventListener = _ -> {};

  /** Creates a sender of complete inputs. An infinite {@code eventsPerSecond} imposes no limit. */
  public CsvSender(
      ClusterConfig config, CsvOptions csvOptions, double eventsPerSecond, PrintWriter errors) {
    this(config, csvOptions, SendOptions.createForCompleteInput(), eventsPerSecond, errors);
  }

  CsvSender(
      ClusterConfig config,
      CsvOptions csvOptions,
      SendOptions sendOptions,
      double eventsPerSecond,
      PrintWriter errors) {
    this.clientConfig = ClientConfigs.create(config);

    this.csvOptions = csvOptions;
    this.sendOptions = sendOptions;
    this.eventsPerSecond = eventsPerSecond;
    this.errors = errors;
  }

  /** {@code listener} receives the events in order, before they are sent. */
  public void setEventListener(Consumer<EventColumns> listener) {
    eventListener = listener;
  }

  /**
   * Returns the number of events in {@code file}, once all are committed.
   *
   * @param producerId null to find it in the {@link InputIndex}
   */
  public long sendFile(Path file, @Nullable String producerId)
      throws IOException, InterruptedException {
    try (ProducerInspector inspector = new ProducerInspector(clientConfig)) {
      return sendFile(inspector, file, producerId);
    }
  }

  private long sendFile(ProducerInspector inspector, Path file, @Nullable String producerId)
      throws IOException, InterruptedException {
    List<JobDescription> jobs = inspector.fetchJobs();
    InputIndex index = new InputIndex(clientConfig, inspector);
    try (EventCsvReader reader = InputLayout.openReader(file, csvOptions, jobs)) {
      Path realPath = findRealPath(file);
      InputMatcher matcher =
          new InputMatcher(file, csvOptions, reader, sendOptions.skipsChangedEvents);
      List<InputLayout> layouts = InputLayout.listLayouts(reader.getHeader(), jobs);
      Optional<Candidate> candidate =
          matcher.findCandidate(
              layouts,
              events ->
                  producerId == null
                      ? index.fetchProducers(realPath, events)
                      : List.of(inspector.fetchState(producerId)));
      InputLayout layout = candidate.map(Candidate::layout).orElse(layouts.getFirst());
      List<LeadingEvent> leadingEvents = layout.peekLeadingEvents(reader);
      InputPosition position = new InputPosition(reader, layout);
      if (position.loadEvents() == 0) {
        errors.println(reader.getInputName() + " has no events.");
        return 0;
      }
      if (reader.getLayout().label() < 0) {
        errors.printf(
            "note: %s has no column '%s', so its events are only scored%n",
            reader.getInputName(), JobDescriptions.getColumns(layout.parsedJob).label());
      }
      CommittedState state =
          candidate.isPresent()
              ? candidate.get().state()
              : inspector.fetchState(
                  producerId != null ? producerId : leadingEvents.getFirst().deriveProducerId());
      if (state.committedSequence() > 0) {
        errors.printf(
            Locale.ROOT,
            "Producer '%s' has committed %,d events; skipping them if the input starts with them.%n",
            state.producerId(),
            state.committedSequence());
      } else if (producerId == null && layout.epochs.getFirst() > 0 && index.hasLegacyInputs()) {
        throw new IllegalArgumentException(
            "%s lacks a feature of the first job, so it cannot be compared with the inputs that ecstream 0.2.0 sent. Nothing was sent. If it is one of them, pass --skip-committed and its --producer-id from 'ecstream producer list'; if it is new, pass an unused --producer-id. Once none of those inputs will be sent again, end this check with 'ecstream producer delete %s'"
                .formatted(reader.getInputName(), LegacyInputMarker.PRODUCER_ID));
      }
      // Opening fences a running instance, so the input must first match and have an event to send.
      matcher.skipCommittedEvents(position, state);
      if (producerId == null) {
        index.commitInput(realPath, leadingEvents.getLast(), state.producerId());
      }
      try {
        if (loadSendableEvents(position) > 0) {
          ProducerOptions options =
              ProducerOptions.DEFAULTS.withJobEpoch(layout.sentJob.getJobEpoch());
          try (Producer producer = Producer.open(clientConfig, state.producerId(), options)) {
            matcher.skipCommittedEvents(
                position,
                new CommittedState(
                    state.producerId(), producer.getCommittedSequence(), producer.getCursor()));
            sendEvents(producer, position, layout);
          }
        } else {
          errors.println("Nothing to send: every event of the input is already committed.");
        }
      } catch (CsvException e) {
        throw new CsvException(
            "%s. The first %d events are committed; correct the rows after them and run the command again to send the rest"
                .formatted(e.getMessage(), position.getEventCount()));
      }
      return position.getEventCount();
    }
  }

  /** Returns null for a pipe, and for a file without a name, such as a deleted one. */
  private static @Nullable Path findRealPath(Path file) throws IOException {
    Path source = CsvInput.isStandardInput(file) ? Path.of("/dev/stdin") : file;
    try {
      return Files.isRegularFile(source) ? source.toRealPath() : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** At an invalid row, throws once the events before it are committed. */
  // Producer.flush throws the failure of any of the futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendEvents(Producer producer, InputPosition position, InputLayout layout)
      throws InterruptedException {
    if (!layout.missingNames.isEmpty()) {
      errors.printf(
          "Warning: the input has only the features of job epoch %d, so these are missing in every event: %s%n",
          layout.sentJob.getJobEpoch(), String.join(", ", layout.missingNames));
    }
    RateLimiter limiter = new RateLimiter(eventsPerSecond);
    ScalingCheck scalingCheck = new ScalingCheck(layout.sentJob, errors);
    try (ProgressReporter progress = new ProgressReporter(errors, "events acknowledged")) {
      progress.setProblemSupplier(() -> producer.getStatus().problem());
      try (BlockPipeline<PackedRequest> requests =
          new BlockPipeline<>(
              () -> readRequest(position, layout, limiter.getMaxRequestEvents()),
              request -> new PackedRequest(request, producer.prepareRequest(request.events())))) {
        for (PackedRequest request = requests.takeBlock();
            request != null;
            request = requests.takeBlock()) {
          EventColumns events = request.content().events();
          int eventCount = Columns.countEvents(events);
          scalingCheck.addEvents(events);
          eventListener.accept(events);
          limiter.awaitPermit(eventCount);
          producer
              .send(request.prepared(), request.content().cursor())
              .thenRun(() -> progress.addCount(eventCount));
        }
      } catch (CsvException e) {
        producer.flush();
        throw e;
      }
      scalingCheck.finishCheck();
      producer.flush();
      progress.printSummary();
    }
  }

  private @Nullable Request readRequest(
      InputPosition position, InputLayout layout, long maxEventCount) throws InterruptedException {
    int eventCount = (int) Math.min(loadSendableEvents(position), maxEventCount);
    return eventCount == 0
        ? null
        : new Request(
            layout.selectSentColumns(position.takeEvents(eventCount)), position.createCursor());
  }

  private int loadSendableEvents(InputPosition position) throws InterruptedException {
    return sendOptions.acceptsUnterminatedLine
        ? position.loadEvents()
        : position.loadTerminatedEvents();
  }
}
