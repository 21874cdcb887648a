package io.ecstream.peer.flink.job;

import static io.ecstream.peer.flink.common.ModelParameters.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.ModelParameters.GRADIENT_CLIP;
import static io.ecstream.peer.flink.common.ModelParameters.LEARNING_RATE;
import static io.ecstream.peer.flink.common.RecordFormat.ATTRIBUTE_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.EVENT_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.LABEL_OFFSET;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.RESULT_RECORD_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.getFeaturesIndex;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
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

  private double[] weights = new double[FEATURE_COUNT + 1];
  private long modelVersion;
  private transient ListState<double[]> weightsState;
  private transient ListState<Long> modelVersionState;

  @Override
  public byte[] map(byte[] record) {
    ByteBuffer events = wrapRecord(record);
    DoubleBuffer values = events.asDoubleBuffer();
    ByteBuffer results = wrapRecord(new byte[RESULT_RECORD_BYTES]);
    double[] features = new double[FEATURE_COUNT];
    double[] gradient = new double[FEATURE_COUNT + 1];
    boolean hasLabel = false;
    for (int row = 0; row < BATCH_SIZE; row++) {
      values.get(getFeaturesIndex(row), features);
      double probability = 1 / (1 + Math.exp(-computeMargin(features)));
      int label = events.getInt(row * EVENT_BYTES + LABEL_OFFSET);
      if (label != NO_LABEL) {
        hasLabel = true;
        addGradient(gradient, features, probability - label);
      }
      results.put(record, row * EVENT_BYTES, ATTRIBUTE_BYTES).putDouble(probability);
    }
    results.putLong(modelVersion);
    if (hasLabel) {
      for (int index = 0; index < weights.length; index++) {
        weights[index] -= LEARNING_RATE * gradient[index];
      }
      modelVersion++;
    }
    return results.array();
  }

  /** Four partial sums hide the latency of floating-point addition. */
  private double computeMargin(double[] features) {
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int index = 0; index < FEATURE_COUNT; index += 4) {
      sum0 += weights[index] * features[index];
      sum1 += weights[index + 1] * features[index + 1];
      sum2 += weights[index + 2] * features[index + 2];
      sum3 += weights[index + 3] * features[index + 3];
    }
    return (sum0 + sum1) + (sum2 + sum3) + weights[INTERCEPT_INDEX];
  }

  private static void addGradient(double[] gradient, double[] features, double residual) {
    double magnitude = GRADIENT_CLIP;
    for (double feature : features) {
      // A predictable branch is faster than the dependency chain of Math.max.
      if (Math.abs(feature) > magnitude) {
        magnitude = Math.abs(feature);
      }
    }
    double clippedResidual = residual * (GRADIENT_CLIP / magnitude);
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
