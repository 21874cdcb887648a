package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.MODEL_VERSION_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.getEventIdOffset;
import static io.ecstream.peer.flink.common.RecordFormat.getLabelOffset;
import static io.ecstream.peer.flink.common.RecordFormat.getStreamOffset;
import static io.ecstream.peer.flink.common.RecordFormat.viewValues;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.List;

/**
 * Recomputes every result sequentially, in output order, with code that the job does not share. A
 * result is wrong if its micro-batch is repeated or out of order within its partition, or if its
 * model version, attributes or probability differ from the reference.
 */
final class ResultVerifier {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final OptimizerSettings optimizer;
  private final List<Step> steps;
  private final int partitionCount;
  private final double[] offsets;
  private final double[] scales;
  private final double[] weights = new double[FEATURE_COUNT];

  /** The number of verified micro-batches, by step index and partition. */
  private final long[][] batchCounts;

  private double intercept;
  private long modelVersion;
  private long checkedCount;
  private long wrongCount;

  ResultVerifier(Job job, List<Step> steps, int partitionCount) {
    optimizer = job.optimizer();
    offsets = job.features().stream().mapToDouble(Feature::offset).toArray();
    scales = job.features().stream().mapToDouble(Feature::scale).toArray();
    this.steps = steps;
    this.partitionCount = partitionCount;
    batchCounts = new long[steps.size()][partitionCount];
  }

  void verifyBatch(byte[] record) {
    ByteBuffer results = wrapRecord(record);
    DoubleBuffer probabilities = viewValues(record);
    Step step = steps.get(Step.getStepIndex(results.getLong(0)));
    int partition = (int) (Step.getEventNumber(results.getLong(0)) / BATCH_SIZE % partitionCount);
    long expectedBatchNumber = batchCounts[step.index()][partition]++ * partitionCount + partition;
    boolean isExpectedVersion = results.getLong(MODEL_VERSION_OFFSET) == modelVersion;

    double[] features = new double[FEATURE_COUNT];
    double[] gradient = new double[FEATURE_COUNT];
    double residualSum = 0;
    int labelCount = 0;
    for (int row = 0; row < BATCH_SIZE; row++) {
      long eventId = step.getFirstEventId(expectedBatchNumber) + row;
      EventPool.Attributes attributes = step.events().readEvent(eventId, features);
      for (int index = 0; index < FEATURE_COUNT; index++) {
        features[index] =
            Double.isNaN(features[index]) ? 0 : (features[index] - offsets[index]) / scales[index];
      }
      double probability = computeProbability(features);
      double error = Math.abs(probabilities.get(row) - probability);
      boolean isCorrect =
          isExpectedVersion
              && results.getLong(getEventIdOffset(row)) == eventId
              && results.getInt(getStreamOffset(row)) == attributes.stream()
              && results.getInt(getLabelOffset(row)) == attributes.label()
              && error <= RELATIVE_TOLERANCE * probability;
      checkedCount++;
      wrongCount += isCorrect ? 0 : 1;
      if (attributes.label() != NO_LABEL) {
        double residual = (probability - attributes.label()) * computeClipFactor(features);
        addScaled(gradient, residual, features);
        residualSum += residual;
        labelCount++;
      }
    }
    addScaled(weights, -optimizer.learningRate(), gradient);
    intercept -= optimizer.learningRate() * residualSum;
    modelVersion += labelCount > 0 ? 1 : 0;
  }

  long getCheckedCount() {
    return checkedCount;
  }

  long getWrongCount() {
    return wrongCount;
  }

  private double computeProbability(double[] features) {
    double margin = intercept;
    for (int index = 0; index < FEATURE_COUNT; index++) {
      margin += weights[index] * features[index];
    }
    return 1 / (1 + Math.exp(-margin));
  }

  private double computeClipFactor(double[] features) {
    double factor = 1;
    for (double feature : features) {
      if (Math.abs(feature) > optimizer.gradientClip()) {
        factor = Math.min(factor, optimizer.gradientClip() / Math.abs(feature));
      }
    }
    return factor;
  }

  private static void addScaled(double[] target, double factor, double[] source) {
    for (int index = 0; index < target.length; index++) {
      target[index] += factor * source[index];
    }
  }
}
