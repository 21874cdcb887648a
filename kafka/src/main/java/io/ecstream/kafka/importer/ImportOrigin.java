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
 * int64     the negated format, -11, or -22 if the tokens differ
 * int64     token
 * int64     letter token, only in format 22
 * byte[]    start cursor, a {@link TopicPosition}
 * </pre>
 *
 * Releases 0.2.0 and 0.3.0 read this as format 2 with a negative offset, and fail. They would
 * ignore another first byte if the id has no events, and send the topic again.
 *
 * @param token is part of the further ids, so an id that is deleted and used again gets new ones
 * @param letterToken is part of the ids of the {@link DeadLetterWriter}s, which a move keeps
 */
record ImportOrigin(long token, long letterToken, ByteString startCursor) {
  private static final long FORMAT = 11;
  private static final long FORMAT_WITH_LETTER_TOKEN = 22;
  private static final int PREFIX_BYTES = TopicPosition.HEADER_BYTES + 2 * Long.BYTES;
  private static final int MAX_PREFIX_BYTES = PREFIX_BYTES + Long.BYTES;

  static ImportOrigin createAt(long token, TopicPosition position) {
    return new ImportOrigin(
        token, token, position.toCursor(Producer.MAX_CURSOR_BYTES - PREFIX_BYTES));
  }

  /** The upper half of the token is a hash of {@code previousClusterId}, and the rest is random. */
  ImportOrigin createMoved(String previousClusterId, TopicPosition position) {
    long upperBits = (long) previousClusterId.hashCode() << Integer.SIZE;
    return new ImportOrigin(
        upperBits | Integer.toUnsignedLong(new SecureRandom().nextInt()),
        letterToken,
        position.toCursor(Producer.MAX_CURSOR_BYTES - MAX_PREFIX_BYTES));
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
    if (format != FORMAT && format != FORMAT_WITH_LETTER_TOKEN) {
      throw TopicPosition.createFormatException(format);
    }
    long token = fields.getLong();
    long letterToken = format == FORMAT ? token : fields.getLong();
    return Optional.of(new ImportOrigin(token, letterToken, ByteString.copyFrom(fields)));
  }

  ByteString toCursor() {
    ByteBuffer prefix =
        ByteBuffer.allocate(MAX_PREFIX_BYTES).put(TopicPosition.FORMAT_WITHOUT_EPOCHS);
    startCursor.substring(1, TopicPosition.HEADER_BYTES).copyTo(prefix);
    if (letterToken == token) {
      prefix.putLong(-FORMAT).putLong(token);
    } else {
      prefix.putLong(-FORMAT_WITH_LETTER_TOKEN).putLong(token).putLong(letterToken);
    }
    return ByteString.copyFrom(prefix.flip()).concat(startCursor);
  }
}
