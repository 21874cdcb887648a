package io.ecstream.kafka.join;

import java.nio.ByteBuffer;

/**
 * A record without a key in the repartition topic. It follows every record that was in an input
 * topic when the processor of {@code partition} requested it, and the labels of their groups.
 *
 * @param requestId random, since the barrier of a previous owner of the partition can arrive too
 */
record InputBarrier(int partition, long requestId) {
  byte[] toBytes() {
    return ByteBuffer.allocate(1 + Long.BYTES).put(RecordCodec.FORMAT).putLong(requestId).array();
  }

  static InputBarrier parseBytes(int partition, byte[] bytes) {
    return new InputBarrier(partition, RecordCodec.openRecord(bytes).getLong());
  }
}
