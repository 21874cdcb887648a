package io.ecstream.core.model;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** Everything that determines the results of an ordered sequence of micro-batches. */
public record Job(
    List<Feature> features,
    List<Double> initialWeights,
    double initialIntercept,
    Loss loss,
    OptimizerSettings optimizer,
    int maxBatchEvents) {
  public static final int DEFAULT_MAX_BATCH_EVENTS = 500;
  public static final int MAX_BATCH_FEATURE_BYTES = 4 << 20;

  /** Returns the job with {@code features} and every default. */
  public static Job withDefaults(List<Feature> features) {
    return new Job(
        features,
        Collections.nCopies(features.size(), 0.0),
        0,
        Loss.LOGISTIC,
        OptimizerSettings.DEFAULTS,
        DEFAULT_MAX_BATCH_EVENTS);
  }

  public int getFeatureCount() {
    return features.size();
  }

  /**
   * Returns {@code maxBatchEvents}, reduced so that a micro-batch has at most 4 MiB of features.
   */
  public int getBatchEventLimit() {
    return Math.min(maxBatchEvents, MAX_BATCH_FEATURE_BYTES / (features.size() * Double.BYTES));
  }

  /** Returns a digest that differs between any two different jobs. */
  public String computeFingerprint() {
    return UUID.nameUUIDFromBytes(toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}
