package io.ecstream.kafka.join;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** The parts that the join's stored records share. docs/internals/formats.md has the layouts. */
final class RecordCodec {
  /** The first byte of each record. Formats 1 to 4 are those of {@link LegacyPages}. */
  static final byte FORMAT = 5;

  private static final int NULL_LENGTH = -1;

  /** These bytes do not occur in UTF-8, so no two kinds of keys collide. */
  private static final ByteString STREAM_SEPARATOR = ByteString.fromHex("fc");

  private static final ByteString GROUP_PREFIX = ByteString.fromHex("fd");

  private RecordCodec() {}

  static ByteString createEventKey(String id, @Nullable String stream) {
    ByteString key = ByteString.copyFromUtf8(id);
    return stream == null
        ? key
        : key.concat(STREAM_SEPARATOR).concat(ByteString.copyFromUtf8(stream));
  }

  static ByteString createGroupKey(String labelId, @Nullable String stream) {
    return GROUP_PREFIX.concat(createEventKey(labelId, stream));
  }

  static boolean isGroupKey(ByteString key) {
    return key.startsWith(GROUP_PREFIX);
  }

  /** Returns whether {@code record} has an earlier format. Throws if it has an unknown one. */
  static boolean isLegacyRecord(byte[] record) {
    if (record[0] < 1 || record[0] > FORMAT) {
      throw new KafkaException(
          "the join's state has format %d, expected 1 to %d; run the release that wrote it, or pass a new --application-id"
              .formatted(record[0], FORMAT));
    }
    return record[0] != FORMAT;
  }

  static ByteArrayDataOutput startRecord() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT);
    return output;
  }

  /** Returns the bytes after the format of a record that {@link #startRecord} began. */
  static ByteBuffer openRecord(byte[] record) {
    if (isLegacyRecord(record)) {
      throw new IllegalArgumentException("the record has the earlier format " + record[0]);
    }
    return ByteBuffer.wrap(record).position(1);
  }

  static void writeBytes(ByteArrayDataOutput output, @Nullable ByteString bytes) {
    output.writeInt(bytes == null ? NULL_LENGTH : bytes.size());
    if (bytes != null) {
      output.write(bytes.toByteArray());
    }
  }

  static @Nullable ByteString readBytes(ByteBuffer input) {
    int length = input.getInt();
    return length == NULL_LENGTH ? null : ByteString.copyFrom(input, length);
  }

  static void writeText(ByteArrayDataOutput output, @Nullable String text) {
    writeBytes(output, text == null ? null : ByteString.copyFromUtf8(text));
  }

  static @Nullable String readOptionalText(ByteBuffer input) {
    ByteString bytes = readBytes(input);
    return bytes == null ? null : bytes.toStringUtf8();
  }

  static String readText(ByteBuffer input) {
    return Objects.requireNonNull(readOptionalText(input));
  }
}
