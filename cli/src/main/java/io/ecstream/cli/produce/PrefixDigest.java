package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A running hash of the events read so far. Each column has its own digest, so the value depends
 * neither on request boundaries nor on the spelling of the CSV. The cursor is, big-endian:
 *
 * <pre>
 * int8      format version, 1
 * int64     event count
 * byte[32]  SHA-256 of the SHA-256 digests of the six columns
 * </pre>
 */
final class PrefixDigest {
  private static final byte FORMAT_VERSION = 1;
  private static final int CURSOR_BYTES = 1 + Long.BYTES + 32;
  private static final int COLUMN_COUNT = 6;

  private final List<MessageDigest> columnDigests =
      Stream.generate(PrefixDigest::createDigest).limit(COLUMN_COUNT).toList();
  private long eventCount;

  void addEvents(EventColumns events) {
    List<ByteString> columns =
        List.of(
            events.getStreamLengths(),
            events.getStreamNames(),
            events.getEventIds(),
            events.getLabels(),
            events.getSampleWeights(),
            events.getFeatures());
    for (int index = 0; index < COLUMN_COUNT; index++) {
      columnDigests.get(index).update(columns.get(index).asReadOnlyByteBuffer());
    }
    eventCount += Columns.countEvents(events);
  }

  long getEventCount() {
    return eventCount;
  }

  byte[] computeHash() {
    MessageDigest combined = createDigest();
    try {
      for (MessageDigest digest : columnDigests) {
        combined.update(((MessageDigest) digest.clone()).digest());
      }
    } catch (CloneNotSupportedException e) {
      throw new AssertionError("the JDK's SHA-256 is cloneable", e);
    }
    return combined.digest();
  }

  ByteString toCursor() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(CURSOR_BYTES)
            .put(FORMAT_VERSION)
            .putLong(eventCount)
            .put(computeHash())
            .flip());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
