package io.ecstream.server.scoring;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.OrderedBatch;

/** Converts models from and to their messages. */
public final class ModelCodec {
  private ModelCodec() {}

  public static Model readModel(Checkpoint checkpoint, Learner learner) {
    return checkpoint.getModel().isEmpty()
        ? learner.createInitialModel()
        : Model.fromBytes(checkpoint.getModel().asReadOnlyByteBuffer());
  }

  static Checkpoint createCheckpointAfter(OrderedBatch position, Model nextModel) {
    return Checkpoint.newBuilder()
        .setNextBatch(position.getBatch() + 1)
        .setNextOffset(position.getFirstOffset() + position.getEventCount())
        .setModel(UnsafeByteOperations.unsafeWrap(nextModel.toBytes()))
        .build();
  }

  /** Returns the weights followed by the intercept. */
  public static double[] toCoefficientArray(Coefficients coefficients) {
    double[] array = new double[coefficients.getWeightsCount() + 1];
    for (int index = 0; index < coefficients.getWeightsCount(); index++) {
      array[index] = coefficients.getWeights(index);
    }
    array[array.length - 1] = coefficients.getIntercept();
    return array;
  }

  public static Coefficients toCoefficients(Model model) {
    double[] array = model.getCoefficients();
    Coefficients.Builder coefficients =
        Coefficients.newBuilder().setIntercept(array[array.length - 1]);
    for (int index = 0; index < array.length - 1; index++) {
      coefficients.addWeights(array[index]);
    }
    return coefficients.build();
  }
}
