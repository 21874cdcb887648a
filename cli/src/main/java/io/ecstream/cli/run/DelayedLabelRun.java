package io.ecstream.cli.run;

import com.google.protobuf.ByteString;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.DoubleStream;

/**
 * Scores events in micro-batches, and before each one trains on the labels that have become known.
 * Without a delay, it gives the bits of a cluster whose micro-batches are full.
 */
final class DelayedLabelRun {
  /** {@code dueTime} has the unit of the delay: epoch seconds, or an event index. */
  private record PendingLabel(
      double dueTime, ByteBuffer standardizedRow, double label, double sampleWeight) {}

  private final Job job;
  private final LabelDelay delay;
  private final Learner learner;
  private final int rowBytes;
  private final Queue<PendingLabel> pendingLabels = new ArrayDeque<>();
  private final DoubleStream.Builder predictions = DoubleStream.builder();

  // The labelled events of one update.
  private final ByteBuffer updateRows;
  private final ByteBuffer updateLabels;
  private final ByteBuffer updateWeights;

  private Model model;
  private long eventCount;
  private long batchCount;
  private double currentTime = Double.NEGATIVE_INFINITY;

  DelayedLabelRun(Job job, LabelDelay delay) {
    this.job = job;
    this.delay = delay;
    learner = new Learner(job);
    model = learner.createInitialModel();
    rowBytes = job.getFeatureCount() * Double.BYTES;
    updateRows = LittleEndian.allocateBytes(job.getBatchEventLimit() * rowBytes);
    updateLabels = LittleEndian.allocateBytes(job.getBatchEventLimit() * Double.BYTES);
    updateWeights = LittleEndian.allocateBytes(job.getBatchEventLimit() * Double.BYTES);
  }

  /**
   * Returns the micro-batches of {@code events}, without their {@code events} field.
   *
   * @param epochSeconds the time of each event, if the delay is a duration. NaN does not advance
   *     the time
   */
  List<ResultBatch> processEvents(
      EventColumns events, ByteBuffer standardizedRows, double[] epochSeconds) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    ByteBuffer weights = Columns.viewColumn(events.getSampleWeights());
    List<ResultBatch> batches = new ArrayList<>();
    int row = 0;
    while (labels.hasRemaining()) {
      int endRow = findBatchEnd(row, Columns.countEvents(events), epochSeconds);
      advanceTime(delay.isDuration() ? epochSeconds[row] : (double) eventCount);
      int firstRow = row;
      batches.add(scoreBatch(standardizedRows.slice(row * rowBytes, (endRow - row) * rowBytes)));
      for (; row < endRow; row++) {
        double label = labels.getDouble();
        double weight = weights.hasRemaining() ? weights.getDouble() : 1;
        if (!Double.isNaN(label)) {
          pendingLabels.add(
              new PendingLabel(
                  currentTime + (delay.isDuration() ? 0 : row - firstRow) + delay.amount(),
                  standardizedRows.slice(row * rowBytes, rowBytes),
                  label,
                  weight));
        }
      }
    }
    return batches;
  }

  /** Trains on the remaining labels. Call this once. */
  JobOutcome finishRun() {
    advanceTime(Double.POSITIVE_INFINITY);
    ExportModelResponse.Builder export =
        ExportModelResponse.newBuilder()
            .setModelVersion(model.getVersion())
            .setNextBatch(batchCount)
            .setCoefficients(ModelMessages.exportCoefficients(job, model));
    return new JobOutcome(job, predictions.build().toArray(), export.build());
  }

  /** Events of different times are in different micro-batches, as on a cluster with no backlog. */
  private int findBatchEnd(int firstRow, int rowCount, double[] epochSeconds) {
    int maxEndRow = Math.min(rowCount, firstRow + job.getBatchEventLimit());
    int endRow = delay.isDuration() ? firstRow + 1 : maxEndRow;
    while (endRow < maxEndRow && epochSeconds[endRow] == epochSeconds[firstRow]) {
      endRow++;
    }
    return endRow;
  }

  private void advanceTime(double time) {
    if (time < currentTime - delay.amount()) {
      throw new IllegalArgumentException(
          "event number %d is %d s older than an earlier one, which exceeds --label-delay; sort the rows by --time-column"
              .formatted(eventCount + 1, Math.round(currentTime - time)));
    }
    currentTime = Double.isNaN(time) ? currentTime : Math.max(currentTime, time);
    while (hasDueLabel()) {
      updateRows.clear();
      updateLabels.clear();
      updateWeights.clear();
      while (updateLabels.hasRemaining() && hasDueLabel()) {
        PendingLabel pending = pendingLabels.remove();
        updateRows.put(pending.standardizedRow());
        updateLabels.putDouble(pending.label());
        updateWeights.putDouble(pending.sampleWeight());
      }
      model =
          learner.updateModel(model, updateRows.flip(), updateLabels.flip(), updateWeights.flip());
    }
  }

  private boolean hasDueLabel() {
    return !pendingLabels.isEmpty() && pendingLabels.element().dueTime() < currentTime;
  }

  private ResultBatch scoreBatch(ByteBuffer rows) {
    ByteBuffer scores = learner.computePredictions(learner.computeMargins(model, rows));
    ResultBatch batch =
        ResultBatch.newBuilder()
            .setFirstOffset(eventCount)
            .setBatch(batchCount++)
            .setModelVersion(model.getVersion())
            .setPredictions(ByteString.copyFrom(scores.duplicate()))
            .build();
    for (double prediction : LittleEndian.decodeDoubles(scores)) {
      predictions.add(prediction);
      eventCount++;
    }
    return batch;
  }
}
