package io.ecstream.peer.flink.job;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.MODEL_VERSION_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.RESULT_RECORD_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.getLabelOffset;
import static io.ecstream.peer.flink.common.RecordFormat.viewValues;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.core.model.OptimizerSettings;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;

/** Scores a standardized micro-batch with the current model, then applies its SGD update. */
final class Trainer implements MapFunction<byte[], byte[]>, CheckpointedFunction {
  private static final long serialVersionUID = 1;
  private static final int INTERCEPT_INDEX = FEATURE_COUNT;

  private final double learningRate;
  private final double gradientClip;
  private double[] weights = new double[FEATURE_COUNT + 1];
  private long modelVersion;
  private transient ListState<double[]> weightsState;
  private transient ListState<Long> modelVersionState;

  Trainer(OptimizerSettings optimizer) {
    learningRate = optimizer.learningRate();
    gradientClip = optimizer.gradientClip();
  }

  @Override
  public byte[] map(byte[] record) {
    ByteBuffer results = wrapRecord(Arrays.copyOf(record, RESULT_RECORD_BYTES));
    DoubleBuffer values = viewValues(record);
    double[] probabilities = computeProbabilities(values);
    viewValues(results.array()).put(probabilities);
    results.putLong(MODEL_VERSION_OFFSET, modelVersion);

    double[] features = new double[FEATURE_COUNT];
    double[] gradient = new double[FEATURE_COUNT + 1];
    boolean hasLabel = false;
    for (int row = 0; row < BATCH_SIZE; row++) {
      int label = results.getInt(getLabelOffset(row));
      if (label != NO_LABEL) {
        hasLabel = true;
        for (int feature = 0; feature < FEATURE_COUNT; feature++) {
          features[feature] = values.get(feature * BATCH_SIZE + row);
        }
        addGradient(gradient, features, probabilities[row] - label);
      }
    }
    if (hasLabel) {
      for (int index = 0; index < weights.length; index++) {
        weights[index] -= learningRate * gradient[index];
      }
      modelVersion++;
    }
    return results.array();
  }

  private double[] computeProbabilities(DoubleBuffer values) {
    double[] margins = new double[BATCH_SIZE];
    Arrays.fill(margins, weights[INTERCEPT_INDEX]);
    double[] column = new double[BATCH_SIZE];
    for (int feature = 0; feature < FEATURE_COUNT; feature++) {
      values.get(feature * BATCH_SIZE, column);
      double weight = weights[feature];
      for (int row = 0; row < BATCH_SIZE; row++) {
        margins[row] += weight * column[row];
      }
    }
    double[] probabilities = new double[BATCH_SIZE];
    for (int row = 0; row < BATCH_SIZE; row++) {
      probabilities[row] = 1 / (1 + Math.exp(-margins[row]));
    }
    return probabilities;
  }

  private void addGradient(double[] gradient, double[] features, double residual) {
    double magnitude = gradientClip;
    for (double feature : features) {
      // A predictable branch is faster than the dependency chain of Math.max.
      if (Math.abs(feature) > magnitude) {
        magnitude = Math.abs(feature);
      }
    }
    double clippedResidual = residual * (gradientClip / magnitude);
    for (int index = 0; index < FEATURE_COUNT; index++) {
      gradient[index] += clippedResidual * features[index];
    }
    gradient[INTERCEPT_INDEX] += clippedResidual;
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    weightsState.update(List.of(weights.clone()));
    modelVersionState.update(List.of(modelVersion));
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    OperatorStateStore store = context.getOperatorStateStore();
    weightsState =
        store.getListState(
            new ListStateDescriptor<>(
                "weights", PrimitiveArrayTypeInfo.DOUBLE_PRIMITIVE_ARRAY_TYPE_INFO));
    modelVersionState = store.getListState(new ListStateDescriptor<>("modelVersion", Types.LONG));
    weightsState.get().forEach(restoredWeights -> weights = restoredWeights.clone());
    modelVersionState.get().forEach(restoredVersion -> modelVersion = restoredVersion);
  }
}
