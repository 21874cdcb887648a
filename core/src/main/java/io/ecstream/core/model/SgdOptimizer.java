package io.ecstream.core.model;

/** Stochastic gradient descent with a constant learning rate. It has no state. */
record SgdOptimizer(double learningRate, double l2) implements Optimizer {
  @Override
  public int getVariableCount() {
    return 0;
  }

  @Override
  public double getSquaredSum(double[] state, int index) {
    return 0;
  }

  @Override
  public void setState(double[] state, int index, double value, double squaredSum) {}

  @Override
  public void applyUpdate(
      double[] coefficients,
      double[] state,
      double[] gradient,
      FeatureMagnitudes magnitudes,
      int labelledCount) {
    int interceptIndex = coefficients.length - 1;
    double decay = learningRate * l2 * labelledCount;
    for (int index = 0; index < interceptIndex; index++) {
      coefficients[index] -= learningRate * gradient[index] + decay * coefficients[index];
    }
    coefficients[interceptIndex] -= learningRate * gradient[interceptIndex];
  }
}
