package io.ecstream.client.receiving;

/** Measures how long a position takes to reach what was the end of its sequence. */
final class LagMeter {
  private long targetPosition;
  private long startMillis;

  /**
   * Returns the time since the target was set; a reached target is replaced by {@code endPosition}.
   */
  long measureLagMillis(long position, long endPosition, long nowMillis) {
    if (position >= targetPosition) {
      targetPosition = endPosition;
      startMillis = nowMillis;
    }
    return nowMillis - startMillis;
  }

  void clearTarget() {
    targetPosition = 0;
  }
}
