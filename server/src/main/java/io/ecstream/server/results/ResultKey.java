package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The key of a stored ResultBatch, in big-endian order:
 *
 * <pre>
 * int64 firstOffset | int64 endOffset | int32 sinkPair | int32 skipCount
 * </pre>
 *
 * <p>Trailing 32-bit fields are absent if 0.
 *
 * @param skipCount the number of skips of lost input that preceded the storing of the results
 */
public record ResultKey(long firstOffset, long endOffset, int sinkPair, int skipCount) {
  public static ResultKey parseKey(ByteString bytes) {
    ByteBuffer key = bytes.asReadOnlyByteBuffer();
    return new ResultKey(key.getLong(), key.getLong(), readOptionalInt(key), readOptionalInt(key));
  }

  public ByteString toBytes() {
    ByteBuffer key =
        ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES)
            .putLong(firstOffset)
            .putLong(endOffset);
    if (sinkPair != 0 || skipCount != 0) {
      key.putInt(sinkPair);
    }
    return ByteString.copyFrom((skipCount == 0 ? key : key.putInt(skipCount)).flip());
  }

  private static int readOptionalInt(ByteBuffer key) {
    return key.hasRemaining() ? key.getInt() : 0;
  }
}
