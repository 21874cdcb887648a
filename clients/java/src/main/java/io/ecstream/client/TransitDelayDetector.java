package io.ecstream.client;

/**
 * Detects that requests suddenly take much longer than usual to reach a source whose heartbeats
 * still arrive. Unlike the lag of commits, this delay is specific to one source and its link, so a
 * failover helps at once (journal/link-stalls.md). Does no I/O.
 */
final class TransitDelayDetector {
  /** Between one and two heartbeat intervals. */
  private static final long MIN_DELAY_TIMEOUT_MILLIS = 30;

  private static final int MEAN_DELAY_MULTIPLE = 3;
  private static final double MEAN_DELAY_GAIN = 1.0 / 32;
  private static final double INITIAL_MEAN_DELAY_MILLIS = 50;

  private final LagMeter lagMeter = new LagMeter();
  private double meanDelayMillis = INITIAL_MEAN_DELAY_MILLIS;
  private long sentCount;
  private long receivedCount;
  private boolean isDelayed;

  boolean isDelayed() {
    return isDelayed;
  }

  void startCall() {
    sentCount = 0;
    receivedCount = 0;
    isDelayed = false;
    lagMeter.clearTarget();
  }

  void recordSentRequests(int requestCount) {
    sentCount += requestCount;
  }

  /** Records a heartbeat that reports {@code newReceivedCount} requests of the current call. */
  void recordHeartbeat(long newReceivedCount, long nowMillis) {
    boolean isIdle = receivedCount == sentCount;
    receivedCount = newReceivedCount;
    double delayMillis = (double) lagMeter.measureLagMillis(receivedCount, sentCount, nowMillis);
    isDelayed = delayMillis >= MIN_DELAY_TIMEOUT_MILLIS + MEAN_DELAY_MULTIPLE * meanDelayMillis;
    if (isDelayed) {
      // Multiplies the next timeout, so that a saturated link causes only a few failovers.
      meanDelayMillis = delayMillis;
    } else if (!isIdle) {
      meanDelayMillis += MEAN_DELAY_GAIN * (delayMillis - meanDelayMillis);
    }
  }
}
