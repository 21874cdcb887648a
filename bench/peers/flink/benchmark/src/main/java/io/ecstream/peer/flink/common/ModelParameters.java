package io.ecstream.peer.flink.common;

import java.util.Arrays;

/** The job of {@code ecstream bench}: its feature scaling and the default optimizer settings. */
public final class ModelParameters {
  public static final int FEATURE_COUNT = 40;
  public static final double LEARNING_RATE = 2.0e-4;
  public static final double GRADIENT_CLIP = 100;

  private ModelParameters() {}

  public static double[] createOffsets() {
    double[] offsets = new double[FEATURE_COUNT];
    Arrays.setAll(offsets, index -> 1.7 * (index % 11));
    return offsets;
  }

  public static double[] createScales() {
    double[] scales = new double[FEATURE_COUNT];
    Arrays.setAll(scales, index -> 3.1 + index % 7);
    return scales;
  }
}
