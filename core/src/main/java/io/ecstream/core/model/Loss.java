package io.ecstream.core.model;

import io.ecstream.core.numeric.Kernels;

/** The loss that the model minimizes. Its derivative by the margin is prediction - label. */
public enum Loss {
  /** Labels are 0 or 1, and the prediction is the sigmoid of the margin. */
  LOGISTIC,
  /** Labels are any finite number, and the prediction is the margin. */
  SQUARED;

  private static final double SQUARED_RESIDUAL_CLIP_FACTOR = 100;

  /** Bounds the log loss of a prediction of exactly 0 or 1. */
  private static final double MIN_LIKELIHOOD = 1e-15;

  /** Returns the log loss or the squared error of one prediction. For reports, not for training. */
  public double computeError(double label, double prediction) {
    return switch (this) {
      case LOGISTIC ->
          -Math.log(Math.max(MIN_LIKELIHOOD, label == 1 ? prediction : 1 - prediction));
      case SQUARED -> (prediction - label) * (prediction - label);
    };
  }

  /** Returns the magnitude to which prediction - label is clamped. */
  double getMaxResidual(double gradientClip) {
    return this == LOGISTIC ? 1 : SQUARED_RESIDUAL_CLIP_FACTOR * gradientClip;
  }

  /** Converts margins in place; {@code length} is aligned for {@link Kernels}. */
  void convertToPredictions(double[] margins, int length) {
    if (this == LOGISTIC) {
      Kernels.getPreferred().computeSigmoids(margins, length);
    }
  }
}
