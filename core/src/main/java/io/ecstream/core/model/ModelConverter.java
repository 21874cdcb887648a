package io.ecstream.core.model;

/**
 * Converts one model to another job, as docs/reference/job-updates.md specifies. The model is
 * unknown when a job update commits, so the conversion cannot fail: a value that would overflow
 * saturates.
 */
final class ModelConverter {
  /** Keeps FTRL's z finite for every accepted coefficient and learning rate. */
  private static final double MAX_SQUARED_SUM = 1e200;

  private final Model model;
  private final Job source;
  private final Job target;
  private final ConversionRule rule;
  private final Optimizer sourceOptimizer;
  private final Optimizer targetOptimizer;
  private final double maxCoefficient;
  private final double[] coefficients;
  private final double[] state;

  ModelConverter(Model model, Job source, Job target, ConversionRule rule) {
    this.rule = rule;
    this.model = model;
    this.source = source;
    this.target = target;
    sourceOptimizer = Optimizer.create(source);
    targetOptimizer = Optimizer.create(target);
    maxCoefficient = target.optimizer().getMaxCoefficient();
    coefficients = new double[target.getFeatureCount() + 1];
    state = targetOptimizer.createState(coefficients);
  }

  /** {@code emptyTable} is that of the target job. */
  Model convertModel(long version, HashedWeights emptyTable) {
    FeatureMapping mapping = FeatureMapping.matchFeatures(source.features(), target.features());
    double intercept = model.getCoefficients()[source.getFeatureCount()];
    for (int index = 0; index < target.getFeatureCount(); index++) {
      int sourceIndex = mapping.findSourceIndex(index);
      if (sourceIndex == FeatureMapping.ABSENT) {
        coefficients[index] = target.initialWeights().get(index);
        targetOptimizer.setState(state, index, coefficients[index], 0);
        continue;
      }
      Feature previous = source.features().get(sourceIndex);
      Feature next = target.features().get(index);
      double weight = model.getCoefficients()[sourceIndex];
      double shift = divideSaturating(next.offset() - previous.offset(), next.scale());
      setCoefficient(
          sourceIndex,
          index,
          weight * divideSaturating(next.scale(), previous.scale()),
          divideSaturating(previous.scale(), next.scale()),
          shift);
      if (next.offset() != previous.offset()) {
        double sourceShift = divideSaturating(next.offset() - previous.offset(), previous.scale());
        intercept = Math.clamp(intercept + weight * sourceShift, -maxCoefficient, maxCoefficient);
      }
    }
    setCoefficient(source.getFeatureCount(), target.getFeatureCount(), intercept, 1, 0);
    return new Model(
        version,
        coefficients,
        state,
        source.hasSameHashLayout(target) ? model.getHashedWeights() : emptyTable);
  }

  /** A standardized value x of the source is {@code x * gradientFactor - shift} in the target. */
  private void setCoefficient(
      int sourceIndex, int index, double value, double gradientFactor, double shift) {
    coefficients[index] = Math.clamp(value, -maxCoefficient, maxCoefficient);
    double[] sourceState = model.getOptimizerState();
    if (gradientFactor == 1
        && (shift == 0 || rule == ConversionRule.SQUARED_SUMS)
        && coefficients[index] == model.getCoefficients()[sourceIndex]
        && sourceOptimizer.equals(targetOptimizer)) {
      for (int variable = 0; variable < state.length / coefficients.length; variable++) {
        state[variable * coefficients.length + index] =
            sourceState[variable * model.getCoefficients().length + sourceIndex];
      }
      return;
    }
    double squaredSum =
        sourceOptimizer.getSquaredSum(sourceState, sourceIndex) * gradientFactor * gradientFactor;
    targetOptimizer.setState(
        state, index, coefficients[index], Math.min(squaredSum, MAX_SQUARED_SUM));
    if (rule == ConversionRule.WHOLE_STATE
        && source.optimizer().type() == target.optimizer().type()) {
      targetOptimizer.convertState(model, sourceIndex, state, index, gradientFactor, shift);
    }
  }

  private static double divideSaturating(double dividend, double divisor) {
    return Math.clamp(dividend / divisor, -Double.MAX_VALUE, Double.MAX_VALUE);
  }
}
