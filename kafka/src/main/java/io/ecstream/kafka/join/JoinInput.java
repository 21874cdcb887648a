package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The value of a record in the repartition topic: an entry, followed by its JSON if it is an event.
 */
record JoinInput(JoinEntry entry, ByteString json) {
  byte[] toBytes() {
    return ByteString.copyFrom(entry.toBytes()).concat(json).toByteArray();
  }

  static JoinInput parseBytes(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new JoinInput(JoinEntry.readEntry(input), ByteString.copyFrom(input));
  }
}
