package io.ecstream.cli.replay;

import io.ecstream.cli.index.EventKey;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** What a result repeats of its event: the key of {@code produce}, and the label's value. */
record RowKey(EventKey eventKey, double label) {
  private static final int BYTES = Long.BYTES + Integer.BYTES + Double.BYTES;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  RowKey {
    label += 0.0; // A result prints the label -0 as 0.
  }

  static RowKey readKey(MemorySegment keys, long row) {
    long offset = row * BYTES;
    return new RowKey(
        new EventKey(keys.get(LONG, offset), keys.get(INT, offset + Long.BYTES)),
        Double.longBitsToDouble(keys.get(LONG, offset + Long.BYTES + Integer.BYTES)));
  }

  static String describeFields(String stream, String eventId, double label) {
    return "stream '%s', event_id %s, label %s"
        .formatted(stream, eventId, Double.isNaN(label) ? "none" : label);
  }

  void writeKey(DataOutput output) throws IOException {
    output.writeLong(eventKey.high());
    output.writeInt(eventKey.low());
    output.writeDouble(label);
  }
}
