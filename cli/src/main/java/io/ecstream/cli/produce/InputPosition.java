package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.produce.InputCursor.ColumnState;
import io.ecstream.cli.produce.InputCursor.EmptyRows;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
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
  private final RangeCollector range;
  private EventChecksums checksums = EventChecksums.EMPTY;
  private @Nullable EventColumns untakenEvents;
  private long loadedIndex;
  private @Nullable Boolean mayInputGrow;
  private @Nullable LeadingEvent secondEvent;

  InputPosition(EventCsvReader reader, InputLayout layout, CommittedPrefix prefix) {
    reader.setCommittedPrefix(prefix);
    this.emptyRowStart = prefix.emptyRowStart();
    this.layout = layout;
    this.reader = reader;
    this.range = new RangeCollector(layout);
    this.addedDigest = new AddedFeatureDigest(layout.addedFeatures);
  }

  long getEventCount() {
    return digest.getEventCount();
  }

  /** Returns the range of the taken events. */
  RecordedRange getRange() {
    return range.getRange();
  }

  /** Returns null until the second event that is no row of empty values is taken. */
  @Nullable LeadingEvent getSecondEvent() {
    return secondEvent;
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
  int loadTerminatedEvents() throws InterruptedException {
    int eventCount = loadEvents();
    if (eventCount == 0 || reader.getUnterminatedLine() == 0) {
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

  /** Takes {@code eventCount} of the loaded events. */
  EventColumns takeEvents(int eventCount) {
    EventColumns available = Objects.requireNonNull(untakenEvents);
    int remainingCount = Columns.countEvents(available) - eventCount;
    untakenEvents =
        remainingCount > 0 ? Columns.sliceEvents(available, eventCount, remainingCount) : null;
    EventColumns events = Columns.sliceEvents(available, 0, eventCount);
    EventColumns hashedEvents = layout.selectHashedColumns(events);
    long firstIndex = getEventCount();
    long secondIndex = reader.getSecondNonemptyIndex();
    if (firstIndex <= secondIndex && firstIndex + eventCount > secondIndex) {
      EventColumns event = Columns.sliceEvents(events, (int) (secondIndex - firstIndex), 1);
      secondEvent = layout.createLeadingEvent(event, reader.getLayout());
    }
    // The serial SHA-256 limits the rate of produce, so the checksums run on another thread.
    ForkJoinTask<long[]> checksumTask =
        ForkJoinTask.adapt(() -> EventChecksums.hashEvents(hashedEvents)).fork();
    ForkJoinTask<long[]> featureHashTask =
        ForkJoinTask.adapt(() -> EventChecksums.hashFeatures(hashedEvents)).fork();
    digest.addEvents(hashedEvents);
    addedDigest.addEvents(events);
    textIdDigest.addEvents(events, firstIndex);
    long[] hashes = checksumTask.join();
    checksums = checksums.addEvents(hashes, firstIndex);
    range.addEvents(events, hashedEvents, hashes, featureHashTask.join());
    return events;
  }

  /** Takes the events before {@code eventIndex}; returns false if the input ends before that. */
  boolean skipToIndex(long eventIndex) throws InterruptedException {
    while (getEventCount() < eventIndex) {
      int loadedCount = loadEvents();
      if (loadedCount == 0) {
        return false;
      }
      takeEvents((int) Math.min(loadedCount, eventIndex - getEventCount()));
    }
    return true;
  }

  ByteString createCursor() {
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
    return InputCursor.encodeCursor(
        emptyRows, digest.computeHash(), checksums, columns, hashTextIds());
  }

  /** Returns whether {@code cursor} describes exactly the taken events. */
  boolean matchesCursor(InputCursor cursor) {
    return getEventCount() == 0
        || (matchesValues(cursor)
            && (cursor.textIdHash().isEmpty() || cursor.textIdHash().equals(hashTextIds())));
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
