package io.ecstream.core.model;

/** An update rule. Coefficients are the weights and then the intercept, which has no penalty. */
interface Optimizer {
  static Optimizer create(Job job) {
    OptimizerSettings settings = job.optimizer();
    return switch (settings.type()) {
      case SGD -> new SgdOptimizer(settings.learningRate(), settings.l2());
      case ADAGRAD ->
          new AdagradOptimizer(settings.learningRate(), settings.l2(), job.labelScale());
      case ADAPTIVE ->
          new AdaptiveOptimizer(settings.learningRate(), settings.l2(), job.labelScale());
      case FTRL ->
          new FtrlOptimizer(
              settings.learningRate(), settings.l1(), settings.l2(), job.labelScale());
    };
  }

  /** Returns the state from which training restarts at {@code coefficients}. */
  default double[] createState(double[] coefficients) {
    double[] state = new double[getVariableCount() * coefficients.length];
    for (int index = 0; index < coefficients.length; index++) {
      setState(state, index, coefficients[index], 0);
    }
    return state;
  }

  /** The state has this many variables, each with one value per coefficient. */
  int getVariableCount();

  /** Returns a coefficient's sum of squared gradients, or 0 if the state has none. */
  double getSquaredSum(double[] state, int index);

  /** Sets the state from which one coefficient continues at {@code value}. */
  void setState(double[] state, int index, double value, double squaredSum);

  /**
   * Completes {@link #setState} with the other variables of a coefficient that an optimizer of the
   * same type has trained.
   *
   * @param factor with {@code shift}: the feature's values x have become {@code x * factor - shift}
   */
  default void convertState(
      Model source, int sourceIndex, double[] state, int index, double factor, double shift) {}

  /** Throws {@link IllegalArgumentException} for a value other than a sum of squares. */
  default void validateState(double[] state) {}

  /** Applies the gradient sum of {@code labelledCount} rows to the first two arrays, in place. */
  void applyUpdate(
      double[] coefficients,
      double[] state,
      double[] gradient,
      FeatureMagnitudes magnitudes,
      int labelledCount);
}
