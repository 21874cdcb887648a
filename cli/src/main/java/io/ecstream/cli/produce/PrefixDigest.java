package io.ecstream.cli.produce;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A running SHA-256 hash of events. Each column has its own digest, so the hash depends neither on
 * request boundaries nor on the spelling of the CSV. Served predictions are not hashed: they affect
 * no prediction, and release 0.2.0 ignored their column.
 */
final class PrefixDigest {
  static final int HASH_BYTES = 16;

  private static final int COLUMN_COUNT = 6;

  /** The first columns are the stream lengths, the stream names and the integer ids. */
  private static final int ID_COLUMN_COUNT = 3;

  private final List<MessageDigest> columnDigests =
      Stream.generate(PrefixDigest::createDigest).limit(COLUMN_COUNT).toList();
  private final TextIdDigest textIdDigest = new TextIdDigest();
  private long eventCount;

  static ByteString hashEvents(EventColumns events) {
    PrefixDigest digest = new PrefixDigest();
    digest.addEvents(events);
    return digest.computeHash();
  }

  void addEvents(EventColumns events) {
    List<ByteBuffer> columns =
        List.of(
            events.getStreamLengths().asReadOnlyByteBuffer(),
            events.getStreamNames().asReadOnlyByteBuffer(),
            events.getEventIds().asReadOnlyByteBuffer(),
            events.getLabels().asReadOnlyByteBuffer(),
            listExplicitWeights(events),
            events.getFeatures().asReadOnlyByteBuffer());
    for (int index = 0; index < COLUMN_COUNT; index++) {
      columnDigests.get(index).update(columns.get(index));
    }
    textIdDigest.addEvents(events, eventCount);
    eventCount += Columns.countEvents(events);
  }

  long getEventCount() {
    return eventCount;
  }

  ByteString computeHash() {
    return combineDigests(Iterables.concat(columnDigests, textIdDigest.listDigests()));
  }

  /** Returns the hash of only the streams and ids. */
  ByteString computeIdsHash() {
    return combineDigests(
        Iterables.concat(columnDigests.subList(0, ID_COLUMN_COUNT), textIdDigest.listDigests()));
  }

  /** Returns the hash of the current values of {@code digests}, which remain unchanged. */
  static ByteString combineDigests(Iterable<MessageDigest> digests) {
    MessageDigest combined = createDigest();
    try {
      for (MessageDigest digest : digests) {
        combined.update(((MessageDigest) digest.clone()).digest());
      }
    } catch (CloneNotSupportedException e) {
      throw new AssertionError("the JDK's SHA-256 is cloneable", e);
    }
    return ByteString.copyFrom(Arrays.copyOf(combined.digest(), HASH_BYTES));
  }

  /** Returns index and value of each weight other than 1, since a column of ones can be absent. */
  private ByteBuffer listExplicitWeights(EventColumns events) {
    ByteBuffer weights = Columns.viewColumn(events.getSampleWeights());
    ByteBuffer entries = ByteBuffer.allocate(2 * weights.remaining());
    for (long eventIndex = eventCount; weights.hasRemaining(); eventIndex++) {
      double weight = weights.getDouble();
      if (weight != 1) {
        entries.putLong(eventIndex).putDouble(weight);
      }
    }
    return entries.flip();
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
