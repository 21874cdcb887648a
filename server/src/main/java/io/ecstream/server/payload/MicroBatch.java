package io.ecstream.server.payload;

import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import java.nio.ByteBuffer;

/**
 * The events of one micro-batch.
 *
 * @param resultColumns the streams, event ids and labels, which results repeat
 */
public record MicroBatch(PackedEvents resultColumns, Rows rows) {
  static MicroBatch fromPacked(PackedEvents events, int featureCount) {
    FloatMatrix features =
        new FloatMatrix(
            ByteStrings.viewArray(events.getFeatures()), events.getEventCount(), featureCount);
    return new MicroBatch(
        events.toBuilder().clearFeatures().clearSampleWeights().build(),
        new Rows(features, false, events.getLabels(), events.getSampleWeights()));
  }

  static MicroBatch fromStandardizedColumns(EventColumns events) {
    ByteBuffer rows = events.getFeatures().asReadOnlyByteBuffer();
    return fromColumns(events, viewPlainFeatures(rows, Columns.countEvents(events)), true);
  }

  /** Ignores the features of {@code events}. */
  static MicroBatch fromColumns(EventColumns events, FloatMatrix features, boolean isStandardized) {
    return new MicroBatch(
        EventPacker.packEvents(events.toBuilder().clearFeatures().clearSampleWeights().build()),
        new Rows(features, isStandardized, events.getLabels(), events.getSampleWeights()));
  }

  static FloatMatrix viewPlainFeatures(ByteBuffer rows, int rowCount) {
    return new FloatMatrix(rows, rowCount, rows.remaining() / Double.BYTES / rowCount);
  }
}
