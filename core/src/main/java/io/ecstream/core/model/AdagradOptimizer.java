package io.ecstream.core.model;

/** AdaGrad (Duchi, Hazan and Singer, 2011). The state is each sum of squared gradients. */
record AdagradOptimizer(double learningRate, double l2, double labelScale) implements Optimizer {
  private static final double EPSILON = 1e-10;

  @Override
  public int getVariableCount() {
    return 1;
  }

  @Override
  public double getSquaredSum(double[] state, int index) {
    return state[index];
  }

  @Override
  public void setState(double[] state, int index, double value, double squaredSum) {
    state[index] = squaredSum;
  }

  @Override
  public void applyUpdate(
      double[] coefficients,
      double[] state,
      double[] gradient,
      FeatureMagnitudes magnitudes,
      int labelledCount) {
    for (int index = 0; index < coefficients.length; index++) {
      double penalty = index == coefficients.length - 1 ? 0 : labelledCount * l2;
      double slope = gradient[index] + penalty * coefficients[index];
      state[index] += slope * slope;
      coefficients[index] -=
          learningRate * slope / (Math.sqrt(state[index]) + EPSILON * labelScale);
    }
  }
}
