package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The producer cursor that describes the first events of an input. Big-endian:
 *
 * <pre>
 * int8      format version, 3
 * byte[16]  hash of the first event
 * int64     event count
 * byte[16]  hash of that many events
 * int64     checksums.sum
 * int64     checksums.weightedSum
 * </pre>
 *
 * @param checksums null in format version 1, which ends before them
 */
record InputCursor(ByteString prefixHash, @Nullable EventChecksums checksums) {
  private static final byte FORMAT_VERSION = 3;
  private static final int PREFIX_HASH_OFFSET = 1 + PrefixDigest.HASH_BYTES + Long.BYTES;
  private static final int CHECKSUMS_OFFSET = PREFIX_HASH_OFFSET + PrefixDigest.HASH_BYTES;
  private static final int CURSOR_BYTES = CHECKSUMS_OFFSET + 2 * Long.BYTES;

  static ByteString encodeCursor(
      ByteString firstEventHash, PrefixDigest digest, EventChecksums checksums) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(CURSOR_BYTES)
            .put(FORMAT_VERSION)
            .put(firstEventHash.toByteArray())
            .putLong(digest.getEventCount())
            .put(digest.computeHash().toByteArray())
            .putLong(checksums.sum())
            .putLong(checksums.weightedSum())
            .flip());
  }

  /** Returns null if {@code cursor} has another format. */
  static @Nullable InputCursor parseCursor(ByteString cursor) {
    EventChecksums checksums = null;
    if (cursor.size() == CURSOR_BYTES && cursor.byteAt(0) == FORMAT_VERSION) {
      ByteBuffer fields = cursor.substring(CHECKSUMS_OFFSET).asReadOnlyByteBuffer();
      checksums = new EventChecksums(fields.getLong(), fields.getLong());
    } else if (cursor.size() != CHECKSUMS_OFFSET || cursor.byteAt(0) != 1) {
      return null;
    }
    return new InputCursor(cursor.substring(PREFIX_HASH_OFFSET, CHECKSUMS_OFFSET), checksums);
  }
}
