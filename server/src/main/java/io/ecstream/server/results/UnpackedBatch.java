package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;

/**
 * The results of one micro-batch as arrays, with the raw bits of each float64. An optional column
 * that the micro-batch lacks is empty.
 */
final class UnpackedBatch {
  /** A text column. Row r has the bytes from {@code offsets[r]} up to {@code offsets[r + 1]}. */
  static final class Text {
    final byte[] bytes;
    final int[] offsets;

    private Text(ByteString lengths, ByteString values) {
      bytes = values.toByteArray();
      offsets = EventView.computeOffsets(lengths);
    }

    int getLength(int row) {
      return bytes.length == 0 ? 0 : offsets[row + 1] - offsets[row];
    }
  }

  final long firstOffset;
  final long batch;
  final long modelVersion;
  final Text streams;
  final Text textIds;
  final long[] eventIds;
  final long[] labels;
  final long[] servedPredictions;
  final long[] predictions;

  UnpackedBatch(ResultBatch results) {
    firstOffset = results.getFirstOffset();
    batch = results.getBatch();
    modelVersion = results.getModelVersion();
    EventColumns events = EventPacker.unpackResults(results).getEvents();
    streams = new Text(events.getStreamLengths(), events.getStreamNames());
    textIds = new Text(events.getTextIdLengths(), events.getTextIds());
    eventIds = readWords(events.getEventIds());
    labels = readWords(events.getLabels());
    servedPredictions = readWords(events.getServedPredictions());
    predictions = readWords(results.getPredictions());
  }

  boolean isLabelled(int row) {
    return !Double.isNaN(Double.longBitsToDouble(labels[row]));
  }

  private static long[] readWords(ByteString column) {
    long[] words = new long[column.size() / Long.BYTES];
    Columns.viewColumn(column).asLongBuffer().get(words);
    return words;
  }
}
