package io.ecstream.kafka.join;

import com.google.common.io.ByteArrayDataOutput;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A record of an input topic. It travels with its {@link JoinInput}, because a conflict shows only
 * after the repartitioning, and its report needs the record.
 *
 * @param value null if the content is omitted
 */
record SourceRecord(
    String topic,
    int partition,
    long offset,
    long timestampMillis,
    @Nullable ByteString key,
    @Nullable ByteString value) {
  SourceRecord omitContent() {
    return new SourceRecord(topic, partition, offset, timestampMillis, null, null);
  }

  void writeFields(ByteArrayDataOutput output) {
    RecordCodec.writeText(output, topic);
    output.writeInt(partition);
    output.writeLong(offset);
    output.writeLong(timestampMillis);
    RecordCodec.writeBytes(output, key);
    RecordCodec.writeBytes(output, value);
  }

  static SourceRecord readFields(ByteBuffer input) {
    return new SourceRecord(
        RecordCodec.readText(input),
        input.getInt(),
        input.getLong(),
        input.getLong(),
        RecordCodec.readBytes(input),
        RecordCodec.readBytes(input));
  }
}
