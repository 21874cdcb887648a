package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.packing.IntegerColumnCodec;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Collects rows of several micro-batches into the columns of one {@link FilteredResults}. */
final class FilteredResultsBuilder {
  private static final int FIXED_ROW_BYTES = 7 * Long.BYTES + 2 * Character.BYTES;
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  /** The unpacked columns of one micro-batch. */
  static final class SourceRows {
    private final ResultBatch batch;
    private final byte[] streamNames;
    private final int[] streamOffsets;
    private final byte[] textIds;
    private final int[] textIdOffsets;
    private final ByteBuffer eventIds;
    private final ByteBuffer labels;
    private final ByteBuffer servedPredictions;
    private final ByteBuffer predictions;

    SourceRows(ResultBatch batch) {
      this.batch = batch;
      EventColumns events = EventPacker.unpackResults(batch).getEvents();
      streamNames = events.getStreamNames().toByteArray();
      streamOffsets = EventView.computeOffsets(events.getStreamLengths());
      textIds = events.getTextIds().toByteArray();
      textIdOffsets = EventView.computeOffsets(events.getTextIdLengths());
      eventIds = Columns.viewColumn(events.getEventIds());
      labels = Columns.viewColumn(events.getLabels());
      servedPredictions = Columns.viewColumn(events.getServedPredictions());
      predictions = Columns.viewColumn(batch.getPredictions());
    }

    boolean isLabelled(int row) {
      return !Double.isNaN(labels.getDouble(row * Double.BYTES));
    }
  }

  /** A growing little-endian array. */
  private static final class Column {
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);
    private static final int MIN_CAPACITY_BYTES = 512;

    private ByteBuffer buffer = EMPTY;

    ByteBuffer reserveBytes(int byteCount) {
      if (buffer.remaining() <= byteCount) {
        int capacity = Math.max(MIN_CAPACITY_BYTES, 2 * (buffer.position() + byteCount));
        buffer =
            ByteBuffer.allocate(capacity)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(buffer.array(), buffer.arrayOffset(), buffer.position());
      }
      return buffer;
    }

    void addLong(long value) {
      reserveBytes(Long.BYTES).putLong(value);
    }

    /**
     * Appends the text of {@code row} here and its length to {@code lengths}, and returns that
     * length.
     */
    int addText(byte[] text, int[] offsets, int row, Column lengths) {
      int length = offsets[row + 1] - offsets[row];
      lengths.reserveBytes(Character.BYTES).putChar((char) length);
      reserveBytes(length).put(text, offsets[row], length);
      return length;
    }

    int getByteCount() {
      return buffer.position();
    }

    ByteString wrapBytes() {
      return UnsafeByteOperations.unsafeWrap(
          buffer.array(), buffer.arrayOffset(), buffer.position());
    }

    ByteString packIntegers() {
      return ByteString.copyFrom(IntegerColumnCodec.packColumn(wrapBytes().asReadOnlyByteBuffer()));
    }
  }

  private final Column offsets = new Column();
  private final Column batches = new Column();
  private final Column modelVersions = new Column();
  private final Column streamLengths = new Column();
  private final Column streamNames = new Column();
  private final Column textIdLengths = new Column();
  private final Column textIds = new Column();
  private final Column eventIds = new Column();
  private final Column labels = new Column();
  private final Column servedPredictions = new Column();
  private final Column predictions = new Column();
  private boolean hasTextIds;
  private boolean hasServedPredictions;
  private int rowCount;

  /** Appends a row, and returns an upper bound on its size in bytes. */
  int addRow(SourceRows source, int row) {
    offsets.addLong(source.batch.getFirstOffset() + row);
    batches.addLong(source.batch.getBatch());
    modelVersions.addLong(source.batch.getModelVersion());
    eventIds.addLong(source.eventIds.getLong(row * Long.BYTES));
    labels.addLong(source.labels.getLong(row * Long.BYTES));
    predictions.addLong(source.predictions.getLong(row * Long.BYTES));
    int textBytes =
        streamNames.addText(source.streamNames, source.streamOffsets, row, streamLengths);
    if (source.textIds.length > 0) {
      hasTextIds = true;
      padOptionalColumns();
      textBytes += textIds.addText(source.textIds, source.textIdOffsets, row, textIdLengths);
    }
    if (source.servedPredictions.hasRemaining()) {
      hasServedPredictions = true;
      padOptionalColumns();
      servedPredictions.addLong(source.servedPredictions.getLong(row * Long.BYTES));
    }
    rowCount++;
    return FIXED_ROW_BYTES + textBytes;
  }

  FilteredResults buildResults() {
    if (rowCount == 0) {
      return FilteredResults.getDefaultInstance();
    }
    padOptionalColumns();
    EventColumns.Builder events =
        EventColumns.newBuilder()
            .setStreamLengths(streamLengths.wrapBytes())
            .setStreamNames(streamNames.wrapBytes())
            .setTextIdLengths(textIdLengths.wrapBytes())
            .setTextIds(textIds.wrapBytes())
            .setEventIds(eventIds.wrapBytes())
            .setLabels(labels.wrapBytes())
            .setServedPredictions(servedPredictions.wrapBytes());
    return FilteredResults.newBuilder()
        .setRows(ResultBatch.newBuilder().setEvents(events).setPredictions(predictions.wrapBytes()))
        .setOffsets(offsets.packIntegers())
        .setBatches(batches.packIntegers())
        .setModelVersions(modelVersions.packIntegers())
        .build();
  }

  /**
   * Writes the default value for earlier rows whose micro-batch lacks a column that others have.
   */
  private void padOptionalColumns() {
    while (hasTextIds && textIdLengths.getByteCount() < rowCount * Character.BYTES) {
      textIdLengths.reserveBytes(Character.BYTES).putChar((char) 0);
    }
    while (hasServedPredictions && servedPredictions.getByteCount() < rowCount * Long.BYTES) {
      servedPredictions.addLong(NAN_BITS);
    }
  }
}
