package io.ecstream.client;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consecutive results of one micro-batch. The numeric accessors allocate nothing. */
public final class ResultColumns implements Iterable<Result> {
  private final ResultBatch message;
  private final ByteBuffer eventIds;
  private final ByteBuffer labels;
  private final ByteBuffer predictions;
  private volatile int @Nullable [] streamPositions;

  public ResultColumns(ResultBatch message) {
    this.message = message;
    this.eventIds = Columns.viewColumn(message.getEvents().getEventIds());
    this.labels = Columns.viewColumn(message.getEvents().getLabels());
    this.predictions = Columns.viewColumn(message.getPredictions());
  }

  /** Returns the underlying message, whose columns are little-endian arrays. */
  public ResultBatch getMessage() {
    return message;
  }

  public long getBatch() {
    return message.getBatch();
  }

  public long getModelVersion() {
    return message.getModelVersion();
  }

  public long getFirstOffset() {
    return message.getFirstOffset();
  }

  /** Returns the offset after the last result: the one to commit once these are consumed. */
  public long getNextOffset() {
    return getFirstOffset() + getRowCount();
  }

  public int getRowCount() {
    return Columns.countEvents(message.getEvents());
  }

  public String getStream(int row) {
    int[] positions = streamPositions;
    if (positions == null) {
      positions = computeStreamPositions();
      streamPositions = positions;
    }
    return message
        .getEvents()
        .getStreamNames()
        .substring(positions[row], positions[row + 1])
        .toStringUtf8();
  }

  public long getEventId(int row) {
    return eventIds.getLong(row * Long.BYTES);
  }

  /** Returns the label, or NaN if the event had none. */
  public double getLabel(int row) {
    return labels.getDouble(row * Double.BYTES);
  }

  public double getPrediction(int row) {
    return predictions.getDouble(row * Double.BYTES);
  }

  public Result getResult(int row) {
    return new Result(
        getFirstOffset() + row,
        getBatch(),
        getModelVersion(),
        getStream(row),
        getEventId(row),
        getLabel(row),
        getPrediction(row));
  }

  @Override
  public Iterator<Result> iterator() {
    return IntStream.range(0, getRowCount()).mapToObj(this::getResult).iterator();
  }

  private int[] computeStreamPositions() {
    ByteBuffer lengths = Columns.viewColumn(message.getEvents().getStreamLengths());
    int[] positions = new int[getRowCount() + 1];
    for (int row = 0; row < getRowCount(); row++) {
      positions[row + 1] = positions[row] + lengths.getChar(row * Character.BYTES);
    }
    return positions;
  }
}
