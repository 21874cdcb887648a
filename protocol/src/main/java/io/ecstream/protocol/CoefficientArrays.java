package io.ecstream.protocol;

import io.ecstream.protocol.v1.Coefficients;

/** Converts between {@link Coefficients} and an array of the weights followed by the intercept. */
public final class CoefficientArrays {
  private CoefficientArrays() {}

  public static double[] toArray(Coefficients coefficients) {
    double[] array = new double[coefficients.getWeightsCount() + 1];
    for (int index = 0; index < coefficients.getWeightsCount(); index++) {
      array[index] = coefficients.getWeights(index);
    }
    array[array.length - 1] = coefficients.getIntercept();
    return array;
  }

  public static Coefficients toMessage(double[] array) {
    Coefficients.Builder coefficients =
        Coefficients.newBuilder().setIntercept(array[array.length - 1]);
    for (int index = 0; index < array.length - 1; index++) {
      coefficients.addWeights(array[index]);
    }
    return coefficients.build();
  }
}
