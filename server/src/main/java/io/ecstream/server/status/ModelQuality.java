package io.ecstream.server.status;

import io.ecstream.core.model.Loss;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.Interval;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The log loss, or the RMSE under the squared loss, of the latest sampled labelled results. Each
 * was predicted before the model trained on it. The cost of sampling is bounded per unit of time.
 */
final class ModelQuality {
  static final int WINDOW_SAMPLE_COUNT = 10_000;
  static final int MAX_SAMPLES_PER_BATCH = 64;
  private static final int MAX_SCANNED_ROW_COUNT = 1024;

  /** {@code baseline} is the loss of always predicting the mean label of the window. */
  record Losses(double model, double baseline) {}

  private final Loss loss;
  private final Interval samplingInterval = Interval.ofMillis(2);
  private final double[] labels = new double[WINDOW_SAMPLE_COUNT];
  private final double[] errors = new double[WINDOW_SAMPLE_COUNT];
  private long sampleCount;
  private long nextBatch;

  ModelQuality(Loss loss) {
    this.loss = loss;
  }

  /** Ignores a micro-batch that precedes a sampled one, as when a gap is repaired. */
  void sampleResults(ResultBatch batch, long nowNanos) {
    if (batch.getBatch() < nextBatch || !samplingInterval.tryRestart(nowNanos)) {
      return;
    }
    nextBatch = batch.getBatch() + 1;
    ByteBuffer batchLabels =
        Columns.viewColumn(EventPacker.unpackResults(batch).getEvents().getLabels());
    ByteBuffer predictions = Columns.viewColumn(batch.getPredictions());
    int rowCount = Math.min(batchLabels.limit() / Double.BYTES, MAX_SCANNED_ROW_COUNT);
    long maxSampleCount = sampleCount + MAX_SAMPLES_PER_BATCH;
    for (int row = 0; row < rowCount && sampleCount < maxSampleCount; row++) {
      double label = batchLabels.getDouble(row * Double.BYTES);
      if (!Double.isNaN(label)) {
        int index = (int) (sampleCount++ % WINDOW_SAMPLE_COUNT);
        labels[index] = label;
        errors[index] = loss.computeError(label, predictions.getDouble(row * Double.BYTES));
      }
    }
  }

  /** Returns empty until a labelled result has been sampled. */
  Optional<Losses> computeLosses() {
    int count = (int) Math.min(sampleCount, WINDOW_SAMPLE_COUNT);
    if (count == 0) {
      return Optional.empty();
    }
    double meanLabel = Arrays.stream(labels, 0, count).sum() / count;
    double meanError = Arrays.stream(errors, 0, count).sum() / count;
    if (loss == Loss.LOGISTIC) {
      double entropy =
          meanLabel * loss.computeError(1, meanLabel)
              + (1 - meanLabel) * loss.computeError(0, meanLabel);
      return Optional.of(new Losses(meanError, entropy));
    }
    double variance =
        Arrays.stream(labels, 0, count).map(label -> loss.computeError(label, meanLabel)).sum()
            / count;
    return Optional.of(new Losses(Math.sqrt(meanError), Math.sqrt(variance)));
  }
}
