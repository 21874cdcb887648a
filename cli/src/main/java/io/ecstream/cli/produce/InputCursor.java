package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The producer cursor that describes the first events of an input. Big-endian:
 *
 * <pre>
 * int8      format version, 6
 * byte[16]  hash of the first event
 * int64     event count
 * byte[16]  hash of that many events
 * int64     checksums.sum
 * int64     checksums.weightedSum
 * int32     columns.hashedEpoch
 * int32     columns.sentEpoch
 * int32     columns.namesHash
 * byte[16]  columns.addedFeaturesHash
 * </pre>
 *
 * @param checksums null in format version 1, which ends before them
 * @param columns null in format versions 1 and 3, which end before them
 */
record InputCursor(
    ByteString prefixHash, @Nullable EventChecksums checksums, @Nullable ColumnState columns) {
  /** The features epochs and column names of an {@link InputLayout}, and its added features. */
  record ColumnState(int hashedEpoch, int sentEpoch, int namesHash, ByteString addedFeaturesHash) {}

  private static final byte FORMAT_VERSION = 6;
  private static final int PREFIX_HASH_OFFSET = 1 + PrefixDigest.HASH_BYTES + Long.BYTES;
  private static final int CHECKSUMS_OFFSET = PREFIX_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int COLUMNS_OFFSET = CHECKSUMS_OFFSET + 2 * Long.BYTES;
  private static final int ADDED_HASH_OFFSET = COLUMNS_OFFSET + 3 * Integer.BYTES;
  private static final int CURSOR_BYTES = ADDED_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final Map<Integer, Byte> VERSIONS_BY_SIZE =
      Map.of(CHECKSUMS_OFFSET, (byte) 1, COLUMNS_OFFSET, (byte) 3, CURSOR_BYTES, FORMAT_VERSION);

  static ByteString encodeCursor(
      ByteString firstEventHash,
      PrefixDigest digest,
      EventChecksums checksums,
      ColumnState columns) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(CURSOR_BYTES)
            .put(FORMAT_VERSION)
            .put(firstEventHash.toByteArray())
            .putLong(digest.getEventCount())
            .put(digest.computeHash().toByteArray())
            .putLong(checksums.sum())
            .putLong(checksums.weightedSum())
            .putInt(columns.hashedEpoch())
            .putInt(columns.sentEpoch())
            .putInt(columns.namesHash())
            .put(columns.addedFeaturesHash().toByteArray())
            .flip());
  }

  /** Returns null if {@code cursor} has another format. */
  static @Nullable InputCursor parseCursor(ByteString cursor) {
    Byte version = VERSIONS_BY_SIZE.get(cursor.size());
    if (version == null || cursor.byteAt(0) != version) {
      return null;
    }
    ByteBuffer fields = cursor.substring(CHECKSUMS_OFFSET).asReadOnlyByteBuffer();
    return new InputCursor(
        cursor.substring(PREFIX_HASH_OFFSET, CHECKSUMS_OFFSET),
        fields.hasRemaining() ? new EventChecksums(fields.getLong(), fields.getLong()) : null,
        fields.hasRemaining()
            ? new ColumnState(
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                cursor.substring(ADDED_HASH_OFFSET))
            : null);
  }

  /** Returns null if the format of {@code cursor} has no column state. */
  static @Nullable ColumnState parseColumnState(ByteString cursor) {
    InputCursor parsed = parseCursor(cursor);
    return parsed == null ? null : parsed.columns();
  }
}
