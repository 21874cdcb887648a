package io.ecstream.core.model;

/**
 * AdaGrad whose sums of squares decay, so that it keeps learning, and whose steps are divided by
 * the size of each feature's values, so that they move the margin equally at any scale.
 * journal/adaptive-optimizer.md has the measurements.
 *
 * <p>The state has three variables for each coefficient:
 *
 * <ol>
 *   <li>the decayed sum of squared gradients;
 *   <li>the moving average of the binary logarithm of the feature's nonzero magnitudes, which gives
 *       the <em>typical magnitude</em>. A few corrupt values hardly move it;
 *   <li>the <em>weight scale</em>: the magnitude for which the weight was learned, or 0 before the
 *       first value. Below 1 it follows the largest value so far, because a feature that stays near
 *       its offset for a long time is not a small one.
 * </ol>
 */
record AdaptiveOptimizer(double learningRate, double l2, double labelScale) implements Optimizer {
  /** The number of labels over which a sum of squares decays to about a third. */
  private static final double MEMORY_LABEL_COUNT = 30_000;

  /** The number of values that the typical magnitude averages. */
  private static final double AVERAGED_VALUE_COUNT = 30;

  /** A typical magnitude within this factor of the weight scale leaves the weight as it is. */
  private static final double SCALE_TOLERANCE = 8;

  /** Up to this typical magnitude, a feature counts as standardized. */
  private static final double MAX_STANDARD_MAGNITUDE = 2;

  /** Smaller values are more likely rounding errors than a feature. */
  private static final double MIN_SCALE = 0x1p-20;

  private static final double MAX_LOGARITHM = 1000;
  private static final double EPSILON = 1e-10;

  /** Returns the factor by which {@code labelCount} labels reduce a sum of squares. */
  static double computeDecay(double labelCount) {
    return MEMORY_LABEL_COUNT / (MEMORY_LABEL_COUNT + labelCount);
  }

  @Override
  public int getVariableCount() {
    return 3;
  }

  @Override
  public double getSquaredSum(double[] state, int index) {
    return state[index];
  }

  @Override
  public void setState(double[] state, int index, double value, double squaredSum) {
    state[index] = squaredSum;
  }

  /** A shift gives upper bounds, since magnitudes that seem to grow would shrink the weight. */
  @Override
  public void convertState(
      Model source, int sourceIndex, double[] state, int index, double factor, double shift) {
    int sourceCount = source.getCoefficients().length;
    double logarithm = source.getOptimizerState()[sourceCount + sourceIndex];
    double scale = source.getOptimizerState()[2 * sourceCount + sourceIndex];
    if (scale > 0 && (Math.abs(factor) != 1 || shift != 0)) {
      double typical = FeatureMagnitudes.invertLogarithm(logarithm);
      logarithm = FeatureMagnitudes.computeLogarithm(convertMagnitude(typical, factor, shift));
      logarithm = Math.clamp(logarithm, -MAX_LOGARITHM, MAX_LOGARITHM);
      // Below 1 the scale is the largest value, which a scale from 1 on does not record.
      double largest = scale < 1 ? scale : scale * SCALE_TOLERANCE;
      scale =
          Math.max(
              convertMagnitude(scale, factor, shift),
              Math.clamp(convertMagnitude(largest, factor, shift), MIN_SCALE, 1));
    }
    int count = state.length / getVariableCount();
    state[count + index] = logarithm;
    state[2 * count + index] = scale;
  }

  private static double convertMagnitude(double magnitude, double factor, double shift) {
    return Math.min(
        Math.min(magnitude, Double.MAX_VALUE) * Math.abs(factor) + Math.abs(shift),
        Double.MAX_VALUE);
  }

  @Override
  public void validateState(double[] state) {
    int count = state.length / getVariableCount();
    for (int index = count; index < 2 * count; index++) {
      Ranges.requireRange(
          "a logarithm in optimizer_state", state[index], -MAX_LOGARITHM, MAX_LOGARITHM);
      Ranges.requireRange("a scale in optimizer_state", state[count + index], 0, Double.MAX_VALUE);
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
    double decay = computeDecay(labelledCount);
    for (int index = 0; index < count; index++) {
      if (index < magnitudes.getFeatureCount() && magnitudes.getNonzeroCount(index) > 0) {
        followMagnitude(coefficients, state, magnitudes, index);
      }
      double penalty = index == count - 1 ? 0 : labelledCount * l2;
      double slope = gradient[index] + penalty * coefficients[index];
      // A rare feature would otherwise lose its sum between its values, and take full steps.
      if (slope != 0) {
        double typical = FeatureMagnitudes.invertLogarithm(state[count + index]);
        double unit =
            typical > MAX_STANDARD_MAGNITUDE
                ? typical
                : limitSmallUnit(state[2 * count + index], typical);
        state[index] = state[index] * decay + slope * slope;
        coefficients[index] -=
            learningRate * (slope / (Math.sqrt(state[index]) + EPSILON * labelScale)) / unit;
      }
    }
  }

  /** Updates the typical magnitude and the weight scale, and shrinks a weight that they outgrow. */
  private void followMagnitude(
      double[] coefficients, double[] state, FeatureMagnitudes magnitudes, int index) {
    int logarithmIndex = coefficients.length + index;
    int scaleIndex = coefficients.length + logarithmIndex;
    double batchLogarithm =
        Math.clamp(magnitudes.computeMeanLogarithm(index), -MAX_LOGARITHM, MAX_LOGARITHM);
    if (state[scaleIndex] == 0) {
      // A given weight fits the values that it first meets.
      double first = FeatureMagnitudes.invertLogarithm(batchLogarithm);
      state[logarithmIndex] = first > SCALE_TOLERANCE ? batchLogarithm : 0;
      state[scaleIndex] = Math.max(first, coefficients[index] == 0 ? MIN_SCALE : 1);
    }
    double scale = state[scaleIndex];
    double previousScale =
        Math.max(
            scale, limitSmallUnit(scale, FeatureMagnitudes.invertLogarithm(state[logarithmIndex])));
    double valueCount = (double) magnitudes.getNonzeroCount(index);
    state[logarithmIndex] +=
        (batchLogarithm - state[logarithmIndex]) * valueCount / (valueCount + AVERAGED_VALUE_COUNT);
    double typical = FeatureMagnitudes.invertLogarithm(state[logarithmIndex]);
    boolean hasMoved =
        typical > SCALE_TOLERANCE * Math.max(scale, 1)
            || (scale > 1 && typical < scale / SCALE_TOLERANCE);
    scale =
        hasMoved
            ? Math.max(typical, 1)
            : Math.max(scale, Math.min(1, magnitudes.getMaxMagnitude(index)));
    state[scaleIndex] = scale;
    if (scale > 2 * previousScale && learningRate > 0) {
      // The weight keeps its effect on the margin, or the effect of two steps if that is larger.
      double limit =
          Math.max(Math.abs(coefficients[index]) * previousScale, 2 * learningRate) / scale;
      coefficients[index] = Math.clamp(coefficients[index], -limit, limit);
    }
  }

  /** The typical magnitude starts at 1, so the first few small values do not enlarge the steps. */
  private static double limitSmallUnit(double scale, double typical) {
    return Math.clamp(Math.max(scale, 2 * typical), MIN_SCALE, 1);
  }
}
