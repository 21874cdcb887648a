package io.ecstream.core.model;

/**
 * FTRL-Proximal (McMahan et al., 2013) with alpha = the learning rate and beta = the label scale.
 * The state is the linear term z of each coefficient, followed by each sum of squared gradients n.
 */
record FtrlOptimizer(double learningRate, double l1, double l2, double labelScale)
    implements Optimizer {
  @Override
  public int getVariableCount() {
    return 2;
  }

  @Override
  public double getSquaredSum(double[] state, int index) {
    return state[state.length / 2 + index];
  }

  /** Chooses the z whose closed-form minimizer is {@code value}. */
  @Override
  public void setState(double[] state, int index, double value, double squaredSum) {
    int count = state.length / 2;
    double penaltyFactor = index == count - 1 ? 0 : 1;
    state[count + index] = squaredSum;
    state[index] =
        -value * ((labelScale + Math.sqrt(squaredSum)) / learningRate + penaltyFactor * l2)
            - Math.signum(value) * penaltyFactor * l1;
  }

  /** Under l1, a weight of 0 does not determine its z. */
  @Override
  public void convertState(
      Model source, int sourceIndex, double[] state, int index, double factor, double shift) {
    boolean isIntercept = index == state.length / 2 - 1;
    if (source.getCoefficients()[sourceIndex] == 0 && !isIntercept) {
      state[index] = Math.clamp(source.getOptimizerState()[sourceIndex] * factor, -l1, l1);
    }
  }

  @Override
  public void applyUpdate(
      double[] coefficients,
      double[] state,
      double[] gradient,
      FeatureMagnitudes magnitudes,
      int labelledCount) {
    int count = coefficients.length;
    for (int index = 0; index < count; index++) {
      double penaltyFactor = index == count - 1 ? 0 : 1;
      double previousNorm = Math.sqrt(state[count + index]);
      state[count + index] += gradient[index] * gradient[index];
      double norm = Math.sqrt(state[count + index]);
      state[index] += gradient[index] - (norm - previousNorm) / learningRate * coefficients[index];
      double excess = Math.abs(state[index]) - penaltyFactor * l1;
      coefficients[index] =
          excess <= 0
              ? 0
              : -Math.copySign(excess, state[index])
                  / ((labelScale + norm) / learningRate + penaltyFactor * l2);
    }
  }
}
