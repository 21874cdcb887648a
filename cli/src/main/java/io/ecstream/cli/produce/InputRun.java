package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.produce.InputCursor.ColumnState;
import io.ecstream.cli.produce.InputCursor.EpochStart;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.client.ProducerOptions;
import io.ecstream.config.JobDescriptions;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of an input under its selected producer id: skips the committed rows, checks the others,
 * opens the id and sends them. Opening fences a running instance, so it comes after the checks.
 *
 * @param state that of the producer id before it is opened
 * @param realPath the path to record for the producer id
 * @param currentLayout has the columns of the cluster's job, whose features epoch is {@code
 *     latestEpoch}
 */
record InputRun(
    InputRegistry registry,
    InputMatcher matcher,
    CommittedState state,
    @Nullable Path realPath,
    InputLayout currentLayout,
    int latestEpoch,
    KeyCheck keyCheck,
    Settings settings) {
  /** {@code eventListener} receives the events in order, before they are sent. */
  record Settings(
      boolean acceptsUnterminatedLine,
      double eventsPerSecond,
      Consumer<EventColumns> eventListener,
      PrintWriter errors) {}

  /**
   * Returns the number of rows in the input, once all are committed.
   *
   * @param layout has the columns with which the committed rows are compared
   */
  long sendInput(InputLayout layout) throws IOException, InterruptedException {
    EventCsvReader reader = matcher.reader();
    FirstEvent firstEvent = layout.peekFirstEvent(reader);
    InputPosition position = createPosition(reader, layout);
    printNotes(layout);
    boolean isUnchanged = matcher.skipCommittedRows(position, state, keyCheck);
    keyCheck.confirmCommittedRows();
    if (isUnchanged && position.hasOtherUnusedText(InputCursor.parseCursor(state))) {
      settings
          .errors()
          .printf(
              Locale.ROOT,
              "Warning: the first %,d rows of %s are skipped as a copy of those that producer '%s' has committed, although they have no ids and the text of their unused columns differs: a column was added or removed, or a value is written differently, such as 2027.10 for 2027.1 or an empty field for NA. If they are new events, pass an unused --producer-id%n",
              position.getEventCount(),
              reader.getInputName(),
              state.producerId());
    }
    if (isUnchanged && !position.hasLaterRows()) {
      commitInput(firstEvent);
      settings.errors().println("Nothing to send: every event of the input is already committed.");
      keyCheck.finishEmptyRun();
      printReplayOptions(state);
      return position.getEventCount();
    }
    if (layout.hasSameFieldColumns(currentLayout)) {
      return sendLaterRows(position, position, firstEvent, isUnchanged);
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
    commitInput(firstEvent);
    try (EventCsvReader currentReader = currentLayout.reopenReader(reader)) {
      FirstEvent currentEvent = currentLayout.peekFirstEvent(currentReader);
      InputPosition currentPosition = createPosition(currentReader, currentLayout);
      try {
        currentPosition.skipToIndex(position.getEventCount(), keyCheck);
      } catch (CsvException e) {
        throw new CsvException(
            "%s. A committed row is invalid under those: %s. Nothing was sent. Correct it in those columns, or put the later rows in a new file"
                .formatted(change, e.getMessage()));
      }
      settings.errors().println("note: " + change + ", which apply to the later rows");
      return sendLaterRows(currentPosition, position, currentEvent, isUnchanged);
    }
  }

  /**
   * Sends the rows after {@code position}, and returns the number of rows in the input.
   *
   * @param comparedPosition is at the same row, and has the columns of the cursor in {@code state}
   */
  private long sendLaterRows(
      InputPosition position,
      InputPosition comparedPosition,
      @Nullable FirstEvent firstEvent,
      boolean isUnchanged)
      throws IOException, InterruptedException {
    long startIndex = position.getEventCount();
    try {
      if (isUnchanged) {
        position.loadSendableEvents(); // Throws before the fencing if the next row is invalid.
      }
      long token = keyCheck.startRun();
      if (matcher.reader().isRegularFile()) {
        keyCheck.checkFile(position);
      }
      commitInput(firstEvent);
      ProducerOptions options =
          ProducerOptions.DEFAULTS.withJobEpoch(position.layout.sentJob.getJobEpoch());
      try (Producer producer = Producer.open(registry.config(), state.producerId(), options)) {
        // The fenced instance may have committed further events, with either set of columns.
        CommittedState latest = readState(producer);
        boolean hasEarlierColumns = new Candidate(position.layout, latest).hasOtherColumnNames();
        matcher.skipCommittedRows(
            hasEarlierColumns || latest.equals(state) ? comparedPosition : position,
            latest,
            keyCheck);
        InputCursor cursor = InputCursor.parseCursor(latest);
        position.skipToIndex(cursor.getRowCount(), keyCheck);
        keyCheck.recordOpening(cursor.progress());
        new RowSender(producer, position, keyCheck, token, listEpochStarts(cursor, position.layout))
            .sendRows(settings.eventsPerSecond(), settings.eventListener(), settings.errors());
        printUnterminatedLine(position);
        printReplayOptions(readState(producer));
      }
    } catch (CsvException e) {
      throw new CsvException(
          "%s. The first %d events are committed; correct the rows after them and run the command again to send the rest"
              .formatted(e.getMessage(), position.getEventCount()));
    } catch (OverlapException e) {
      throw new OverlapException(
          e,
          position.getEventCount() == startIndex
              ? "Nothing was sent"
              : "The first %d events are committed".formatted(position.getEventCount()));
    }
    return position.getEventCount();
  }

  private InputPosition createPosition(EventCsvReader reader, InputLayout layout) {
    return new InputPosition(
        reader, layout, InputCursor.parseCursor(state), settings.acceptsUnterminatedLine());
  }

  private CommittedState readState(Producer producer) {
    return new CommittedState(
        state.producerId(), producer.getCommittedSequence(), producer.getCursor());
  }

  private void commitInput(@Nullable FirstEvent firstEvent)
      throws IOException, InterruptedException {
    if (!matcher.isNamed() && firstEvent != null) {
      registry.commitInput(realPath, firstEvent, state.producerId());
    }
  }

  /** Returns those of {@code cursor}, and a new one if {@code layout} sends other columns. */
  private List<EpochStart> listEpochStarts(InputCursor cursor, InputLayout layout) {
    List<EpochStart> starts =
        new ArrayList<>(cursor.epochStarts().stream().limit(InputCursor.MAX_EPOCH_STARTS).toList());
    ColumnState columns = cursor.columns();
    boolean hasOtherColumns =
        columns == null
            ? layout.epochs.getLast() > 0
            : columns.sentEpoch() != layout.epochs.getLast()
                || columns.namesHash() != layout.hashColumnNames();
    if (starts.isEmpty()) {
      starts.add(new EpochStart(latestEpoch, 0));
    } else if (hasOtherColumns
        && layout.equals(currentLayout)
        && starts.size() < InputCursor.MAX_EPOCH_STARTS) {
      starts.add(new EpochStart(latestEpoch, cursor.getRowCount()));
    }
    return starts;
  }

  private void printNotes(InputLayout layout) {
    String inputName = matcher.reader().getInputName();
    PrintWriter errors = settings.errors();
    if (matcher.reader().getLayout().label() < 0 && layout.hasSameFieldColumns(currentLayout)) {
      errors.printf(
          "note: %s has no column '%s', so its events are only scored%n",
          inputName, JobDescriptions.getColumns(layout.parsedJob).label());
    }
    if (!layout.equals(currentLayout) && layout.hasSameFieldColumns(currentLayout)) {
      errors.printf(
          "note: %s is read with the label values of the job that it was first sent to; put rows with the current values in a new file%n",
          inputName);
    }
    if (state.committedSequence() > 0) {
      errors.printf(
          Locale.ROOT,
          "Producer '%s' has committed %,d events; skipping them if the input starts with them.%n",
          state.producerId(),
          state.committedSequence());
    }
  }

  private void printUnterminatedLine(InputPosition position) {
    long line = position.getUnterminatedLine();
    if (line > 0 && !settings.acceptsUnterminatedLine()) {
      settings
          .errors()
          .printf(
              "note: line %d of %s has no line break, and was read as a complete row. If the input was cut there, its last value may be wrong%n",
              line, matcher.reader().getInputName());
    }
  }

  private void printReplayOptions(CommittedState latest) {
    InputCursor cursor = InputCursor.parseCursor(latest);
    String inputName = matcher.reader().isRegularFile() ? matcher.reader().getInputName() : "FILE";
    if (cursor.epochStarts().size() > 1) {
      settings
          .errors()
          .printf(
              "note: the input was sent under several jobs, so replay needs --input-epoch %s=%s%n",
              inputName,
              cursor.epochStarts().stream()
                  .map(start -> start.epoch() + (start.row() == 0 ? "" : "@" + start.row()))
                  .collect(Collectors.joining(",")));
    }
    if (cursor.getRowCount() > latest.committedSequence()) {
      settings
          .errors()
          .printf(
              "note: rows of the input were skipped, so replay needs --skip-committed %s%n",
              inputName);
    }
  }
}
