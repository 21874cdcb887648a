package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.Uuid;

/**
 * The next offset of each partition of a topic. As a producer cursor it is, big-endian:
 *
 * <pre>
 * int8      format, 2 (1 is the cursor of a CSV)
 * byte[16]  topic id, which changes when a topic is deleted and created again
 * int64[]   the next offset of partition 0, 1, ...
 * </pre>
 */
final class TopicPosition {
  /** As many as fit a cursor of 4096 bytes. */
  static final int MAX_PARTITION_COUNT = 500;

  private static final byte FORMAT = 2;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  private final Uuid topicId;
  private long[] nextOffsets = {};

  /** Creates a position that has no partitions yet. */
  TopicPosition(Uuid topicId) {
    this.topicId = topicId;
  }

  /** Loads {@code cursor}, and returns false if it does not belong to this topic. */
  boolean loadCursor(ByteString cursor) {
    if (!cursor.startsWith(toCursor().substring(0, HEADER_BYTES))) {
      return false;
    }
    nextOffsets = new long[(cursor.size() - HEADER_BYTES) / Long.BYTES];
    cursor.substring(HEADER_BYTES).asReadOnlyByteBuffer().asLongBuffer().get(nextOffsets);
    return true;
  }

  ByteString toCursor() {
    ByteBuffer cursor = ByteBuffer.allocate(HEADER_BYTES + nextOffsets.length * Long.BYTES);
    cursor.put(FORMAT);
    cursor.putLong(topicId.getMostSignificantBits()).putLong(topicId.getLeastSignificantBits());
    cursor.asLongBuffer().put(nextOffsets);
    return ByteString.copyFrom(cursor.rewind());
  }

  Uuid getTopicId() {
    return topicId;
  }

  int getPartitionCount() {
    return nextOffsets.length;
  }

  void addPartition(long firstOffset) {
    nextOffsets = Arrays.copyOf(nextOffsets, nextOffsets.length + 1);
    nextOffsets[nextOffsets.length - 1] = firstOffset;
  }

  long getNextOffset(int partition) {
    return nextOffsets[partition];
  }

  void setNextOffset(int partition, long offset) {
    nextOffsets[partition] = offset;
  }
}
