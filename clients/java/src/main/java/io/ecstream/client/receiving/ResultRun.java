package io.ecstream.client.receiving;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.StreamIndexDecoder.DeferredBatch;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * Consecutive results of one micro-batch, as a range of {@code rows}. A filtered response has about
 * one run per row, so its runs share its columns.
 *
 * @param rows may unpack them, so that the polling thread does that and not the I/O thread
 * @param heapBytes an estimate. The last run of shared columns includes them
 */
public record ResultRun(
    Supplier<Rows> rows,
    int firstRow,
    int rowCount,
    long firstOffset,
    long batch,
    long modelVersion,
    int heapBytes) {
  /** The heap size of a run and its wrapper, without the rows. */
  static final int RUN_OVERHEAD_BYTES = 96;

  private static final int ROWS_OVERHEAD_BYTES = 768;

  /** The unpacked columns of a message, and views of them. */
  public record Rows(ResultBatch message, EventView events, ByteBuffer predictions) {
    Rows(ResultBatch message) {
      this(
          message,
          new EventView(message.getEvents()),
          Columns.viewColumn(message.getPredictions()));
    }

    int estimateHeapBytes() {
      return message.getSerializedSize() + ROWS_OVERHEAD_BYTES;
    }
  }

  /** Returns all results of the unpacked {@code message}. */
  public static ResultRun wrapMessage(ResultBatch message) {
    Rows rows = new Rows(message);
    return new ResultRun(
        () -> rows,
        0,
        Columns.countEvents(message.getEvents()),
        message.getFirstOffset(),
        message.getBatch(),
        message.getModelVersion(),
        rows.estimateHeapBytes());
  }

  /** Returns all results of {@code received}, which {@code batch} unpacks. */
  static ResultRun wrapDeferredBatch(ResultBatch received, DeferredBatch batch) {
    return new ResultRun(
        Suppliers.memoize(() -> new Rows(batch.unpacker().get()))::get,
        0,
        received.getPackedEvents().getEventCount(),
        received.getFirstOffset(),
        received.getBatch(),
        received.getModelVersion(),
        Ints.saturatedCast(batch.maxBytes() + ROWS_OVERHEAD_BYTES));
  }

  public long getNextOffset() {
    return firstOffset + rowCount;
  }

  /** Returns a message with only these results, which shares the bytes of {@code rows}. */
  public ResultBatch toMessage() {
    ResultBatch whole = rows.get().message();
    if (rowCount == Columns.countEvents(whole.getEvents())
        && firstOffset == whole.getFirstOffset()
        && batch == whole.getBatch()
        && modelVersion == whole.getModelVersion()) {
      return whole;
    }
    return ResultBatch.newBuilder()
        .setFirstOffset(firstOffset)
        .setBatch(batch)
        .setModelVersion(modelVersion)
        .setEvents(rows.get().events().sliceEvents(firstRow, rowCount))
        .setPredictions(
            whole
                .getPredictions()
                .substring(firstRow * Double.BYTES, (firstRow + rowCount) * Double.BYTES))
        .build();
  }
}
