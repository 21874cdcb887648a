package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.CommittedPrefix;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector.CommittedState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The producer cursor that describes the first rows of an input, skipped ones included. Big-endian:
 *
 * <pre>
 * int8      format version: 17, or 15 without columnHashes
 * int64     emptyRows.start + 1; 0 stands for the committed sequence
 * int8      emptyRows.hasEvents
 * int64     labelPresenceHash
 * int8      the number of columnHashes
 * int48     unusedColumnsHash
 * byte[16]  prefixHash                   format version 1 ends here
 * int64     checksums.sum
 * int64     checksums.weightedSum        format version 3 ends here
 * int32     columns.hashedEpoch
 * int32     columns.sentEpoch
 * int32     columns.namesHash
 * byte[16]  columns.addedFeaturesHash    format version 6 ends here
 * byte[16]  textIdHash                   format version 9 ends here
 * byte[16]  idsHash
 * int64     the number of skipped rows, which is progress.rowCount - the committed sequence
 * int64     progress.token
 * repeated  int64 of each of columnHashes
 * repeated  int32 epoch and int64 row of each of epochStarts
 * </pre>
 *
 * @param emptyRows releases up to b1ccc64b skipped every such row, and wrote zeros or no field
 * @param prefixHash covers an id such as 007 as its integer; empty for an empty cursor
 * @param textIdHash covers the text ids as they are
 * @param idsHash covers only the streams and ids; {@link #NO_IDS_HASH} without an id column, and in
 *     earlier format versions
 * @param labelPresenceHash null in earlier format versions
 * @param columnHashes see {@link ColumnDigests}; none for an input with ids
 * @param unusedColumnsHash see {@link UnusedColumnDigest}; earlier releases wrote and ignore zeros
 * @param progress in earlier format versions, its token is the start of {@code prefixHash}
 */
record InputCursor(
    EmptyRows emptyRows,
    ByteString prefixHash,
    @Nullable EventChecksums checksums,
    @Nullable ColumnState columns,
    ByteString textIdHash,
    ByteString idsHash,
    @Nullable Long labelPresenceHash,
    List<Long> columnHashes,
    long unusedColumnsHash,
    InputProgress progress,
    List<EpochStart> epochStarts,
    boolean hasEarlierFormat) {
  /** The features epochs and column names of an {@link InputLayout}, and its added features. */
  record ColumnState(int hashedEpoch, int sentEpoch, int namesHash, ByteString addedFeaturesHash) {}

  /**
   * How the events were counted.
   *
   * @param start the event index from which a row of empty values is an event
   * @param hasEvents whether one of the events is such a row
   */
  record EmptyRows(long start, boolean hasEvents) {}

  /** The rows from {@code row} on were sent with the columns that the job of {@code epoch} has. */
  record EpochStart(int epoch, long row) {}

  static final ByteString NO_IDS_HASH = ByteString.copyFrom(new byte[PrefixDigest.HASH_BYTES]);

  private static final int FORMAT_VERSION = 15;
  private static final int VERSION_WITH_COLUMN_HASHES = 17;
  private static final int FIRST_VERSION_WITH_EMPTY_ROWS = 9;
  private static final int LABEL_PRESENCE_OFFSET = 10;
  private static final int COLUMN_COUNT_OFFSET = 18;
  private static final long UNUSED_COLUMNS_MASK =
      (1L << (UnusedColumnDigest.HASH_BYTES * Byte.SIZE)) - 1;
  private static final int PREFIX_HASH_OFFSET = 25;
  private static final int CHECKSUMS_OFFSET = PREFIX_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int COLUMNS_OFFSET = CHECKSUMS_OFFSET + 2 * Long.BYTES;
  private static final int ADDED_HASH_OFFSET = COLUMNS_OFFSET + 3 * Integer.BYTES;
  private static final int TEXT_ID_HASH_OFFSET = ADDED_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int IDS_HASH_OFFSET = TEXT_ID_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int EPOCHS_OFFSET =
      IDS_HASH_OFFSET + PrefixDigest.HASH_BYTES + 2 * Long.BYTES;
  private static final int EPOCH_START_BYTES = Integer.BYTES + Long.BYTES;
  private static final Map<Integer, Integer> EARLIER_SIZES_BY_VERSION =
      Map.of(1, CHECKSUMS_OFFSET, 3, COLUMNS_OFFSET, 6, TEXT_ID_HASH_OFFSET, 9, IDS_HASH_OFFSET);

  static final int MAX_EPOCH_STARTS =
      (Producer.MAX_CURSOR_BYTES - EPOCHS_OFFSET - ColumnDigests.MAX_HASH_COUNT * Long.BYTES)
          / EPOCH_START_BYTES;

  /** The cursor of a producer id without events. */
  static final InputCursor EMPTY = parseCursor(new CommittedState("", 0, ByteString.EMPTY));

  /** Throws {@link CursorVersionException} if the cursor of {@code state} has another format. */
  static InputCursor parseCursor(CommittedState state) {
    ByteString cursor = state.cursor();
    long sequence = state.committedSequence();
    if (cursor.isEmpty()) {
      return new InputCursor(
          new EmptyRows(0, false),
          cursor,
          null,
          null,
          cursor,
          NO_IDS_HASH,
          null,
          List.of(),
          UnusedColumnDigest.ABSENT_HASH,
          new InputProgress(sequence, 0),
          List.of(),
          false);
    }
    ByteBuffer fields = cursor.asReadOnlyByteBuffer().slice();
    int version = fields.get();
    boolean hasCurrentFormat = version == FORMAT_VERSION || version == VERSION_WITH_COLUMN_HASHES;
    int columnCount =
        version == VERSION_WITH_COLUMN_HASHES && cursor.size() >= EPOCHS_OFFSET
            ? Byte.toUnsignedInt(fields.get(COLUMN_COUNT_OFFSET))
            : 0;
    int epochBytes = cursor.size() - EPOCHS_OFFSET - columnCount * Long.BYTES;
    if (hasCurrentFormat
        ? epochBytes < 0 || epochBytes % EPOCH_START_BYTES != 0
        : EARLIER_SIZES_BY_VERSION.getOrDefault(version, 0) != cursor.size()) {
      throw new CursorVersionException(state);
    }
    long startField = version >= FIRST_VERSION_WITH_EMPTY_ROWS ? fields.getLong() : 0;
    EmptyRows emptyRows =
        startField == 0
            ? new EmptyRows(sequence, false)
            : new EmptyRows(startField - 1, fields.get() != 0);
    ByteString prefixHash = readHash(fields.position(PREFIX_HASH_OFFSET));
    EventChecksums checksums =
        fields.hasRemaining() ? new EventChecksums(fields.getLong(), fields.getLong()) : null;
    ColumnState columns =
        fields.hasRemaining()
            ? new ColumnState(fields.getInt(), fields.getInt(), fields.getInt(), readHash(fields))
            : null;
    ByteString textIdHash = fields.hasRemaining() ? readHash(fields) : ByteString.EMPTY;
    ByteString idsHash = fields.hasRemaining() ? readHash(fields) : NO_IDS_HASH;
    InputProgress progress =
        fields.hasRemaining()
            ? new InputProgress(sequence + fields.getLong(), fields.getLong())
            : new InputProgress(sequence, fields.getLong(PREFIX_HASH_OFFSET));
    List<Long> columnHashes = Stream.generate(fields::getLong).limit(columnCount).toList();
    List<EpochStart> epochStarts = new ArrayList<>();
    while (fields.hasRemaining()) {
      epochStarts.add(new EpochStart(fields.getInt(), fields.getLong()));
    }
    if (epochStarts.isEmpty()) {
      epochStarts.add(new EpochStart(columns == null ? 0 : columns.sentEpoch(), 0));
    }
    return new InputCursor(
        emptyRows,
        prefixHash,
        checksums,
        columns,
        textIdHash,
        idsHash,
        hasCurrentFormat ? fields.getLong(LABEL_PRESENCE_OFFSET) : null,
        columnHashes,
        hasCurrentFormat
            ? fields.getLong(PREFIX_HASH_OFFSET - Long.BYTES) & UNUSED_COLUMNS_MASK
            : UnusedColumnDigest.ABSENT_HASH,
        progress,
        epochStarts,
        !hasCurrentFormat);
  }

  /** Returns the current format, for a producer id at {@code sequence}. No field may be absent. */
  ByteString encodeCursor(long sequence) {
    EventChecksums sums = Objects.requireNonNull(checksums);
    ColumnState state = Objects.requireNonNull(columns);
    ByteBuffer bytes =
        ByteBuffer.allocate(
                EPOCHS_OFFSET
                    + columnHashes.size() * Long.BYTES
                    + epochStarts.size() * EPOCH_START_BYTES)
            .put((byte) (columnHashes.isEmpty() ? FORMAT_VERSION : VERSION_WITH_COLUMN_HASHES))
            .putLong(emptyRows.start() + 1)
            .put((byte) (emptyRows.hasEvents() ? 1 : 0))
            .putLong(Objects.requireNonNull(labelPresenceHash))
            .put((byte) columnHashes.size())
            .putShort((short) (unusedColumnsHash >>> Integer.SIZE))
            .putInt((int) unusedColumnsHash)
            .put(prefixHash.toByteArray())
            .putLong(sums.sum())
            .putLong(sums.weightedSum())
            .putInt(state.hashedEpoch())
            .putInt(state.sentEpoch())
            .putInt(state.namesHash())
            .put(state.addedFeaturesHash().toByteArray())
            .put(textIdHash.toByteArray())
            .put(idsHash.toByteArray())
            .putLong(progress.rowCount() - sequence)
            .putLong(progress.token());
    columnHashes.forEach(bytes::putLong);
    epochStarts.forEach(start -> bytes.putInt(start.epoch()).putLong(start.row()));
    return ByteString.copyFrom(bytes.flip());
  }

  /** Returns whether the input is known to have been sent without an id column. */
  boolean lacksIds() {
    return !hasEarlierFormat && !prefixHash.isEmpty() && idsHash.equals(NO_IDS_HASH);
  }

  long getRowCount() {
    return progress.rowCount();
  }

  CommittedPrefix getPrefix() {
    return new CommittedPrefix(progress.rowCount(), emptyRows.start());
  }

  private static ByteString readHash(ByteBuffer fields) {
    return ByteString.copyFrom(fields, PrefixDigest.HASH_BYTES);
  }
}
