package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.produce.InputCursor.ColumnState;
import io.ecstream.cli.produce.InputCursor.EmptyRows;
import io.ecstream.cli.produce.InputCursor.EpochStart;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes events from a CSV, and compares those taken so far with an {@link InputCursor}. */
final class InputPosition {
  /**
   * Receives consecutive events, the first of which has {@code firstIndex}. {@code identities} has
   * one per event, or none if the reader parses none.
   */
  interface BlockVisitor {
    void visitBlock(
        EventColumns events, List<RowIdentity> identities, long firstIndex, IntToLongFunction lines)
        throws IOException, InterruptedException;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Block(
      EventColumns events, long[] lines, List<RowIdentity> identities, long[] textHashes) {}

  /** The events of a file up to this size are parsed only once. */
  private static final long MAX_READ_AHEAD_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** The approximate heap size of a {@link RowIdentity}, and of each element of its lists. */
  private static final long IDENTITY_BYTES = 160;

  /** Bounds the heap for a pipe, and the delay of the first of the requests that share a sync. */
  private static final int MAX_ARRIVED_BLOCKS = 32;

  final InputLayout layout;

  private final EventCsvReader reader;
  private final CommittedPrefix prefix;
  private final PrefixDigest digest = new PrefixDigest();
  private final AddedFeatureDigest addedDigest;
  private final TextIdDigest textIdDigest = new TextIdDigest();
  private final KeyDigests keyDigests;
  private final ColumnDigests columnDigests;
  private final UnusedColumnDigest unusedDigest;
  private final boolean acceptsUnterminatedLine;
  private EventChecksums checksums = EventChecksums.EMPTY;
  private @Nullable EventColumns untakenEvents;
  private final Queue<Block> laterBlocks = new ArrayDeque<>();
  private long[] loadedLines = {};
  private List<RowIdentity> loadedIdentities = List.of();
  private long[] loadedTextHashes = {};
  private long loadedIndex;
  private @Nullable Boolean mayInputGrow;

  /** Whether a taken event has a text id that denotes an integer, such as 007. */
  private boolean hasIntegerTextIds;

  /** {@code cursor} describes the rows that an earlier run has sent. */
  InputPosition(
      EventCsvReader reader,
      InputLayout layout,
      InputCursor cursor,
      boolean acceptsUnterminatedLine) {
    prefix = cursor.getPrefix();
    reader.setCommittedPrefix(prefix);
    int[] comparedColumns =
        layout.hasIdColumn() && cursor.columnHashes().isEmpty()
            ? new int[0]
            : layout.listUnhashedColumns();
    unusedDigest = new UnusedColumnDigest(layout, comparedColumns);
    layout.selectIdentities(reader, comparedColumns, unusedDigest.getColumns());
    columnDigests =
        new ColumnDigests(
            Arrays.stream(comparedColumns).mapToObj(reader.getHeader().names()::get).toList());
    keyDigests = new KeyDigests(layout, digest);
    this.layout = layout;
    this.reader = reader;
    this.acceptsUnterminatedLine = acceptsUnterminatedLine;
    this.addedDigest = new AddedFeatureDigest(layout.addedFeatures);
  }

  long getEventCount() {
    return digest.getEventCount();
  }

