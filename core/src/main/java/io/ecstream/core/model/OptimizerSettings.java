package io.ecstream.core.model;

/** The {@code optimizer} section of a job. */
public record OptimizerSettings(
    Type type, double learningRate, double l1, double l2, double gradientClip) {
  public static final OptimizerSettings DEFAULTS = new OptimizerSettings(Type.SGD, 2e-4, 0, 0, 100);

  /** The update rule. */
  public enum Type {
    SGD,
    ADAGRAD,
    FTRL
  }
}
