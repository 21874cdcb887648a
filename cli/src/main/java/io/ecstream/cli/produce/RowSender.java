package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.BlockPipeline;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.job.ScalingCheck;
import io.ecstream.cli.produce.InputCursor.EpochStart;
import io.ecstream.client.PreparedRequest;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.config.fields.UnknownCategoryReporter;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the rows after a position through an open producer, each request with its cursor. */
final class RowSender {
  private record Request(EventColumns events, ByteString cursor) {}

  private record PackedRequest(Request content, PreparedRequest prepared) {}

  /** In effect no limit, like the wait for an acknowledgement. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofDays(10 * 365);

  private final Producer producer;
  private final InputPosition position;
  private final KeyCheck keyCheck;
  private final long token;
  private final List<EpochStart> epochStarts;

  /** The sequence after the events that are taken from the input. */
  private long sequence;

  /**
   * @param position is after the rows that {@code producer} has committed
   * @param epochStarts are those of the cursors of this run
   */
  RowSender(
      Producer producer,
      InputPosition position,
      KeyCheck keyCheck,
      long token,
      List<EpochStart> epochStarts) {
    this.producer = producer;
    this.position = position;
    this.keyCheck = keyCheck;
    this.token = token;
    this.epochStarts = epochStarts;
    sequence = producer.getCommittedSequence();
  }

  /**
   * Sends the rest of the input. At an invalid or refused row, throws once the events before it are
   * committed. {@code listener} receives the events in order, before they are sent.
   */
  // Producer.flush throws the failure of any of the futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  void sendRows(double eventsPerSecond, Consumer<EventColumns> listener, PrintWriter errors)
      throws IOException, InterruptedException {
    InputLayout layout = position.layout;
    if (!layout.missingNames.isEmpty()) {
      errors.printf(
          "Warning: the input has only the features of job epoch %d, so these are missing in every event: %s%n",
          layout.sentJob.getJobEpoch(), String.join(", ", layout.missingNames));
    }
    RateLimiter limiter = new RateLimiter(eventsPerSecond);
    ScalingCheck scalingCheck = new ScalingCheck(layout.sentJob, errors);
    UnknownCategoryReporter unknownCategories =
        new UnknownCategoryReporter(
            layout.sentJob, warning -> errors.println("warning: " + warning));
    try (ProgressReporter progress = new ProgressReporter(errors, "events acknowledged")) {
      progress.setProblemSupplier(() -> producer.getStatus().problem());
      try (BlockPipeline<PackedRequest> requests =
          new BlockPipeline<>(
              () -> readRequest(limiter.getMaxRequestEvents()),
              request -> new PackedRequest(request, producer.prepareRequest(request.events())))) {
        for (PackedRequest request = requests.takeBlock();
            request != null;
            request = requests.takeBlock()) {
          EventColumns events = request.content().events();
          int eventCount = Columns.countEvents(events);
          scalingCheck.addEvents(events);
          unknownCategories.addEvents(events);
          listener.accept(events);
          limiter.awaitPermit(eventCount);
          producer
              .send(request.prepared(), request.content().cursor())
              .thenRun(() -> progress.addCount(eventCount));
        }
      } catch (CsvException | OverlapException e) {
        finishRun();
        throw e;
      }
      scalingCheck.finishCheck();
      unknownCategories.finishInput();
      finishRun();
      progress.printSummary();
    }
  }

  /**
   * Commits the cursor after the taken rows, which covers skipped and changed ones, and closes the
   * producer.
   */
  private void finishRun() throws IOException, InterruptedException {
    producer.flush();
    CommittedState state =
        new CommittedState("", producer.getCommittedSequence(), producer.getCursor());
    InputCursor cursor = InputCursor.parseCursor(state);
    if (sequence > 0
        && sequence == state.committedSequence()
        && (cursor.getRowCount() < position.getEventCount() || !position.matchesCursor(cursor))) {
      cursor = position.createCursor(token, epochStarts);
      producer.commitCursor(cursor.encodeCursor(sequence));
    }
    // This waits through an outage, and throws if a restore has discarded acknowledged events.
    producer.close(CLOSE_TIMEOUT);
    keyCheck.finishRun(cursor.progress());
  }

  private @Nullable Request readRequest(long maxEventCount) throws InterruptedException {
    while (true) {
      int rowCount = (int) Math.min(position.loadSendableEvents(), maxEventCount);
      if (rowCount == 0) {
        return null;
      }
      BitSet skippedRows;
      try {
        skippedRows = keyCheck.findSkippedRows(position, rowCount);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      EventColumns events = Columns.removeRows(position.takeEvents(rowCount), skippedRows);
      if (Columns.countEvents(events) > 0) {
        sequence += Columns.countEvents(events);
        return new Request(
            position.layout.selectSentColumns(events),
            position.createCursor(token, epochStarts).encodeCursor(sequence));
      }
    }
  }
}
