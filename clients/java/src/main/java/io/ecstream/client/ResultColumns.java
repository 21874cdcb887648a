package io.ecstream.client;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;

/** Consecutive results of one micro-batch. The numeric accessors allocate nothing. */
public final class ResultColumns implements Iterable<Result> {
  private final ResultBatch message;
  private final EventView events;
  private final ByteBuffer predictions;

  public ResultColumns(ResultBatch message) {
    this.message = message;
    this.events = new EventView(message.getEvents());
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
    return events.getStream(row);
  }

  /**
   * Returns the integer id.
   *
   * @throws io.ecstream.protocol.TextIdException if the id is text
   */
  public long getEventId(int row) {
    return events.getEventId(row);
  }

  public boolean hasTextId(int row) {
    return events.hasTextId(row);
  }

  /** Returns the text id, or the integer id in decimal. */
  public String formatId(int row) {
    return events.formatId(row);
  }

  /** Returns the served prediction, or NaN if the event had none. */
  public double getServedPrediction(int row) {
    return events.getServedPrediction(row);
  }

  /** Returns the label, or NaN if the event had none. */
  public double getLabel(int row) {
    return events.getLabel(row);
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
        hasTextId(row) ? 0 : getEventId(row),
        getLabel(row),
        getPrediction(row),
        events.findTextId(row),
        getServedPrediction(row));
  }

  @Override
  public Iterator<Result> iterator() {
    return IntStream.range(0, getRowCount()).mapToObj(this::getResult).iterator();
  }
}
