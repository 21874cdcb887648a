package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.ecstream.kafka.format.ResultJson;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * A record of the {@link PositionTopic}: the shards in {@code shardMask} have written their results
 * through {@code lastResult}. The key of a record for all shards and one writer is the position's
 * name, as in release 0.2.0. Any other key is:
 *
 * <pre>
 * bytes  the position's name
 * int8   0
 * int8   format, 1
 * int8   writer limit
 * int8   shard mask, in which bit N is shard N
 * </pre>
 *
 * @param writerLimit see {@link WriterFencing}
 * @param owner null before the {@link PositionMigration}
 */
@SuppressWarnings("ArrayRecordComponent")
record PositionRecord(
    int shardMask,
    int writerLimit,
    byte[] lastResult,
    @Nullable PositionOwner owner,
    PositionHistory history) {
  /** Follows the name as a key while there are several writers. Earlier releases fail on it. */
  static final String SHARED_VALUE = "{\"shared\":true}";

  private static final byte FORMAT = 1;

  /** Returns empty for a record of another name, and for {@link #SHARED_VALUE}. */
  static Optional<PositionRecord> decodeRecord(
      byte[] name, byte[] key, byte[] value, Headers headers) {
    PositionOwner owner = PositionOwner.decodeHeaders(headers);
    PositionHistory history = PositionHistory.decodeHeaders(headers);
    if (Arrays.equals(key, name)) {
      return Arrays.equals(value, SHARED_VALUE.getBytes(UTF_8))
          ? Optional.empty()
          : Optional.of(new PositionRecord(ExportPosition.ALL_SHARDS, 1, value, owner, history));
    }
    int length = name.length;
    if (key.length < length + 2
        || key[length] != 0
        || !Arrays.equals(key, 0, length, name, 0, length)) {
      return Optional.empty();
    }
    if (key[length + 1] != FORMAT) {
      throw new IllegalArgumentException(
          "the export's position has format version %d, which this release cannot read; run the release that wrote it"
              .formatted(Byte.toUnsignedInt(key[length + 1])));
    }
    return Optional.of(
        new PositionRecord(
            Byte.toUnsignedInt(key[length + 3]), key[length + 2], value, owner, history));
  }

  byte[] encodeKey(byte[] name) {
    return writerLimit == 1
        ? name
        : Bytes.concat(name, new byte[] {0, FORMAT, (byte) writerLimit, (byte) shardMask});
  }

  PositionRecord withHeaders(PositionOwner newOwner, PositionHistory newHistory) {
    return new PositionRecord(shardMask, writerLimit, lastResult, newOwner, newHistory);
  }

  IntStream listShards() {
    return IntStream.range(0, ExportPosition.SHARD_COUNT)
        .filter(shard -> (shardMask >> shard & 1) == 1);
  }

  long getNextOffset() {
    return ResultJson.decodeOffset(lastResult) + 1;
  }
}
