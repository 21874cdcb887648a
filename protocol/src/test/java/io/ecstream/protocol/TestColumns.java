package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds small columns for tests. */
final class TestColumns {
  private TestColumns() {}

  /** Returns one unlabelled event per stream, with ids from 100 and features (row, -row). */
  static EventColumns createEvents(String... streams) {
    ByteBuffer lengths = allocateColumn(2 * streams.length);
    ByteBuffer ids = allocateColumn(8 * streams.length);
    ByteBuffer labels = allocateColumn(8 * streams.length);
    ByteBuffer features = allocateColumn(16 * streams.length);
    for (int row = 0; row < streams.length; row++) {
      lengths.putChar((char) ByteString.copyFromUtf8(streams[row]).size());
      ids.putLong(100L + row);
      labels.putDouble(Double.NaN);
      features.putDouble(row).putDouble(-row);
    }
    return EventColumns.newBuilder()
        .setStreamLengths(ByteString.copyFrom(lengths.flip()))
        .setStreamNames(ByteString.copyFromUtf8(String.join("", streams)))
        .setEventIds(ByteString.copyFrom(ids.flip()))
        .setLabels(ByteString.copyFrom(labels.flip()))
        .setFeatures(ByteString.copyFrom(features.flip()))
        .build();
  }

  static ByteString packDoubles(double... values) {
    ByteBuffer buffer = allocateColumn(8 * values.length);
    Arrays.stream(values).forEach(buffer::putDouble);
    return ByteString.copyFrom(buffer.flip());
  }

  private static ByteBuffer allocateColumn(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
