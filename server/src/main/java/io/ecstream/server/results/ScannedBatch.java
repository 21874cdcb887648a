package io.ecstream.server.results;

import io.ecstream.packing.PackedText;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The columns of one micro-batch that has a match. Its text columns stay packed. */
final class ScannedBatch {
  final long firstOffset;
  final long batch;
  final long modelVersion;
  final PackedText streams;
  final @Nullable PackedText textIds;
  final ByteBuffer eventIds;
  final ByteBuffer labels;
  final ByteBuffer predictions;

  /** Empty if the micro-batch has none. */
  final ByteBuffer servedPredictions;

  ScannedBatch(ResultBatch results, PackedEvents events, PackedText streams) {
    int rowCount = events.getEventCount();
    firstOffset = results.getFirstOffset();
    batch = results.getBatch();
    modelVersion = results.getModelVersion();
    this.streams = streams;
    textIds =
        events.getTextIds().isEmpty()
            ? null
            : new PackedText(ByteStrings.viewArray(events.getTextIds()), rowCount);
    eventIds = Columns.viewColumn(EventPacker.unpackIntegers(events.getEventIds(), rowCount));
    labels = Columns.viewColumn(EventPacker.unpackMatrix(events.getLabels(), rowCount, 1));
    predictions = Columns.viewColumn(results.getPredictions());
    servedPredictions =
        Columns.viewColumn(
            EventPacker.unpackOptionalColumn(events.getServedPredictions(), rowCount));
  }

  boolean isLabelled(int row) {
    return !Double.isNaN(labels.getDouble(row * Double.BYTES));
  }

  int getStreamLength(int row) {
    return streams.getEntryLength(streams.getEntryIndex(row));
  }

  int getTextIdLength(int row) {
    return textIds == null ? 0 : textIds.getEntryLength(textIds.getEntryIndex(row));
  }
}
