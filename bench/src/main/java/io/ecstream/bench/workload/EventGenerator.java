package io.ecstream.bench.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.function.IntToLongFunction;

/** Packs events of a {@link Workload} into columns. */
public final class EventGenerator {
  private EventGenerator() {}

  /** Returns {@code eventCount} events with consecutive ids from {@code firstEventId}. */
  public static EventColumns generateEvents(Workload workload, long firstEventId, int eventCount) {
    int featureCount = workload.getJob().getFeatureCount();
    ByteBuffer features = LittleEndian.allocateBytes(eventCount * featureCount * Double.BYTES);
    DoubleBuffer values = features.asDoubleBuffer();
    double[] row = new double[featureCount];
    for (int index = 0; index < eventCount; index++) {
      workload.fillRow(firstEventId + index, row);
      values.put(row);
    }
    return generateAttributes(workload, index -> firstEventId + index, eventCount).toBuilder()
        .setFeatures(wrapColumn(features))
        .build();
  }

  /** Returns the columns that a result repeats: streams, event ids and labels. */
  public static EventColumns generateAttributes(
      Workload workload, IntToLongFunction getEventId, int eventCount) {
    ByteBuffer lengths = LittleEndian.allocateBytes(eventCount * Character.BYTES);
    ByteBuffer names = LittleEndian.allocateBytes(eventCount * ZipfStreams.MAX_NAME_BYTES);
    ByteBuffer eventIds = LittleEndian.allocateBytes(eventCount * Long.BYTES);
    ByteBuffer labels = LittleEndian.allocateBytes(eventCount * Double.BYTES);
    for (int index = 0; index < eventCount; index++) {
      long eventId = getEventId.applyAsLong(index);
      byte[] name = workload.getStreamName(eventId);
      lengths.putChar((char) name.length);
      names.put(name);
      eventIds.putLong(eventId);
      labels.putDouble(workload.getLabel(eventId));
    }
    return EventColumns.newBuilder()
        .setStreamLengths(wrapColumn(lengths.flip()))
        .setStreamNames(wrapColumn(names.flip()))
        .setEventIds(wrapColumn(eventIds.flip()))
        .setLabels(wrapColumn(labels.flip()))
        .build();
  }

  private static ByteString wrapColumn(ByteBuffer column) {
    return UnsafeByteOperations.unsafeWrap(column.array(), column.arrayOffset(), column.limit());
  }
}
