package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.getEventIdOffset;
import static io.ecstream.peer.flink.common.RecordFormat.getLabelOffset;
import static io.ecstream.peer.flink.common.RecordFormat.getStreamOffset;
import static io.ecstream.peer.flink.common.RecordFormat.viewValues;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.protocol.Columns;
import io.ecstream.verify.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.stream.IntStream;

/** A {@link Workload} of {@code ecstream bench} in the form of the Kafka records. Thread-safe. */
final class EventPool {
  /** The attributes of an event; {@code stream} is the hash code of the stream's name. */
  record Attributes(int stream, int label) {}

  private final Workload workload;
  private final DoubleBuffer rows;
  private final int[] streams;

  EventPool(Workload workload) {
    this.workload = workload;
    int rowCount = workload.getRowCount();
    rows = Columns.viewColumn(workload.viewRows(0, rowCount).getFeatures()).asDoubleBuffer();
    streams =
        IntStream.range(0, rowCount)
            .map(row -> workload.viewRows(row, row + 1).getStreamNames().hashCode())
            .toArray();
  }

  /** Writes the raw feature values of an event to {@code features}. */
  Attributes readEvent(long eventId, double[] features) {
    int rowIndex = workload.getRowIndex(eventId);
    rows.get(rowIndex * FEATURE_COUNT, features);
    double label = workload.getLabel(rowIndex);
    return new Attributes(streams[rowIndex], Double.isNaN(label) ? NO_LABEL : (int) label);
  }

  /** Overwrites {@code record} with the micro-batch that starts at {@code firstEventId}. */
  void writeBatch(long firstEventId, byte[] record) {
    ByteBuffer events = wrapRecord(record);
    DoubleBuffer values = viewValues(record);
    double[] features = new double[FEATURE_COUNT];
    for (int row = 0; row < BATCH_SIZE; row++) {
      Attributes attributes = readEvent(firstEventId + row, features);
      events.putLong(getEventIdOffset(row), firstEventId + row);
      events.putInt(getStreamOffset(row), attributes.stream());
      events.putInt(getLabelOffset(row), attributes.label());
      for (int feature = 0; feature < FEATURE_COUNT; feature++) {
        values.put(feature * BATCH_SIZE + row, features[feature]);
      }
    }
  }
}
