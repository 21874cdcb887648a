package io.ecstream.server.status;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Loss;
import io.ecstream.packing.ColumnReader;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.status.ClusterStatus.Quality;
import java.util.Arrays;

/**
 * Statistics of the latest sampled results. A label is compared with its served prediction, or, if
 * it has none, with the prediction that the model made just before it trained on the label.
 *
 * <p>Results wait for the sampling budget in a {@link SamplingQueue}. Unless it overflows, the
 * figures do not depend on the time or order of their arrival.
 */
final class ModelQuality {
  private static final int MAX_ROWS_PER_SECOND = 100_000;
  private static final int MAX_BURST_ROW_COUNT = 10_000;

  private final Loss loss;
  private final SamplingBudget budget;
  private final SamplingQueue queue;
  private final SampleWindow predictions = new SampleWindow();
  private final SampleWindow labels = new SampleWindow();
  private final SampleWindow errors = new SampleWindow();
  private final SampleWindow servedIndicators = new SampleWindow();
  private long decayNanos;

  /** {@code firstOffset} is the first result of the model. */
  ModelQuality(Loss loss, long firstOffset, long nowNanos) {
    this.loss = loss;
    queue = new SamplingQueue(firstOffset);
    budget = new SamplingBudget(MAX_ROWS_PER_SECOND, MAX_BURST_ROW_COUNT, nowNanos);
    decayNanos = nowNanos;
  }

  void addResults(ResultBatch batch, long nowNanos) {
    queue.addResults(batch, nowNanos);
  }

  void poll(long nowNanos) {
    while (budget.hasBalance(nowNanos)) {
      SamplingQueue.Slice slice = queue.pollSlice(nowNanos);
      if (slice == null) {
        return;
      }
      sampleRows(slice);
    }
  }

  private void sampleRows(SamplingQueue.Slice slice) {
    budget.chargeCost(slice.endRow() - slice.firstRow());
    ResultBatch batch = slice.batch();
    int rowCount = Columns.countResults(batch);
    boolean isPacked = batch.hasPackedEvents();
    PackedEvents packed = batch.getPackedEvents();
    EventColumns plain = batch.getEvents();
    double[] rowPredictions = readColumn(batch.getPredictions(), rowCount);
    double[] rowLabels = readColumn(isPacked ? packed.getLabels() : plain.getLabels(), rowCount);
    double[] servedPredictions =
        readColumn(
            isPacked ? packed.getServedPredictions() : plain.getServedPredictions(), rowCount);
    for (int row = slice.firstRow(); row < slice.endRow(); row++) {
      addResult(rowPredictions[row], rowLabels[row], servedPredictions[row]);
    }
  }

  Quality computeQuality(long nowNanos) {
    predictions.decayReference(nowNanos - decayNanos);
    labels.decayReference(nowNanos - decayNanos);
    decayNanos = nowNanos;
    double meanLabel = labels.computeMean();
    return new Quality(
        loss == Loss.LOGISTIC ? errors.computeMean() : Math.sqrt(errors.computeMean()),
        computeBaselineLoss(meanLabel),
        servedIndicators.computeMean(),
        predictions.computeMean(),
        meanLabel,
        predictions.computeShift(loss),
        labels.computeShift(loss));
  }

  private double computeBaselineLoss(double meanLabel) {
    return loss == Loss.LOGISTIC
        ? meanLabel * loss.computeError(1, meanLabel)
            + (1 - meanLabel) * loss.computeError(0, meanLabel)
        : Math.sqrt(labels.computeMean(label -> loss.computeError(label, meanLabel)));
  }

  private void addResult(double prediction, double label, double servedPrediction) {
    predictions.addValue(prediction);
    if (!Double.isNaN(label)) {
      boolean isServed = !Double.isNaN(servedPrediction);
      labels.addValue(label);
      errors.addValue(loss.computeError(label, isServed ? servedPrediction : prediction));
      servedIndicators.addValue(isServed ? 1 : 0);
    }
  }

  /** Reads a packed or plain column. An empty column has only NaN. */
  private static double[] readColumn(ByteString column, int rowCount) {
    double[] values = new double[rowCount + ColumnReader.PADDING];
    if (column.isEmpty()) {
      Arrays.fill(values, Double.NaN);
    } else {
      EventPacker.readColumn(column, rowCount, values);
    }
    return values;
  }
}
