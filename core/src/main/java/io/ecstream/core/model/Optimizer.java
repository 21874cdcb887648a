package io.ecstream.core.model;

/** An update rule. Coefficients are the weights and then the intercept, which has no penalty. */
interface Optimizer {
  static Optimizer create(OptimizerSettings settings) {
    return switch (settings.type()) {
      case SGD -> new SgdOptimizer(settings.learningRate(), settings.l2());
      case ADAGRAD -> new AdagradOptimizer(settings.learningRate(), settings.l2());
      case FTRL -> new FtrlOptimizer(settings.learningRate(), settings.l1(), settings.l2());
    };
  }

  /** Returns the state from which training continues at {@code coefficients}. */
  double[] createState(double[] coefficients);

  /** Applies the gradient sum of {@code labelledCount} rows to the first two arrays, in place. */
  void applyUpdate(double[] coefficients, double[] state, double[] gradient, int labelledCount);
}
