package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputSource;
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
import java.util.Objects;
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
    while (true) {
      Path realPath = findRealPath(file);
      try (InputSource input = InputSource.open(file)) {
        // Otherwise a link was changed, and the open file may be at either path.
        if (Objects.equals(realPath, findRealPath(file))) {
          return sendInput(input, realPath, producerId);
        }
      }
    }
  }

  /** Like {@link #sendFile}, for an open input. A null {@code realPath} identifies no input. */
  public long sendInput(InputSource input, @Nullable Path realPath, @Nullable String producerId)
      throws IOException, InterruptedException {
    try (ProducerInspector inspector = new ProducerInspector(clientConfig)) {
      return sendFile(inspector, input, realPath, producerId);
    }
  }

  private long sendFile(
      ProducerInspector inspector,
      InputSource file,
      @Nullable Path realPath,
      @Nullable String producerId)
      throws IOException, InterruptedException {
    List<JobDescription> jobs = inspector.fetchJobs();
    InputIndex index = new InputIndex(clientConfig, inspector);
    try (EventCsvReader reader = InputLayout.openReader(file, csvOptions, jobs)) {
      InputMatcher matcher = new InputMatcher(reader, sendOptions.skipsChangedEvents);
      List<InputLayout> layouts = InputLayout.listLayouts(reader.getHeader(), jobs);
      Optional<Candidate> candidate =
          matcher.findCandidate(
              layouts,
              events ->
                  producerId == null
                      ? index.fetchProducers(realPath, events)
                      : List.of(inspector.fetchState(producerId)));
      InputLayout currentLayout = layouts.getFirst();
      if (candidate.isPresent() && producerId == null && sendOptions.skipsChangedEvents) {
        requireLeadingEventId(index, matcher, candidate.get());
      }
      // Earlier columns serve only to compare the committed events.
      InputLayout layout =
          candidate
              .filter(each -> each.state().committedSequence() > 0)
              .map(Candidate::layout)
              .filter(
                  each ->
                      !sendOptions.skipsChangedEvents || each.hasSameFieldColumns(currentLayout))
              .orElse(currentLayout);
      List<LeadingEvent> leadingEvents = matcher.readLeadingEvents(layout);
      CommittedPrefix prefix = candidate.map(Candidate::getPrefix).orElse(CommittedPrefix.EMPTY);
      InputPosition position = new InputPosition(reader, layout, prefix);
      if (leadingEvents.isEmpty()) {
        position.skipToIndex(Long.MAX_VALUE); // Throws if an invalid row follows empty ones.
      }
      if (position.loadEvents() == 0) {
        Optional<CommittedState> known =
            producerId == null
                ? index.fetchPathProducer(realPath)
                : Optional.of(inspector.fetchState(producerId));
        if (known.isPresent()) {
          matcher.skipCommittedEvents(position, known.get());
        }
        errors.println(reader.getInputName() + " has no events.");
        return 0;
      }
      if (reader.getLayout().label() < 0 && layout.hasSameFieldColumns(currentLayout)) {
        errors.printf(
            "note: %s has no column '%s', so its events are only scored%n",
            reader.getInputName(), JobDescriptions.getColumns(layout.parsedJob).label());
      }
      if (!layout.equals(currentLayout) && layout.hasSameFieldColumns(currentLayout)) {
        errors.printf(
            "note: %s is read with the label values of the job that it was first sent to; put rows with the current values in a new file%n",
            reader.getInputName());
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
      SecondEventCheck secondEventCheck =
          new SecondEventCheck(
              index,
              reader.getInputName(),
              state.producerId(),
              producerId == null
                  && position.getSecondEvent() == null
                  && (state.committedSequence() > 0 || leadingEvents.size() == 1));
      if (producerId == null) {
        LeadingEvent secondEvent = position.getSecondEvent();
        index.commitInput(
            realPath,
            secondEvent == null ? leadingEvents : List.of(leadingEvents.getFirst(), secondEvent),
            state.producerId());
      }
      // Without an id column, equal rows in different inputs are ordinary.
      OverlapCheck overlapCheck =
          new OverlapCheck(index, state, errors, producerId == null && currentLayout.hasIdColumn());
      if (layout.hasSameFieldColumns(currentLayout) || !position.hasLaterRows()) {
        return sendRemainingEvents(
            matcher, position, position, state, secondEventCheck, overlapCheck);
      }
      String change =
          "%s starts with the committed events, which have the columns %s, but the job now has %s"
              .formatted(
                  reader.getInputName(),
                  layout.describeFieldColumns(),
                  currentLayout.describeFieldColumns());
      if (!reader.isRegularFile()) {
        throw new IllegalArgumentException(
            change
                + ". A pipe cannot be read under both, so nothing was sent. Pass --skip-committed once, to send the later rows with the current columns");
      }
      try (EventCsvReader currentReader = currentLayout.reopenReader(reader)) {
        List<LeadingEvent> currentEvents = currentLayout.peekLeadingEvents(currentReader);
        InputPosition currentPosition = new InputPosition(currentReader, currentLayout, prefix);
        try {
          currentPosition.skipToIndex(state.committedSequence());
        } catch (CsvException e) {
          throw new CsvException(
              "%s. A committed row is invalid under those: %s. Nothing was sent. Correct it in those columns, or put the later rows in a new file"
                  .formatted(change, e.getMessage()));
        }
        if (producerId == null) {
          index.commitInput(realPath, currentEvents, state.producerId());
        }
        errors.println("note: " + change + ", which apply to the later rows");
        return sendRemainingEvents(
            matcher, currentPosition, position, state, secondEventCheck, overlapCheck);
      }
    }
  }

  /** A path alone does not show that an input is a corrected form of the one that was sent. */
  private static void requireLeadingEventId(
      InputIndex index, InputMatcher matcher, Candidate candidate)
      throws IOException, InterruptedException {
    CommittedState state = candidate.state();
    List<LeadingEvent> events = matcher.readLeadingEvents(candidate.layout());
    // Without an id column, the leading events of all inputs have the id 0.
    boolean hasIdColumn = matcher.reader().getLayout().eventId() >= 0;
    if (!(hasIdColumn && index.hasLeadingEventId(state.producerId(), events))
        && !index.hasLeadingEvent(state.producerId(), events)) {
      throw new IllegalArgumentException(
          "%1$s has only its path in common with the input of producer '%2$s', whose first rows are other events. Nothing was sent. To skip its %3$d committed events anyway, add --producer-id %2$s; to send all of it as new events, pass an unused --producer-id"
              .formatted(
                  matcher.reader().getInputName(), state.producerId(), state.committedSequence()));
    }
  }

  /**
   * Sends the events after {@code position}, and returns the number of events in the input.
   *
   * @param comparedPosition is at the same event, and has the columns of the cursor in {@code
   *     state}
   */
  private long sendRemainingEvents(
      InputMatcher matcher,
      InputPosition position,
      InputPosition comparedPosition,
      CommittedState state,
      SecondEventCheck secondEventCheck,
      OverlapCheck overlapCheck)
      throws IOException, InterruptedException {
    try {
      if (loadSendableEvents(position) > 0) {
        overlapCheck.checkFile(matcher, position.layout);
        ProducerOptions options =
            ProducerOptions.DEFAULTS.withJobEpoch(position.layout.sentJob.getJobEpoch());
        try (Producer producer = Producer.open(clientConfig, state.producerId(), options)) {
          // The fenced instance may have committed further events, with either set of columns.
          CommittedState latest =
              new CommittedState(
                  state.producerId(), producer.getCommittedSequence(), producer.getCursor());
          boolean hasEarlierColumns = new Candidate(position.layout, latest).hasOtherColumnNames();
          matcher.skipCommittedEvents(
              hasEarlierColumns || latest.equals(state) ? comparedPosition : position, latest);
          position.skipToIndex(latest.committedSequence());
          sendEvents(producer, position, secondEventCheck);
        }
      } else {
        errors.println("Nothing to send: every event of the input is already committed.");
      }
    } catch (CsvException e) {
      throw new CsvException(
          "%s. The first %d events are committed; correct the rows after them and run the command again to send the rest"
              .formatted(e.getMessage(), position.getEventCount()));
    }
    overlapCheck.commitRange(position.getRange());
    return position.getEventCount();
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
  private void sendEvents(
      Producer producer, InputPosition position, SecondEventCheck secondEventCheck)
      throws InterruptedException {
    InputLayout layout = position.layout;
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
              () -> readRequest(position, secondEventCheck, limiter.getMaxRequestEvents()),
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
      } catch (IllegalArgumentException e) {
        producer.flush();
        throw e;
      }
      scalingCheck.finishCheck();
      producer.flush();
      progress.printSummary();
    }
  }

  private @Nullable Request readRequest(
      InputPosition position, SecondEventCheck secondEventCheck, long maxEventCount)
      throws InterruptedException {
    int eventCount = (int) Math.min(loadSendableEvents(position), maxEventCount);
    if (eventCount == 0) {
      return null;
    }
    EventColumns events = position.takeEvents(eventCount);
    secondEventCheck.checkTakenEvents(position);
    return new Request(position.layout.selectSentColumns(events), position.createCursor());
  }

  private int loadSendableEvents(InputPosition position) throws InterruptedException {
    return sendOptions.acceptsUnterminatedLine
        ? position.loadEvents()
        : position.loadTerminatedEvents();
  }
}
