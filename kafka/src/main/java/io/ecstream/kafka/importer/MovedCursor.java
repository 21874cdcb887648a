package io.ecstream.kafka.importer;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import io.ecstream.kafka.loss.TopicPosition;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The final cursor of an import's shard, after which another cluster reads its partitions.
 *
 * <pre>
 * int8   format, 20
 * int32  length of the cluster id
 * bytes  cluster id, in UTF-8
 * bytes  position
 * </pre>
 *
 * @param clusterId the cluster that continues at {@code position}
 * @param position the cursor of a {@link TopicPosition}
 */
record MovedCursor(String clusterId, ByteString position) {
  private static final byte FORMAT = 20;
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  static MovedCursor createAt(String clusterId, TopicPosition position) {
    int headerBytes = new MovedCursor(clusterId, ByteString.EMPTY).toCursor().size();
    return new MovedCursor(clusterId, position.toCursor(Producer.MAX_CURSOR_BYTES - headerBytes));
  }

  /** Returns empty if {@code cursor} has another format. */
  static Optional<MovedCursor> parseCursor(ByteString cursor) {
    if (cursor.isEmpty() || cursor.byteAt(0) != FORMAT) {
      return Optional.empty();
    }
    int idEnd = PREFIX_BYTES + cursor.substring(1).asReadOnlyByteBuffer().getInt();
    return Optional.of(
        new MovedCursor(
            cursor.substring(PREFIX_BYTES, idEnd).toStringUtf8(), cursor.substring(idEnd)));
  }

  ByteString toCursor() {
    ByteString id = ByteString.copyFromUtf8(clusterId);
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES).put(FORMAT).putInt(id.size());
    return ByteString.copyFrom(prefix.flip()).concat(id).concat(position);
  }

  IllegalArgumentException createException(String producerId) {
    return new IllegalArgumentException(
        "the import with producer id '%s' has moved to cluster %s; run it there, since a second import would give each event two results"
            .formatted(producerId, clusterId));
  }
}
