package io.ecstream.config;

import com.google.common.primitives.Doubles;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.Coefficients;
import java.util.Arrays;
import java.util.List;

/** Converts a model to and from its values in the public API. */
public final class ModelMessages {
  private ModelMessages() {}

  public static Coefficients exportCoefficients(Job job, Model model) {
    return CoefficientArrays.toMessage(model.getCoefficients()).toBuilder()
        .addAllHashedWeights(
            Doubles.asList(model.getHashedWeights().exportWeights(job.labelScale())))
        .addAllLatestValues(Doubles.asList(model.getHashedWeights().exportLatestValues()))
        .build();
  }

  public static List<Double> exportState(Job job, Model model) {
    return Doubles.asList(model.exportState(job.labelScale()));
  }

  /**
   * Returns a model of the job of {@code learner}. An empty {@code state} resets the optimizer.
   *
   * @throws IllegalArgumentException if the job cannot train from these values
   */
  public static Model importModel(
      Learner learner, long version, Coefficients coefficients, List<Double> state) {
    return learner.importModel(
        version,
        CoefficientArrays.toArray(coefficients),
        copyValues(coefficients.getHashedWeightsList()),
        copyValues(coefficients.getLatestValuesList()),
        copyValues(state));
  }

  /** {@link Doubles#toArray} would first box all values, which takes four times their bytes. */
  private static double[] copyValues(List<Double> values) {
    double[] copy = new double[values.size()];
    Arrays.setAll(copy, values::get);
    return copy;
  }
}
