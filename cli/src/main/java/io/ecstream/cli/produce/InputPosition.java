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
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes events from a CSV, and compares those taken so far with an {@link InputCursor}. */
final class InputPosition {
  /** Receives consecutive events, the first of which has {@code firstIndex}. */
  interface BlockVisitor {
    void visitBlock(EventColumns events, long firstIndex, IntToLongFunction lines)
        throws IOException, InterruptedException;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Block(EventColumns events, long[] lines) {}

  /** The events of a file up to this size are parsed only once. */
  private static final long MAX_READ_AHEAD_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** Bounds the heap for a pipe, and the delay of the first of the requests that share a sync. */
  private static final int MAX_ARRIVED_BLOCKS = 32;

  final InputLayout layout;

  private final EventCsvReader reader;
  private final CommittedPrefix prefix;
  private final PrefixDigest digest = new PrefixDigest();
  private final AddedFeatureDigest addedDigest;
  private final TextIdDigest textIdDigest = new TextIdDigest();
  private final LabelPresenceDigest labelPresence = new LabelPresenceDigest();
  private final boolean acceptsUnterminatedLine;
  private EventChecksums checksums = EventChecksums.EMPTY;
  private @Nullable EventColumns untakenEvents;
  private final Queue<Block> laterBlocks = new ArrayDeque<>();
  private long[] loadedLines = {};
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
    this.prefix = prefix;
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
      Block block = laterBlocks.isEmpty() ? readBlock(reader) : laterBlocks.remove();
      if (block == null) {
        return 0;
      }
      untakenEvents = block.events();
      loadedLines = block.lines();
      loadedIndex = getEventCount();
    }
    return Columns.countEvents(untakenEvents);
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
    if (!mayGrow(reader)) {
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

  /**
   * Passes the sendable events of a regular file from this position on to {@code visitor}, without
   * taking them. It stops at an invalid row. If the events exceed {@link #MAX_READ_AHEAD_BYTES}, it
   * then passes those of the whole file. Call this once.
   */
  void visitLaterEvents(BlockVisitor visitor) throws IOException, InterruptedException {
    try {
      int loadedCount = loadSendableEvents();
      if (loadedCount == 0) {
        return;
      }
      visitor.visitBlock(peekEvents(loadedCount), getEventCount(), this::getLine);
      long index = getEventCount() + loadEvents();
      for (long byteCount = 0; byteCount < MAX_READ_AHEAD_BYTES; ) {
        Block block = readBlock(reader);
        if (block == null) {
          return;
        }
        laterBlocks.add(block);
        byteCount += block.events().getSerializedSize();
        index = visitSendableEvents(reader, block, index, visitor);
      }
      try (EventCsvReader secondReader = layout.reopenReader(reader)) {
        secondReader.setCommittedPrefix(prefix);
        index = 0;
        for (Block block = readBlock(secondReader);
            block != null;
            block = readBlock(secondReader)) {
          index = visitSendableEvents(secondReader, block, index, visitor);
        }
      }
    } catch (CsvException _) {
      // loadEvents throws it again after the events before it are taken.
    }
  }

  /**
   * Passes the loaded events of a pipe to {@code visitor}, and then the later ones that have
   * arrived, without taking them. It does nothing while events of an earlier call are not loaded.
   */
  void visitArrivedEvents(BlockVisitor visitor) throws IOException, InterruptedException {
    if (reader.isRegularFile() || !laterBlocks.isEmpty()) {
      return;
    }
    visitor.visitBlock(peekEvents(loadEvents()), getEventCount(), this::getLine);
    long index = getEventCount() + loadEvents();
    while (laterBlocks.size() < MAX_ARRIVED_BLOCKS && reader.hasArrivedEvents()) {
      Block block = Objects.requireNonNull(readBlock(reader));
      laterBlocks.add(block);
      index = visitSendableEvents(reader, block, index, visitor);
    }
  }

  /** Returns the index after {@code block}, which {@code source} has returned last. */
  private long visitSendableEvents(
      EventCsvReader source, Block block, long firstIndex, BlockVisitor visitor)
      throws IOException, InterruptedException {
    int eventCount = Columns.countEvents(block.events());
    boolean withholdsLastLine =
        block.lines()[eventCount - 1] == source.getUnterminatedLine()
            && !acceptsUnterminatedLine
            && mayGrow(source);
    visitor.visitBlock(
        Columns.sliceEvents(block.events(), 0, eventCount - (withholdsLastLine ? 1 : 0)),
        firstIndex,
        row -> block.lines()[row]);
    return firstIndex + eventCount;
  }

  private boolean mayGrow(EventCsvReader source) throws InterruptedException {
    if (!source.equals(reader)) {
      return source.mayGrow();
    }
    if (mayInputGrow == null) {
      mayInputGrow = reader.mayGrow();
    }
    return mayInputGrow;
  }

  private static @Nullable Block readBlock(EventCsvReader source) throws InterruptedException {
    EventColumns events = source.readEvents();
    return events == null ? null : new Block(events, source.getLines());
  }

  /** Returns the line of the loaded event that is {@code row} events after the taken ones. */
  long getLine(int row) {
    return loadedLines[(int) (getEventCount() - loadedIndex) + row];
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
    labelPresence.addEvents(events);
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
            reader.getLayout().eventId() < 0 ? prefix.emptyRowStart() : getEventCount(),
            reader.getFirstEmptyRowIndex() < getEventCount());
    return new InputCursor(
        emptyRows,
        digest.computeHash(),
        checksums,
        columns,
        hashTextIds(),
        layout.hasIdColumn() ? digest.computeIdsHash() : InputCursor.NO_IDS_HASH,
        labelPresence.getHash(),
        new InputProgress(getEventCount(), token),
        epochStarts,
        false);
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

  /** Like {@link #matchesIds}, and the same events must have a label. */
  boolean matchesKeys(InputCursor cursor) {
    return matchesIds(cursor) && !hasOtherLabelledRows(cursor);
  }

  /** Returns whether a taken event is known to have gained or lost a label since {@code cursor}. */
  boolean hasOtherLabelledRows(InputCursor cursor) {
    ColumnState columns = cursor.columns();
    return columns != null
        && columns.namesHash() == layout.hashColumnNames()
        && cursor.labelPresenceHash() != LabelPresenceDigest.UNKNOWN_HASH
        && cursor.labelPresenceHash() != labelPresence.getHash();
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
