package io.ecstream.client.receiving;

import io.ecstream.protocol.v1.SubscribeResponse;

/**
 * Detects that results suddenly take much longer than usual from their commit to the subscriber, as
 * when the link from its sink, or the one between the sinks, stalls (journal/link-stalls.md).
 */
final class ResultDelayDetector {
  private static final long SAMPLE_INTERVAL_MILLIS = 15;

  private final DelayThreshold threshold = new DelayThreshold();
  private final LagMeter lagMeter = new LagMeter();
  private long sampleMillis;

  /**
   * The lowest difference of the two clocks. It rises by 1 ms per sample, to follow their drift.
   */
  private long minTransitMillis = Long.MAX_VALUE;

  void restartMeasurement() {
    lagMeter.clearTarget();
    minTransitMillis = Long.MAX_VALUE;
  }

  /** Records a response, and returns whether to leave its sink. */
  boolean recordResponse(SubscribeResponse response, long nowMillis) {
    if (!response.hasSendTimeMillis()) {
      return false;
    }
    long sendMillis = response.getSendTimeMillis();
    long lagMillis =
        lagMeter.measureLagMillis(response.getNextOffset(), response.getEndOffset(), sendMillis);
    minTransitMillis = Math.min(minTransitMillis, nowMillis - sendMillis);
    if (nowMillis - sampleMillis < SAMPLE_INTERVAL_MILLIS) {
      return false;
    }
    long queueingMillis = nowMillis - sendMillis - minTransitMillis;
    sampleMillis = nowMillis;
    minTransitMillis++;
    return threshold.recordDelay(lagMillis + queueingMillis, true);
  }
}
