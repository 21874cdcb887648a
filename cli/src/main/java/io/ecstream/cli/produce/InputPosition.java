package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.produce.InputCursor.ColumnState;
import io.ecstream.cli.produce.InputCursor.EmptyRows;
import io.ecstream.cli.produce.InputCursor.EpochStart;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Takes events from a CSV, and compares those taken so far with an {@link InputCursor}. */
final class InputPosition {
  final InputLayout layout;

  private final EventCsvReader reader;
  private final long emptyRowStart;
  private final PrefixDigest digest = new PrefixDigest();
  private final AddedFeatureDigest addedDigest;
  private final TextIdDigest textIdDigest = new TextIdDigest();
  private final boolean acceptsUnterminatedLine;
  private EventChecksums checksums = EventChecksums.EMPTY;
  private @Nullable EventColumns untakenEvents;
  private long loadedIndex;
  private @Nullable Boolean mayInputGrow;

  /** Whether a taken event has a text id that denotes an integer, such as 007. */
  private boolean hasIntegerTextIds;

  InputPosition(
      EventCsvReader reader,
      InputLayout layout,
      CommittedPrefix prefix,
      boolean acceptsUnterminatedLine) {
    reader.setCommittedPrefix(prefix);
    this.emptyRowStart = prefix.emptyRowStart();
    this.layout = layout;
    this.reader = reader;
    this.acceptsUnterminatedLine = acceptsUnterminatedLine;
    this.addedDigest = new AddedFeatureDigest(layout.addedFeatures);
  }

  long getEventCount() {
    return digest.getEventCount();
  }

  /** Returns whether a valid or invalid row follows the taken events. */
  boolean hasLaterRows() throws InterruptedException {
    try {
      return loadEvents() > 0;
    } catch (CsvException _) {
      return true;
    }
  }

  /** Reads events unless some are untaken, and returns how many are; 0 at the end of the input. */
  int loadEvents() throws InterruptedException {
    if (untakenEvents == null) {
      untakenEvents = reader.readEvents();
      loadedIndex = getEventCount();
    }
    return untakenEvents == null ? 0 : Columns.countEvents(untakenEvents);
  }

  /**
   * Like {@link #loadEvents}, but does not count a last row that may be partly written, nor the
   * empty rows directly before it, since it may become a repeated header.
   *
   * @throws CsvException if that row is the next one
   */
  int loadSendableEvents() throws InterruptedException {
    int eventCount = loadEvents();
    if (eventCount == 0 || acceptsUnterminatedLine || reader.getUnterminatedLine() == 0) {
      return eventCount;
    }
    if (mayInputGrow == null) {
      mayInputGrow = reader.mayGrow();
    }
    if (!mayInputGrow) {
      return eventCount;
    }
    long terminatedCount = reader.getUnterminatedStartIndex() - getEventCount();
    if (terminatedCount > 0) {
      return (int) Math.min(eventCount, terminatedCount);
    }
    throw new CsvException(
        reader.getInputName(),
        reader.getUnterminatedLine(),
        "the last line has no line break, and the file is still being written or has left its path; run the command on it once it is complete, or pass --accept-unterminated-line");
  }

  /** Returns the line of the loaded event that is {@code row} events after the taken ones. */
  long getLine(int row) {
    return reader.getLine((int) (getEventCount() - loadedIndex) + row);
  }

  /** Returns {@code eventCount} of the loaded events without taking them. */
  EventColumns peekEvents(int eventCount) {
    return Columns.sliceEvents(Objects.requireNonNull(untakenEvents), 0, eventCount);
  }

  /** Takes {@code eventCount} of the loaded events. */
  EventColumns takeEvents(int eventCount) {
    EventColumns available = Objects.requireNonNull(untakenEvents);
    int remainingCount = Columns.countEvents(available) - eventCount;
    untakenEvents =
        remainingCount > 0 ? Columns.sliceEvents(available, eventCount, remainingCount) : null;
    EventColumns events = Columns.sliceEvents(available, 0, eventCount);
    EventColumns hashedEvents = layout.selectHashedColumns(events);
    long firstIndex = getEventCount();
    hasIntegerTextIds |= hashedEvents.getTextIds().size() != events.getTextIds().size();
    // The serial SHA-256 limits the rate of produce, so the checksums run on another thread.
    ForkJoinTask<long[]> checksumTask =
        ForkJoinTask.adapt(() -> EventChecksums.hashEvents(hashedEvents)).fork();
    digest.addEvents(hashedEvents);
    addedDigest.addEvents(events);
    textIdDigest.addEvents(events, firstIndex);
    checksums = checksums.addEvents(checksumTask.join(), firstIndex);
    return events;
  }

  /**
   * Takes the events before {@code eventIndex} and passes them to {@code keyCheck} as committed.
   * Returns false if the input ends before that.
   */
  boolean skipToIndex(long eventIndex, KeyCheck keyCheck) throws IOException, InterruptedException {
    while (getEventCount() < eventIndex) {
      int loadedCount = loadEvents();
      if (loadedCount == 0) {
        return false;
      }
      long firstIndex = getEventCount();
      EventColumns events = takeEvents((int) Math.min(loadedCount, eventIndex - firstIndex));
      keyCheck.addCommittedRows(layout, events, firstIndex);
    }
    return true;
  }

  InputCursor createCursor(long token, List<EpochStart> epochStarts) {
    int sentEpoch = layout.epochs.getLast();
    ColumnState columns =
        new ColumnState(
            layout.epochs.getFirst(),
            sentEpoch,
            layout.hashColumnNames(),
            addedDigest.computeHash(sentEpoch));
    EmptyRows emptyRows =
        new EmptyRows(
            reader.getLayout().eventId() < 0 ? emptyRowStart : getEventCount(),
            reader.getFirstEmptyRowIndex() < getEventCount());
    return new InputCursor(
        emptyRows,
        digest.computeHash(),
        checksums,
        columns,
        hashTextIds(),
        layout.hasIdColumn() ? digest.computeIdsHash() : InputCursor.NO_IDS_HASH,
        new InputProgress(getEventCount(), token),
        epochStarts);
  }

  /** Returns whether {@code cursor} describes exactly the taken events. */
  boolean matchesCursor(InputCursor cursor) {
    return getEventCount() == 0
        || (matchesValues(cursor)
            && (cursor.textIdHash().isEmpty()
                ? !hasIntegerTextIds
                : cursor.textIdHash().equals(hashTextIds())));
  }

  /** Returns whether {@code cursor} is known to have the streams and ids of the taken events. */
  boolean matchesIds(InputCursor cursor) {
    return layout.canCompareIds(cursor) && cursor.idsHash().equals(digest.computeIdsHash());
  }

  /** Like {@link #matchesCursor}, but compares an id such as 007 as its integer. */
  boolean matchesValues(InputCursor cursor) {
    ColumnState columns = cursor.columns();
    return layout.hasColumnsOf(cursor)
        && cursor.prefixHash().equals(digest.computeHash())
        && (columns == null
            || columns.addedFeaturesHash().equals(addedDigest.computeHash(columns.sentEpoch())));
  }

  /** Returns the index of the only taken event that differs from {@code cursor}, if it is known. */
  OptionalLong findChangedIndex(InputCursor cursor) {
    return cursor.checksums() == null
        ? OptionalLong.empty()
        : checksums.findChangedIndex(cursor.checksums(), getEventCount());
  }

  private ByteString hashTextIds() {
    return PrefixDigest.combineDigests(textIdDigest.listDigests());
  }
}
