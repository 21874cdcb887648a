package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import io.ecstream.cli.produce.OverlapCheck.Policy;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the events of a CSV that its producer id has not yet committed. */
public final class CsvSender {
  private final ClientConfig clientConfig;
  private final Path indexDirectory;
  private final CsvOptions csvOptions;
  private final SendOptions sendOptions;
  private final double eventsPerSecond;
  private final PrintWriter errors;
  private Consumer<EventColumns> eventListener = _ -> {};

  /**
   * Creates a sender of the only input of a cluster. An infinite {@code eventsPerSecond} imposes no
   * limit.
   */
  public CsvSender(
      ClusterConfig config, CsvOptions csvOptions, double eventsPerSecond, PrintWriter errors) {
    this(config, csvOptions, SendOptions.createForOnlyInput(), eventsPerSecond, errors);
  }

  CsvSender(
      ClusterConfig config,
      CsvOptions csvOptions,
      SendOptions sendOptions,
      double eventsPerSecond,
      PrintWriter errors) {
    this.clientConfig = ClientConfigs.create(config);
    this.indexDirectory = sendOptions.resolveIndexDirectory(config.clusterId());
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
   * @param producerId null to find it in the {@link InputRegistry}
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
      List<JobDescription> jobs = inspector.fetchJobs();
      try (EventCsvReader reader = InputLayout.openReader(input, csvOptions, jobs)) {
        return sendRows(
            new InputRegistry(clientConfig, inspector),
            new InputMatcher(reader, sendOptions.skipsCommittedRows, producerId != null),
            jobs,
            realPath,
            producerId);
      }
    }
  }

  private long sendRows(
      InputRegistry registry,
      InputMatcher matcher,
      List<JobDescription> jobs,
      @Nullable Path realPath,
      @Nullable String producerId)
      throws IOException, InterruptedException {
    EventCsvReader reader = matcher.reader();
    List<InputLayout> layouts = InputLayout.listLayouts(reader.getHeader(), jobs);
    InputLayout currentLayout = layouts.getFirst();
    Optional<Candidate> candidate =
        new ProducerSelector(registry, matcher, indexDirectory, errors)
            .selectProducer(layouts, realPath, producerId);
    if (candidate.isEmpty()) {
      requireNoCommittedRows(registry, matcher, currentLayout, realPath, producerId);
      errors.println(reader.getInputName() + " has no events.");
      return 0;
    }
    CommittedState state = candidate.get().state();
    // Earlier columns serve only to compare the values of the committed events.
    InputLayout sentLayout = candidate.get().layout();
    boolean comparesValues =
        !matcher.skipsChangedRows()
            || (producerId == null && reader.isRegularFile() && !sentLayout.hasIdColumn());
    InputLayout layout =
        state.committedSequence() > 0
                && (comparesValues || sentLayout.hasSameFieldColumns(currentLayout))
            ? sentLayout
            : currentLayout;
    if (matcher.skipsChangedRows()
        && producerId == null
        && state.committedSequence() == 0
        && !currentLayout.hasIdColumn()) {
      throw new IllegalArgumentException(
          "%s is a new input without an id column, so --skip-committed cannot tell which of its rows other inputs have committed. Nothing was sent. Remove any rows that were sent, and omit --skip-committed to send every row"
              .formatted(reader.getInputName()));
    }
    Function<KeyCheck, InputRun> createRun =
        keyCheck ->
            new InputRun(
                registry,
                matcher,
                state,
                realPath,
                currentLayout,
                Math.toIntExact(jobs.getLast().getFeaturesEpoch()),
                keyCheck,
                new InputRun.Settings(
                    sendOptions.acceptsUnterminatedLine, eventsPerSecond, eventListener, errors));
    if (!sendOptions.usesIndex) {
      return createRun.apply(KeyCheck.NONE).sendInput(layout);
    }
    // Rows without ids in different inputs are different events.
    if (!layout.hasIdColumn() && !currentLayout.hasIdColumn()) {
      return createRun
          .apply(new UnkeyedInputRecorder(registry, state.producerId(), currentLayout, errors))
          .sendInput(layout);
    }
    Policy policy =
        producerId != null ? Policy.SEND : matcher.skipsChangedRows() ? Policy.SKIP : Policy.REFUSE;
    try (IndexSession session =
        new IndexSession(indexDirectory, registry, state.producerId(), errors::println)) {
      KeyCheck keyCheck =
          new OverlapCheck(
              session,
              registry,
              reader.getInputName(),
              state,
              layout,
              policy,
              sendOptions.allowsUnindexedInputs,
              errors);
      return createRun.apply(keyCheck).sendInput(layout);
    }
  }

  /** Throws if an input without a first event has an invalid row, or has lost committed ones. */
  private static void requireNoCommittedRows(
      InputRegistry registry,
      InputMatcher matcher,
      InputLayout layout,
      @Nullable Path realPath,
      @Nullable String producerId)
      throws IOException, InterruptedException {
    layout.selectColumns(matcher.reader());
    InputPosition position = new InputPosition(matcher.reader(), layout, InputCursor.EMPTY, true);
    position.skipToIndex(Long.MAX_VALUE, KeyCheck.NONE);
    Optional<CommittedState> known =
        producerId == null
            ? registry.fetchPathProducer(realPath)
            : Optional.of(registry.inspector().fetchState(producerId));
    if (known.isPresent()) {
      matcher.skipCommittedRows(position, known.get(), KeyCheck.NONE);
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
}
