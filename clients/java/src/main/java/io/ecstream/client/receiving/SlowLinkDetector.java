package io.ecstream.client.receiving;

import io.ecstream.protocol.AdaptiveTimeout;
import io.ecstream.protocol.v1.SubscribeResponse;

/**
 * Detects a link that is slower than the subscription's results, from the time that responses spend
 * in network buffers. That delay grows too gradually for {@link ResultDelayDetector}, and the
 * offsets that {@link SinkLagDetector} reads are as old as their response (journal/link-stalls.md).
 */
final class SlowLinkDetector {
  private static final long MIN_DELAY_TIMEOUT_MILLIS = 400;
  private static final long CONFIRMATION_MILLIS = 100;
  private static final double MAX_CLOCK_DRIFT = 1e-3;

  private final AdaptiveTimeout delayTimeout =
      new AdaptiveTimeout(MIN_DELAY_TIMEOUT_MILLIS, 3, 10_000);
  private final LagMeter lagMeter = new LagMeter();
  private double minTransitMillis = Double.POSITIVE_INFINITY;
  private long arrivalMillis;
  private long overdueSinceMillis;

  /** The delay at {@code overdueSinceMillis}; infinite while the delay is below the timeout. */
  private double overdueDelayMillis = Double.POSITIVE_INFINITY;

  void restartMeasurement() {
    lagMeter.clearTarget();
    minTransitMillis = Double.POSITIVE_INFINITY;
  }

  /** Returns whether the delay exceeds the timeout and is not decreasing. */
  boolean recordResponse(SubscribeResponse response, long nowMillis) {
    if (!response.hasSendTimeMillis()) {
      return false;
    }
    double transitMillis = (double) (nowMillis - response.getSendTimeMillis());
    double driftMillis = MAX_CLOCK_DRIFT * (double) (nowMillis - arrivalMillis);
    arrivalMillis = nowMillis;
    minTransitMillis = Math.min(minTransitMillis + driftMillis, transitMillis);
    double delayMillis = transitMillis - minTransitMillis;
    long lagMillis =
        lagMeter.measureLagMillis(response.getNextOffset(), response.getEndOffset(), nowMillis);
    long timeoutMillis = delayTimeout.getTimeout(nowMillis);
    // A sink that sends a backlog fills the buffers of any link.
    if (delayMillis < (double) timeoutMillis || lagMillis >= timeoutMillis) {
      overdueDelayMillis = Double.POSITIVE_INFINITY;
      return false;
    }
    if (delayMillis < overdueDelayMillis) {
      overdueSinceMillis = nowMillis;
      overdueDelayMillis = delayMillis;
    }
    if (nowMillis - overdueSinceMillis < CONFIRMATION_MILLIS) {
      return false;
    }
    delayTimeout.recordExpiry(nowMillis);
    restartMeasurement();
    return true;
  }
}
