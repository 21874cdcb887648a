package io.ecstream.server.payload;

import io.ecstream.core.model.Job;

/**
 * Feature values of at most about 1.8e158 in magnitude, which no practical scaling makes infinite.
 * A request of such values stays valid across a job update, so the update need not refuse it.
 */
public final class BoundedValues {
  /** A value is bounded if its quotient by this scale is finite. */
  public static final double SCALE = 1e-150;

  private static final double MAX_MAGNITUDE = 2e158;

  private BoundedValues() {}

  /** Returns whether every bounded value is valid in every feature of {@code job}. */
  public static boolean areAcceptedBy(Job job) {
    return job.features().stream()
        .allMatch(
            feature ->
                Double.isFinite((MAX_MAGNITUDE + Math.abs(feature.offset())) / feature.scale()));
  }
}
