package io.ecstream.client;

/**
 * Detects that requests suddenly take much longer than usual to reach a source whose heartbeats
 * still arrive. Unlike the lag of commits, this delay is specific to one source and its link, so a
 * failover helps at once (journal/link-stalls.md). Does no I/O.
 */
final class TransitDelayDetector {
  private static final double MEAN_GAIN = 1.0 / 32;
  private static final double RECENT_GAIN = 0.5;

  private final LagMeter lagMeter = new LagMeter();
  private final DelayThreshold threshold = new DelayThreshold();
  private long sentCount;
  private long receivedCount;
  private double meanCountPerHeartbeat;
  private double recentCountPerHeartbeat;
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
    double addedCount = (double) (newReceivedCount - receivedCount);
    receivedCount = newReceivedCount;
    meanCountPerHeartbeat += MEAN_GAIN * (addedCount - meanCountPerHeartbeat);
    recentCountPerHeartbeat += RECENT_GAIN * (addedCount - recentCountPerHeartbeat);
    // A link that keeps over half its rate is only busy, and resending would add to the load.
    boolean hasRateDropped = 2 * recentCountPerHeartbeat <= meanCountPerHeartbeat;
    long delayMillis = lagMeter.measureLagMillis(receivedCount, sentCount, nowMillis);
    isDelayed = !isIdle && threshold.recordDelay(delayMillis, hasRateDropped);
  }
}
