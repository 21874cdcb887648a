package io.ecstream.kafka.loss;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.ecstream.client.Producer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The next offset of each partition of a topic, with the leader epoch of the record before it. A
 * partition with unread records also has a backlog end: a high watermark that the import has
 * observed, with the leader epoch at that time. As a producer cursor it is:
 *
 * <pre>
 * int8      format, 5
 * byte[16]  topic id, big-endian, which changes when a topic is deleted and created again
 * varint    partition count
 * for partition 0, 1, ...
 *   varint  next offset
 *   varint  leader epoch + 1, or 0 if it is unknown
 * for as many backlog ends as fit
 *   varint  partition
 *   varint  offset
 *   varint  leader epoch + 1
 * for as many next offsets as fit whose epoch is that of a record that was read
 *   varint  partition + 512
 *   varint  next offset
 *   varint  leader epoch + 1
 * for as many {@link RecordFingerprint}s of the last records that were read as fit
 *   varint  partition + 512
 *   varint  offset, which is not the next offset, so earlier releases ignore the entry
 *   varint  hash, at least 2^31
 * </pre>
 *
 * Format 2 has only a big-endian int64 offset per partition.
 */
public final class TopicPosition {
  /** As many as fit a cursor of 4096 bytes, with offsets below 2^42 and epochs below 16,383. */
  public static final int MAX_PARTITION_COUNT = 500;

  /** Partition p belongs to the shard p modulo this count. Part of the stored format. */
  public static final int SHARD_COUNT = 8;

  private static final byte FORMAT = 5;
  public static final byte FORMAT_WITHOUT_EPOCHS = 2;
  public static final int HEADER_BYTES = 1 + 2 * Long.BYTES;
  private static final int MAX_BACKLOG_END_BYTES = 2 + 10 + 5;

  private static final int READ_OFFSET_INDEX_BASE = 512;

  /** The metadata of an offset whose epoch is that of a record that was read. */
  private static final String READ_METADATA = "read";

  private final Uuid topicId;
  private final List<OffsetAndMetadata> nextOffsets = new ArrayList<>();
  private final Map<Integer, OffsetAndMetadata> backlogEnds = new TreeMap<>();
  private final Map<Integer, RecordFingerprint> lastRecords = new TreeMap<>();

  /** Creates a position that has no partitions yet. */
  public TopicPosition(Uuid topicId) {
    this.topicId = topicId;
  }

