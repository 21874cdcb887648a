package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.ModelParameters.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.ModelParameters.GRADIENT_CLIP;
import static io.ecstream.peer.flink.common.ModelParameters.LEARNING_RATE;
import static io.ecstream.peer.flink.common.RecordFormat.ATTRIBUTE_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.LABEL_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.MODEL_VERSION_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.RESULT_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.STREAM_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.peer.flink.common.ModelParameters;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Recomputes every result sequentially, in output order, with code that the job does not share. A
 * result is wrong if its micro-batch is repeated or out of order within its partition, or if its
 * model version, attributes or probability differ from the reference.
 */
final class ResultVerifier {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final Workload workload;
  private final List<Step> steps;
  private final int partitionCount;
  private final double[] offsets = ModelParameters.createOffsets();
  private final double[] scales = ModelParameters.createScales();
  private final double[] weights = new double[FEATURE_COUNT];

  /** The number of verified micro-batches, by step index and partition. */
  private final long[][] batchCounts;

  private double intercept;
  private long modelVersion;
  private long checkedCount;
  private long wrongCount;

  ResultVerifier(Workload workload, List<Step> steps, int partitionCount) {
    this.workload = workload;
    this.steps = steps;
    this.partitionCount = partitionCount;
    batchCounts = new long[steps.size()][partitionCount];
  }

  void verifyBatch(byte[] record) {
    ByteBuffer results = wrapRecord(record);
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
      Workload.Attributes attributes = workload.generateEvent(eventId, step.labelShare(), features);
      for (int index = 0; index < FEATURE_COUNT; index++) {
        features[index] = (features[index] - offsets[index]) / scales[index];
      }
      double probability = computeProbability(features);
      int offset = row * RESULT_BYTES;
      double error = Math.abs(results.getDouble(offset + ATTRIBUTE_BYTES) - probability);
      boolean isCorrect =
          isExpectedVersion
              && results.getLong(offset) == eventId
              && results.getInt(offset + STREAM_OFFSET) == attributes.stream()
              && results.getInt(offset + LABEL_OFFSET) == attributes.label()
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
    addScaled(weights, -LEARNING_RATE, gradient);
    intercept -= LEARNING_RATE * residualSum;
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

  private static double computeClipFactor(double[] features) {
    double factor = 1;
    for (double feature : features) {
      if (Math.abs(feature) > GRADIENT_CLIP) {
        factor = Math.min(factor, GRADIENT_CLIP / Math.abs(feature));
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
