package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.IntegerColumnCodec;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Collects rows of several micro-batches into one {@link FilteredResults}. It records only their
 * indexes until the end, so that a scan writes the columns of one response at a time.
 */
final class FilteredResultsBuilder {
  /** Three 8-byte columns, a stream's length, and three packed integers below 2^32. */
  private static final int FIXED_ROW_BYTES = 3 * Long.BYTES + Character.BYTES + 3 * Integer.BYTES;

  private static final int INITIAL_CAPACITY = 16;
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  private UnpackedBatch[] batches = {};
  private int[] rows = {};
  private int rowCount;
  private int streamBytes;
  private int textIdBytes;
  private boolean hasServedPredictions;

  /** Appends a row, and returns by how much that raises an upper bound on the size in bytes. */
  int addRow(UnpackedBatch batch, int row) {
    int previousBytes = computeMaxBytes();
    if (rowCount == rows.length) {
      int capacity = Math.max(INITIAL_CAPACITY, 2 * rowCount);
      batches = Arrays.copyOf(batches, capacity);
      rows = Arrays.copyOf(rows, capacity);
    }
    batches[rowCount] = batch;
    rows[rowCount++] = row;
    streamBytes += batch.streams.getLength(row);
    textIdBytes += batch.textIds.getLength(row);
    hasServedPredictions |= batch.servedPredictions.length > 0;
    return computeMaxBytes() - previousBytes;
  }

  FilteredResults buildResults() {
    if (rowCount == 0) {
      return FilteredResults.getDefaultInstance();
    }
    ByteBuffer offsets = allocateWords();
    ByteBuffer batchNumbers = allocateWords();
    ByteBuffer modelVersions = allocateWords();
    ByteBuffer predictions = allocateWords();
    for (int index = 0; index < rowCount; index++) {
      UnpackedBatch batch = batches[index];
      offsets.putLong(batch.firstOffset + rows[index]);
      batchNumbers.putLong(batch.batch);
      modelVersions.putLong(batch.modelVersion);
      predictions.putLong(batch.predictions[rows[index]]);
    }
    return FilteredResults.newBuilder()
        .setRows(
            ResultBatch.newBuilder()
                .setEvents(buildEvents())
                .setPredictions(wrapColumn(predictions)))
        .setOffsets(packIntegers(offsets))
        .setBatches(packIntegers(batchNumbers))
        .setModelVersions(packIntegers(modelVersions))
        .build();
  }

  private EventColumns.Builder buildEvents() {
    ByteBuffer eventIds = allocateWords();
    ByteBuffer labels = allocateWords();
    ByteBuffer streamLengths = LittleEndian.allocateBytes(rowCount * Character.BYTES);
    ByteBuffer streamNames = LittleEndian.allocateBytes(streamBytes);
    for (int index = 0; index < rowCount; index++) {
      UnpackedBatch batch = batches[index];
      eventIds.putLong(batch.eventIds[rows[index]]);
      labels.putLong(batch.labels[rows[index]]);
      copyText(batch.streams, rows[index], streamLengths, streamNames);
    }
    EventColumns.Builder events =
        EventColumns.newBuilder()
            .setStreamLengths(wrapColumn(streamLengths))
            .setStreamNames(wrapColumn(streamNames))
            .setEventIds(wrapColumn(eventIds))
            .setLabels(wrapColumn(labels));
    if (textIdBytes > 0) {
      addTextIds(events);
    }
    if (hasServedPredictions) {
      addServedPredictions(events);
    }
    return events;
  }

  private void addTextIds(EventColumns.Builder events) {
    ByteBuffer lengths = LittleEndian.allocateBytes(rowCount * Character.BYTES);
    ByteBuffer textIds = LittleEndian.allocateBytes(textIdBytes);
    for (int index = 0; index < rowCount; index++) {
      copyText(batches[index].textIds, rows[index], lengths, textIds);
    }
    events.setTextIdLengths(wrapColumn(lengths)).setTextIds(wrapColumn(textIds));
  }

  private void addServedPredictions(EventColumns.Builder events) {
    ByteBuffer column = allocateWords();
    for (int index = 0; index < rowCount; index++) {
      long[] values = batches[index].servedPredictions;
      column.putLong(values.length == 0 ? NAN_BITS : values[rows[index]]);
    }
    events.setServedPredictions(wrapColumn(column));
  }

  private int computeMaxBytes() {
    int optionalRowBytes =
        (textIdBytes > 0 ? Character.BYTES : 0) + (hasServedPredictions ? Long.BYTES : 0);
    return rowCount * (FIXED_ROW_BYTES + optionalRowBytes) + streamBytes + textIdBytes;
  }

  private ByteBuffer allocateWords() {
    return LittleEndian.allocateBytes(rowCount * Long.BYTES);
  }

  private static void copyText(
      UnpackedBatch.Text text, int row, ByteBuffer lengths, ByteBuffer values) {
    int length = text.getLength(row);
    lengths.putChar((char) length);
    if (length > 0) {
      values.put(text.bytes, text.offsets[row], length);
    }
  }

  private static ByteString wrapColumn(ByteBuffer column) {
    return UnsafeByteOperations.unsafeWrap(column.array(), column.arrayOffset(), column.position());
  }

  private static ByteString packIntegers(ByteBuffer column) {
    return UnsafeByteOperations.unsafeWrap(IntegerColumnCodec.packColumn(column.flip()));
  }
}