  /**
   * Adds the partitions of {@code cursor}. Returns false if it is empty or that of another topic.
   *
   * @throws IllegalArgumentException if it has an unknown format
   */
  public boolean loadCursor(ByteString cursor) {
    if (!cursor.isEmpty()
        && cursor.byteAt(0) != FORMAT
        && cursor.byteAt(0) != FORMAT_WITHOUT_EPOCHS) {
      throw createFormatException(Byte.toUnsignedInt(cursor.byteAt(0)));
    }
    if (cursor.startsWith(createHeader(FORMAT_WITHOUT_EPOCHS))) {
      LongBuffer offsets = cursor.substring(HEADER_BYTES).asReadOnlyByteBuffer().asLongBuffer();
      while (offsets.hasRemaining()) {
        addPartition(offsets.get());
      }
      return true;
    }
    if (!cursor.startsWith(createHeader(FORMAT))) {
      return false;
    }
    CodedInputStream input = cursor.substring(HEADER_BYTES).newCodedInput();
    try {
      for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
        nextOffsets.add(decodeOffset(input.readUInt64(), input.readUInt32()));
      }
      while (!input.isAtEnd()) {
        int index = input.readUInt32();
        long offsetValue = input.readUInt64();
        int epochOrHash = input.readUInt32();
        OffsetAndMetadata offset = decodeOffset(offsetValue, epochOrHash);
        int readPartition = index - READ_OFFSET_INDEX_BASE;
        if (readPartition < 0) {
          backlogEnds.put(index, offset);
        } else if (epochOrHash < 0) {
          lastRecords.put(readPartition, new RecordFingerprint(offsetValue, epochOrHash));
        } else if (offset.equals(nextOffsets.get(readPartition))) {
          nextOffsets.set(readPartition, markAsRead(offset));
        }
      }
    } catch (IOException e) {
      throw new KafkaException(
          "the producer's cursor is malformed; pass an unused --producer-id", e);
    }
    return true;
  }

  /** Decodes a result of {@link #toCursor}, whichever topic it has. */
  public static TopicPosition decodeCursor(ByteString cursor) {
    ByteBuffer id = cursor.substring(1).asReadOnlyByteBuffer();
    TopicPosition position = new TopicPosition(new Uuid(id.getLong(), id.getLong()));
    position.loadCursor(cursor);
    return position;
  }

  public Uuid getTopicId() {
    return topicId;
  }

  public static IllegalArgumentException createFormatException(long format) {
    return new IllegalArgumentException(
        "the producer id has a cursor of format version %d, which this release of kafka import cannot read, so it is unknown which records are committed. Nothing was sent. Continue with the release or program that wrote the cursor"
            .formatted(format));
  }

  public ByteString toCursor() {
    return toCursor(Producer.MAX_CURSOR_BYTES);
  }

  public ByteString toCursor(int maxBytes) {
    byte[] cursor = new byte[maxBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(cursor);
    try {
      output.writeRawBytes(createHeader(FORMAT));
      output.writeUInt32NoTag(nextOffsets.size());
      for (OffsetAndMetadata next : nextOffsets) {
        writeOffset(output, next);
      }
      for (Map.Entry<Integer, OffsetAndMetadata> end : backlogEnds.entrySet()) {
        if (output.spaceLeft() >= MAX_BACKLOG_END_BYTES) {
          output.writeUInt32NoTag(end.getKey());
          writeOffset(output, end.getValue());
        }
      }
      for (int partition = 0; partition < nextOffsets.size(); partition++) {
        if (isRead(nextOffsets.get(partition)) && output.spaceLeft() >= MAX_BACKLOG_END_BYTES) {
          output.writeUInt32NoTag(READ_OFFSET_INDEX_BASE + partition);
          writeOffset(output, nextOffsets.get(partition));
        }
      }
      for (Map.Entry<Integer, RecordFingerprint> last : lastRecords.entrySet()) {
        if (output.spaceLeft() >= MAX_BACKLOG_END_BYTES) {
          output.writeUInt32NoTag(READ_OFFSET_INDEX_BASE + last.getKey());
          output.writeUInt64NoTag(last.getValue().offset());
          output.writeUInt32NoTag(last.getValue().hash());
        }
      }
    } catch (IOException e) {
      throw new KafkaException(
          "the offsets and leader epochs of %d partitions exceed a cursor of %d bytes; use a topic with fewer partitions"
              .formatted(nextOffsets.size(), cursor.length),
          e);
    }
    return ByteString.copyFrom(cursor, 0, output.getTotalBytesWritten());
  }

  /** Clears the other shards' partitions, so that a cursor has room for every backlog end. */
  public void retainShard(int shard) {
    for (int partition = 0; partition < nextOffsets.size(); partition++) {
      if (partition % SHARD_COUNT != shard) {
        nextOffsets.set(partition, new OffsetAndMetadata(0));
        backlogEnds.remove(partition);
        lastRecords.remove(partition);
      }
    }
  }

  /** Replaces the partitions of {@code shard} with those of {@code source}. */
  public void copyShard(TopicPosition source, int shard) {
    while (getPartitionCount() < source.getPartitionCount()) {
      addPartition(0);
    }
    for (int partition = shard; partition < source.getPartitionCount(); partition += SHARD_COUNT) {
      nextOffsets.set(partition, source.getNextOffset(partition));
      backlogEnds.compute(partition, (index, _) -> source.getBacklogEnd(index));
      lastRecords.compute(partition, (index, _) -> source.getLastRecord(index));
    }
  }

  public int getPartitionCount() {
    return nextOffsets.size();
  }

  public void addPartition(long firstOffset) {
    addPartition(new OffsetAndMetadata(firstOffset));
  }

  public void addPartition(OffsetAndMetadata next) {
    nextOffsets.add(next);
  }

  public OffsetAndMetadata getNextOffset(int partition) {
    return nextOffsets.get(partition);
  }

  public void setNextOffset(int partition, OffsetAndMetadata next) {
    nextOffsets.set(partition, next);
    removeReachedBacklogEnd(partition);
    // A truncation lowers the next offset.
    lastRecords.computeIfPresent(
        partition, (_, last) -> last.offset() < next.offset() ? last : null);
  }

  public @Nullable RecordFingerprint getLastRecord(int partition) {
    return lastRecords.get(partition);
  }

  public void setLastRecord(int partition, RecordFingerprint record) {
    lastRecords.put(partition, record);
  }

  /** Applies {@link #addMissingEpoch} to each partition that has one of {@code endOffsets}. */
  public void addMissingEpochs(Map<Integer, OffsetAndMetadata> endOffsets) {
    for (int partition = 0; partition < nextOffsets.size(); partition++) {
      OffsetAndMetadata end = endOffsets.get(partition);
      if (end != null) {
        nextOffsets.set(partition, addMissingEpoch(nextOffsets.get(partition), end));
      }
    }
  }

  /**
   * An offset that no read has led to has no leader epoch, so a truncation below it would go
   * unnoticed. The epoch of the partition's {@code end} serves too: only a truncation lets that
   * epoch end below {@code next}.
   */
  public static OffsetAndMetadata addMissingEpoch(OffsetAndMetadata next, OffsetAndMetadata end) {
    return next.leaderEpoch().isEmpty() && next.offset() > 0 && next.offset() <= end.offset()
        ? new OffsetAndMetadata(next.offset(), end.leaderEpoch(), "")
        : next;
  }

  public @Nullable OffsetAndMetadata getBacklogEnd(int partition) {
    return backlogEnds.get(partition);
  }

  public void setBacklogEnd(int partition, OffsetAndMetadata end) {
    backlogEnds.put(partition, end);
    removeReachedBacklogEnd(partition);
  }

  void removeBacklogEnd(int partition) {
    backlogEnds.remove(partition);
  }

  /** Distinguishes {@code next} from an offset with the epoch of {@link #addMissingEpoch}. */
  public static OffsetAndMetadata markAsRead(OffsetAndMetadata next) {
    return new OffsetAndMetadata(next.offset(), next.leaderEpoch(), READ_METADATA);
  }

  public static boolean isRead(OffsetAndMetadata next) {
    return next.metadata().equals(READ_METADATA);
  }

  /** Returns the leader epoch, or -1 if it is unknown. */
  public static int getEpoch(OffsetAndMetadata offset) {
    return offset.leaderEpoch().orElse(-1);
  }

  /** A later leader epoch may have reused the offsets, so its records do not count. */
  private void removeReachedBacklogEnd(int partition) {
    OffsetAndMetadata next = nextOffsets.get(partition);
    backlogEnds.computeIfPresent(
        partition,
        (_, end) -> next.offset() >= end.offset() && getEpoch(next) <= getEpoch(end) ? null : end);
  }

  private static OffsetAndMetadata decodeOffset(long offset, int storedEpoch) {
    int epoch = storedEpoch - 1;
    return new OffsetAndMetadata(offset, epoch < 0 ? Optional.empty() : Optional.of(epoch), "");
  }

  private static void writeOffset(CodedOutputStream output, OffsetAndMetadata offset)
      throws IOException {
    output.writeUInt64NoTag(offset.offset());
    output.writeUInt32NoTag(getEpoch(offset) + 1);
  }

  private ByteString createHeader(byte format) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).put(format);
    header.putLong(topicId.getMostSignificantBits()).putLong(topicId.getLeastSignificantBits());
    return ByteString.copyFrom(header.flip());
  }
}
