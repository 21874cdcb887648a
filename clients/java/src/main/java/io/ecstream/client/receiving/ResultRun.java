package io.ecstream.client.receiving;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;

/**
 * Consecutive results of one micro-batch, as a range of {@code rows}. A filtered response has about
 * one run per row, so its runs share its columns.
 *
 * @param heapBytes an estimate. The last run of shared columns includes them
 */
public record ResultRun(
    Rows rows,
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
        rows,
        0,
        Columns.countEvents(message.getEvents()),
        message.getFirstOffset(),
        message.getBatch(),
        message.getModelVersion(),
        rows.estimateHeapBytes());
  }

  public long getNextOffset() {
    return firstOffset + rowCount;
  }

  /** Returns a message with only these results, which shares the bytes of {@code rows}. */
  public ResultBatch toMessage() {
    ResultBatch whole = rows.message();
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
        .setEvents(rows.events().sliceEvents(firstRow, rowCount))
        .setPredictions(
            whole
                .getPredictions()
                .substring(firstRow * Double.BYTES, (firstRow + rowCount) * Double.BYTES))
        .build();
  }
}
