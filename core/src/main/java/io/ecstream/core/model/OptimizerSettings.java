package io.ecstream.core.model;

/**
 * The {@code optimizer} section of a job. Within the accepted ranges, no sequence of updates
 * overflows a coefficient or the optimizer state; docs/reference/model.md has the bounds.
 */
public record OptimizerSettings(
    Type type, double learningRate, double l1, double l2, double gradientClip) {
  private static final double MAX_FACTOR = 1e20;
  private static final double MAX_SCALED_RATE = 1e3;
  private static final double MIN_FTRL_LEARNING_RATE = 1e-20;
  private static final double MIN_GRADIENT_CLIP = 1e-6;
  private static final double MAX_GRADIENT_CLIP = 1e50;
  private static final double MAX_SGD_COEFFICIENT = 1e300;
  private static final double MAX_ADAPTIVE_COEFFICIENT = 1e100;

  public static final OptimizerSettings DEFAULTS = createDefaults(Type.SGD);

  public OptimizerSettings {
    Ranges.requireRange("optimizer.l1", l1, 0, MAX_FACTOR);
    Ranges.requireRange("optimizer.l2", l2, 0, MAX_FACTOR);
    if (l1 != 0 && type != Type.FTRL) {
      throw new IllegalArgumentException(
          "optimizer.l1 is "
              + l1
              + ", but only ftrl applies it; set optimizer.type to ftrl or remove optimizer.l1");
    }
  }

  public static OptimizerSettings createDefaults(Type type) {
    return new OptimizerSettings(type, type.getDefaultLearningRate(), 0, 0, 100);
  }

  /** Checks the settings whose ranges depend on the job's {@link LabelScale}. */
  void validateRanges(double labelScale) {
    // The rate of every rule but SGD has the unit of the labels.
    Ranges.requireRange(
        "optimizer.learning_rate",
        learningRate,
        type == Type.FTRL ? MIN_FTRL_LEARNING_RATE * Math.min(labelScale, 1) : 0,
        type == Type.SGD ? MAX_FACTOR : Math.max(MAX_FACTOR, MAX_SCALED_RATE * labelScale));
    // A gradient term is bounded by a multiple of gradientClip * gradientClip * labelScale.
    Ranges.requireRange(
        "optimizer.gradient_clip",
        gradientClip,
        MIN_GRADIENT_CLIP,
        MAX_GRADIENT_CLIP / Math.sqrt(Math.max(labelScale, 1)));
  }

  /** Refuses a coefficient from which an update could overflow. */
  void validateCoefficient(String key, double value) {
    Ranges.requireRange(key, value, -getMaxCoefficient(), getMaxCoefficient());
  }

  double getMaxCoefficient() {
    return type == Type.SGD ? MAX_SGD_COEFFICIENT : MAX_ADAPTIVE_COEFFICIENT;
  }

  /** Refuses an SGD weight decay that amplifies the weights in a full micro-batch. */
  void validateWeightDecay(int maxBatchEvents) {
    double decay = learningRate * l2 * maxBatchEvents;
    if (type == Type.SGD && decay >= 2) {
      throw new IllegalArgumentException(
          "optimizer.learning_rate * optimizer.l2 * batch.max_events is "
              + decay
              + ", so the weights can overflow; reduce one of them until the product is below 2");
    }
  }

  /** The update rule. */
  public enum Type {
    SGD,
    ADAGRAD,
    FTRL,
    ADAPTIVE;

    /** The other rules normalize the gradient, so they need a far larger rate. */
    public double getDefaultLearningRate() {
      return this == SGD ? 2e-4 : 0.1;
    }
  }
}
