package io.ecstream.client;

import io.ecstream.client.receiving.ResultRun;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.IntStream;

/** Consecutive results of one micro-batch. The numeric accessors allocate nothing. */
public final class ResultColumns implements Iterable<Result> {
  private final ResultRun run;
  private final EventView events;
  private final ByteBuffer predictions;

  public ResultColumns(ResultBatch message) {
    this(ResultRun.wrapMessage(message));
  }

  ResultColumns(ResultRun run) {
    this.run = run;
    ResultRun.Rows rows = run.rows().get();
    this.events = rows.events();
    this.predictions = rows.predictions();
  }

  /**
   * Returns the results as a message, whose columns are little-endian arrays. Under a filter, each
   * call builds one, which takes longer than the other accessors.
   */
  public ResultBatch getMessage() {
    return run.toMessage();
  }

  public long getBatch() {
    return run.batch();
  }

  public long getModelVersion() {
    return run.modelVersion();
  }

  public long getFirstOffset() {
    return run.firstOffset();
  }

  /** Returns the offset after the last result: the one to commit once these are consumed. */
  public long getNextOffset() {
    return run.getNextOffset();
  }

  public int getRowCount() {
    return run.rowCount();
  }

  public String getStream(int row) {
    return events.getStream(toSharedRow(row));
  }

  /**
   * Returns the integer id.
   *
   * @throws io.ecstream.protocol.TextIdException if the id is text
   */
  public long getEventId(int row) {
    return events.getEventId(toSharedRow(row));
  }

  public boolean hasTextId(int row) {
    return events.hasTextId(toSharedRow(row));
  }

  /** Returns the text id, or the integer id in decimal. */
  public String formatId(int row) {
    return events.formatId(toSharedRow(row));
  }

  /** Returns the served prediction, or NaN if the event had none. */
  public double getServedPrediction(int row) {
    return events.getServedPrediction(toSharedRow(row));
  }

  /** Returns the label, or NaN if the event had none. */
  public double getLabel(int row) {
    return events.getLabel(toSharedRow(row));
  }

  public double getPrediction(int row) {
    return predictions.getDouble(toSharedRow(row) * Double.BYTES);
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
        events.findTextId(toSharedRow(row)),
        getServedPrediction(row));
  }

  @Override
  public Iterator<Result> iterator() {
    return IntStream.range(0, getRowCount()).mapToObj(this::getResult).iterator();
  }

  private int toSharedRow(int row) {
    return run.firstRow() + Objects.checkIndex(row, run.rowCount());
  }
}
