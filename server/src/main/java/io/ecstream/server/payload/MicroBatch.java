package io.ecstream.server.payload;

import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;

/**
 * The events of one micro-batch.
 *
 * @param resultColumns the streams, event ids and labels, which results repeat
 */
public record MicroBatch(PackedEvents resultColumns, Rows rows) {
  static MicroBatch fromPacked(PackedEvents events, int featureCount) {
    PackedRows rows =
        PackedRows.newBuilder()
            .setRowCount(events.getEventCount())
            .setFeatures(events.getFeatures())
            .setLabels(events.getLabels())
            .setSampleWeights(events.getSampleWeights())
            .build();
    return new MicroBatch(
        events.toBuilder().clearFeatures().clearSampleWeights().build(),
        Rows.unpackRows(rows, featureCount));
  }

  static MicroBatch fromColumns(EventColumns events, boolean isStandardized) {
    int rowCount = Columns.countEvents(events);
    ByteBuffer features = events.getFeatures().asReadOnlyByteBuffer();
    return new MicroBatch(
        EventPacker.packEvents(events.toBuilder().clearFeatures().clearSampleWeights().build()),
        new Rows(
            new FloatMatrix(features, rowCount, features.remaining() / Double.BYTES / rowCount),
            isStandardized,
            events.getLabels(),
            events.getSampleWeights()));
  }
}
