package io.ecstream.client.receiving;

/** Detects a delay far above the moving mean. Expects about one sample per heartbeat interval. */
final class DelayThreshold {
  /** Between one and two heartbeat intervals. */
  private static final long MIN_THRESHOLD_MILLIS = 30;

  private static final int MEAN_MULTIPLE = 3;
  private static final double MEAN_GAIN = 1.0 / 32;
  private static final double INITIAL_MEAN_MILLIS = 50;

  private double meanMillis = INITIAL_MEAN_MILLIS;

  /** Records a sample, and returns whether it reaches the threshold while {@code mayFailOver}. */
  boolean recordDelay(long delayMillis, boolean mayFailOver) {
    boolean failsOver =
        mayFailOver && (double) delayMillis >= MIN_THRESHOLD_MILLIS + MEAN_MULTIPLE * meanMillis;
    // A failover multiplies the threshold, so that a saturated link causes only a few.
    meanMillis += (failsOver ? 1 : MEAN_GAIN) * ((double) delayMillis - meanMillis);
    return failsOver;
  }
}
