package io.ecstream.verify.workload;

import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;

/** Assembles events of a {@link Workload} into columns, and copies only their ids. */
public final class EventGenerator {
  private EventGenerator() {}

  /** Returns {@code eventCount} events with consecutive ids from {@code firstEventId}. */
  public static EventColumns generateEvents(Workload workload, long firstEventId, int eventCount) {
    long[] eventIds = new long[eventCount];
    for (int index = 0; index < eventCount; index++) {
      eventIds[index] = firstEventId + index;
    }
    return generateEvents(workload, eventIds);
  }

  public static EventColumns generateEvents(Workload workload, long[] eventIds) {
    ByteBuffer idColumn = LittleEndian.allocateBytes(eventIds.length * Long.BYTES);
    idColumn.asLongBuffer().put(eventIds);
    EventColumns.Builder events =
        EventColumns.newBuilder().setEventIds(Workload.wrapColumn(idColumn));
    for (EventRange range : EventRange.splitEvents(workload, eventIds)) {
      EventColumns.Builder rows =
          workload.viewRows(range.poolIndex(), range.poolIndex() + range.eventCount());
      events
          .setStreamLengths(events.getStreamLengths().concat(rows.getStreamLengths()))
          .setStreamNames(events.getStreamNames().concat(rows.getStreamNames()))
          .setLabels(events.getLabels().concat(rows.getLabels()))
          .setFeatures(events.getFeatures().concat(rows.getFeatures()));
    }
    return events.build();
  }
}
