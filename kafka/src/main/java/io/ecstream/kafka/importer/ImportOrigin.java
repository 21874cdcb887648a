package io.ecstream.kafka.importer;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import io.ecstream.kafka.loss.TopicPosition;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Optional;

/**
 * The cursor of an import's own producer id, which never changes. Each shard has a further id, and
 * starts at {@code startCursor} until that has a cursor.
 *
 * <pre>
 * int8      2
 * byte[16]  topic id
 * int64     the negated format, -11
 * int64     token
 * byte[]    start cursor, a {@link TopicPosition}
 * </pre>
 *
 * Releases 0.2.0 and 0.3.0 read this as format 2 with a negative offset, and fail. They would
 * ignore another first byte if the id has no events, and send the topic again.
 *
 * @param token is part of the further ids, so an id that is deleted and used again gets new ones
 */
record ImportOrigin(long token, ByteString startCursor) {
  private static final long FORMAT = 11;
  private static final int PREFIX_BYTES = TopicPosition.HEADER_BYTES + 2 * Long.BYTES;

  static ImportOrigin createAt(long token, TopicPosition position) {
    return new ImportOrigin(token, position.toCursor(Producer.MAX_CURSOR_BYTES - PREFIX_BYTES));
  }

  /** The upper half of the token is a hash of {@code previousClusterId}, and the rest is random. */
  static ImportOrigin createMoved(String previousClusterId, TopicPosition position) {
    long upperBits = (long) previousClusterId.hashCode() << Integer.SIZE;
    return createAt(upperBits | Integer.toUnsignedLong(new SecureRandom().nextInt()), position);
  }

  boolean isMovedFrom(String previousClusterId) {
    return token >> Integer.SIZE == previousClusterId.hashCode();
  }

  /** Returns empty if {@code cursor} is not an origin. */
  static Optional<ImportOrigin> parseCursor(ByteString cursor) {
    if (cursor.size() <= PREFIX_BYTES || cursor.byteAt(0) != TopicPosition.FORMAT_WITHOUT_EPOCHS) {
      return Optional.empty();
    }
    ByteBuffer fields = cursor.substring(TopicPosition.HEADER_BYTES).asReadOnlyByteBuffer();
    long format = -fields.getLong();
    if (format <= 0) {
      return Optional.empty();
    }
    if (format != FORMAT) {
      throw TopicPosition.createFormatException(format);
    }
    return Optional.of(new ImportOrigin(fields.getLong(), cursor.substring(PREFIX_BYTES)));
  }

  ByteString toCursor() {
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES).put(TopicPosition.FORMAT_WITHOUT_EPOCHS);
    startCursor.substring(1, TopicPosition.HEADER_BYTES).copyTo(prefix);
    return ByteString.copyFrom(prefix.putLong(-FORMAT).putLong(token).flip()).concat(startCursor);
  }
}
