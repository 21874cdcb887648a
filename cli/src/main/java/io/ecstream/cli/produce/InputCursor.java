package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.client.ProducerInspector.CommittedState;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The producer cursor that describes the first events of an input. Big-endian:
 *
 * <pre>
 * int8      format version, 9
 * int64     emptyRows.start + 1; 0 stands for the committed sequence
 * int8      emptyRows.hasEvents
 * byte[15]  zeros, not read
 * byte[16]  prefixHash
 * int64     checksums.sum
 * int64     checksums.weightedSum
 * int32     columns.hashedEpoch
 * int32     columns.sentEpoch
 * int32     columns.namesHash
 * byte[16]  columns.addedFeaturesHash
 * byte[16]  textIdHash
 * </pre>
 *
 * @param emptyRows releases up to b1ccc64b skipped every such row, and wrote zeros or no field
 * @param prefixHash covers an id such as 007 as its integer; empty for an empty cursor
 * @param checksums null in format version 1, which ends before them
 * @param columns null in format versions 1 and 3, which end before them
 * @param textIdHash covers the text ids as they are; empty in format versions 1, 3 and 6
 */
record InputCursor(
    EmptyRows emptyRows,
    ByteString prefixHash,
    @Nullable EventChecksums checksums,
    @Nullable ColumnState columns,
    ByteString textIdHash) {
  /** The features epochs and column names of an {@link InputLayout}, and its added features. */
  record ColumnState(int hashedEpoch, int sentEpoch, int namesHash, ByteString addedFeaturesHash) {}

  /**
   * How the events were counted.
   *
   * @param start the event index from which a row of empty values is an event
   * @param hasEvents whether one of the events is such a row
   */
  record EmptyRows(long start, boolean hasEvents) {}

  private static final int FORMAT_VERSION = 9;
  private static final int PREFIX_HASH_OFFSET = 25;
  private static final int CHECKSUMS_OFFSET = PREFIX_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int COLUMNS_OFFSET = CHECKSUMS_OFFSET + 2 * Long.BYTES;
  private static final int ADDED_HASH_OFFSET = COLUMNS_OFFSET + 3 * Integer.BYTES;
  private static final int TEXT_ID_HASH_OFFSET = ADDED_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int CURSOR_BYTES = TEXT_ID_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final Map<Integer, Integer> SIZES_BY_VERSION =
      Map.of(
          1,
          CHECKSUMS_OFFSET,
          3,
          COLUMNS_OFFSET,
          6,
          TEXT_ID_HASH_OFFSET,
          FORMAT_VERSION,
          CURSOR_BYTES);

  static ByteString encodeCursor(
      EmptyRows emptyRows,
      ByteString prefixHash,
      EventChecksums checksums,
      ColumnState columns,
      ByteString textIdHash) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(CURSOR_BYTES)
            .put((byte) FORMAT_VERSION)
            .putLong(emptyRows.start() + 1)
            .put((byte) (emptyRows.hasEvents() ? 1 : 0))
            .position(PREFIX_HASH_OFFSET)
            .put(prefixHash.toByteArray())
            .putLong(checksums.sum())
            .putLong(checksums.weightedSum())
            .putInt(columns.hashedEpoch())
            .putInt(columns.sentEpoch())
            .putInt(columns.namesHash())
            .put(columns.addedFeaturesHash().toByteArray())
            .put(textIdHash.toByteArray())
            .flip());
  }

  /** Throws {@link CursorVersionException} if the cursor of {@code state} has another format. */
  static InputCursor parseCursor(CommittedState state) {
    ByteString cursor = state.cursor();
    if (cursor.isEmpty()) {
      return new InputCursor(new EmptyRows(0, false), cursor, null, null, cursor);
    }
    if (SIZES_BY_VERSION.getOrDefault((int) cursor.byteAt(0), 0) != cursor.size()) {
      throw new CursorVersionException(state);
    }
    ByteBuffer fields = cursor.substring(CHECKSUMS_OFFSET).asReadOnlyByteBuffer();
    ByteBuffer start = cursor.asReadOnlyByteBuffer();
    long startField = start.get() == FORMAT_VERSION ? start.getLong() : 0;
    return new InputCursor(
        startField == 0
            ? new EmptyRows(state.committedSequence(), false)
            : new EmptyRows(startField - 1, start.get() != 0),
        cursor.substring(PREFIX_HASH_OFFSET, CHECKSUMS_OFFSET),
        fields.hasRemaining() ? new EventChecksums(fields.getLong(), fields.getLong()) : null,
        fields.hasRemaining()
            ? new ColumnState(
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                ByteString.copyFrom(fields, PrefixDigest.HASH_BYTES))
            : null,
        ByteString.copyFrom(fields));
  }
}