  /** At the end of the input, returns its last event's line if no line break follows, or else 0. */
  long getUnterminatedLine() {
    return reader.getUnterminatedLine();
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
      loadedIdentities = block.identities();
      loadedTextHashes = block.textHashes();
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
      visitLoadedEvents(loadedCount, visitor);
      long index = getEventCount() + loadEvents();
      for (long byteCount = 0; byteCount < MAX_READ_AHEAD_BYTES; ) {
        Block block = readBlock(reader);
        if (block == null) {
          return;
        }
        laterBlocks.add(block);
        byteCount +=
            block.events().getSerializedSize()
                + estimateBytes(block.identities())
                + (long) block.textHashes().length * Long.BYTES;
        index = visitSendableEvents(reader, block, index, visitor);
      }
      try (EventCsvReader secondReader = layout.reopenReader(reader)) {
        secondReader.setCommittedPrefix(prefix);
        layout.selectIdentities(secondReader, new int[0], new int[0]);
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
    visitLoadedEvents(loadEvents(), visitor);
    long index = getEventCount() + loadEvents();
    while (laterBlocks.size() < MAX_ARRIVED_BLOCKS && reader.hasArrivedEvents()) {
      Block block = Objects.requireNonNull(readBlock(reader));
      laterBlocks.add(block);
      index = visitSendableEvents(reader, block, index, visitor);
    }
  }

  /** Passes {@code eventCount} of the loaded events to {@code visitor}, without taking them. */
  void visitLoadedEvents(int eventCount, BlockVisitor visitor)
      throws IOException, InterruptedException {
    visitor.visitBlock(
        peekEvents(eventCount), peekIdentities(eventCount), getEventCount(), this::getLine);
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
    int sendableCount = eventCount - (withholdsLastLine ? 1 : 0);
    visitor.visitBlock(
        Columns.sliceEvents(block.events(), 0, sendableCount),
        sliceIdentities(block.identities(), 0, sendableCount),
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
    if (events == null) {
      return null;
    }
    long[] lines = Arrays.copyOf(source.getLines(), Columns.countEvents(events));
    List<RowIdentity> identities = source.getIdentities();
    if (identities.size() != lines.length) {
      identities =
          identities.stream().filter(row -> Arrays.binarySearch(lines, row.line()) >= 0).toList();
    }
    // Most inputs need only the text hashes, and a read-ahead of their objects would be slow.
    boolean hasOnlyTextHashes =
        identities.isEmpty()
            || (identities.getFirst().columnHashes().length == 0
                && identities.getFirst().otherKeys().isEmpty());
    return new Block(
        events,
        lines,
        hasOnlyTextHashes ? List.of() : identities,
        UnusedColumnDigest.concatenateHashes(identities));
  }

  private static long estimateBytes(List<RowIdentity> identities) {
    return identities.stream()
        .mapToLong(
            row ->
                IDENTITY_BYTES * (1 + row.otherKeys().size() + row.ambiguousNumbers().size())
                    + (long) row.columnHashes().length * Long.BYTES)
        .sum();
  }

  private static List<RowIdentity> sliceIdentities(List<RowIdentity> rows, int start, int count) {
    return rows.isEmpty() ? rows : rows.subList(start, start + count);
  }

  private List<RowIdentity> peekIdentities(int eventCount) {
    return sliceIdentities(loadedIdentities, (int) (getEventCount() - loadedIndex), eventCount);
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
    List<RowIdentity> identities = peekIdentities(eventCount);
    hasIntegerTextIds |= hashedEvents.getTextIds().size() != events.getTextIds().size();
    // The serial SHA-256 limits the rate of produce, so the checksums run on another thread.
    ForkJoinTask<long[]> checksumTask =
        ForkJoinTask.adapt(() -> EventChecksums.hashEvents(hashedEvents)).fork();
    digest.addEvents(hashedEvents);
    addedDigest.addEvents(events, firstIndex);
    keyDigests.addEvents(events, identities, firstIndex);
    columnDigests.addRows(identities, firstIndex);
    unusedDigest.addRows(
        loadedTextHashes, (int) (firstIndex - loadedIndex), eventCount, firstIndex);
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
      int eventCount = (int) Math.min(loadedCount, eventIndex - firstIndex);
      List<RowIdentity> identities = peekIdentities(eventCount);
      keyCheck.addCommittedRows(
          layout, takeEvents(eventCount), identities, firstIndex, reader::hasEmptyId);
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
        checksums.addSums(addedDigest.computeChecksums(sentEpoch)),
        columns,
        hashTextIds(),
        layout.hasIdColumn() ? digest.computeIdsHash() : InputCursor.NO_IDS_HASH,
        keyDigests.getLabelPresenceHash(),
        layout.hasIdColumn() ? List.of() : columnDigests.listHashes(),
        unusedDigest.computeHash(),
        new InputProgress(getEventCount(), token),
        epochStarts,
        false);
  }

  /** Returns whether {@code cursor} describes exactly the taken rows. */
  boolean matchesCursor(InputCursor cursor) {
    return getEventCount() == 0
        || (matchesValues(cursor)
            && matchesIdSpelling(cursor)
            && !keyDigests.lacksCurrentLabel()
            && listChangedColumns(cursor).isEmpty()
            && listUnverifiedKeyColumns(cursor).isEmpty());
  }

  /** Returns whether {@code cursor} is known to have the streams and ids of the taken events. */
  boolean matchesIds(InputCursor cursor) {
    return keyDigests.matchesIds(cursor, matchesAddedFeatures(cursor))
        && listUnverifiedKeyColumns(cursor).isEmpty();
  }

  /** Returns whether the ids differ from those of {@code cursor} only as 007 does from 7. */
  boolean hasRespelledIds(InputCursor cursor) {
    return cursor.idsHash().equals(digest.computeIdsHash()) && !matchesIdSpelling(cursor);
  }

  /** Like {@link #matchesIds}, and the same events must have a label. */
  boolean matchesKeys(InputCursor cursor) {
    return matchesIds(cursor) && !hasOtherLabelledRows(cursor);
  }

  /** Returns whether a taken event is known to have gained or lost a label since {@code cursor}. */
  boolean hasOtherLabelledRows(InputCursor cursor) {
    return keyDigests.hasOtherLabelledRows(cursor)
        || (keyDigests.lacksCurrentLabel() && matchesValues(cursor));
  }

  /** Returns the names of the unhashed columns that differ from those of {@code cursor}. */
  List<String> listChangedColumns(InputCursor cursor) {
    return columnDigests.listChangedNames(cursor.columnHashes());
  }

  /** See {@link UnusedColumnDigest#hasOtherText}. */
  boolean hasOtherUnusedText(InputCursor cursor) {
    return unusedDigest.hasOtherText(cursor);
  }

  /** Returns the names of {@link UnusedColumnDigest#listUnverifiedKeyColumns}. */
  List<String> listUnverifiedKeyColumns(InputCursor cursor) {
    return unusedDigest.listUnverifiedKeyColumns(cursor).stream()
        .map(reader.getHeader().names()::get)
        .toList();
  }

  boolean matchesIdSpelling(InputCursor cursor) {
    return cursor.textIdHash().isEmpty()
        ? !hasIntegerTextIds
        : cursor.textIdHash().equals(hashTextIds());
  }

  /** Returns whether the taken events are those of {@code cursor}, with 007 as the id 7. */
  boolean matchesValues(InputCursor cursor) {
    return matchesAddedFeatures(cursor) && cursor.prefixHash().equals(digest.computeHash());
  }

  private boolean matchesAddedFeatures(InputCursor cursor) {
    ColumnState columns = cursor.columns();
    return layout.hasColumnsOf(cursor)
        && (columns == null
            || columns.addedFeaturesHash().equals(addedDigest.computeHash(columns.sentEpoch())));
  }

  /** Returns the index of the only taken event that differs from {@code cursor}, if it is known. */
  OptionalLong findChangedIndex(InputCursor cursor) {
    EventChecksums committedSums = cursor.checksums();
    if (committedSums == null) {
      return OptionalLong.empty();
    }
    int sentEpoch = cursor.columns() == null ? 0 : cursor.columns().sentEpoch();
    OptionalLong index =
        checksums
            .addSums(addedDigest.computeChecksums(sentEpoch))
            .findChangedIndex(committedSums, getEventCount());
    // The checksums of an earlier release omit the added features.
    return index.isPresent() ? index : checksums.findChangedIndex(committedSums, getEventCount());
  }

  private ByteString hashTextIds() {
    return PrefixDigest.combineDigests(textIdDigest.listDigests());
  }
}
