package io.ecstream.client.receiving;

import io.ecstream.protocol.AdaptiveTimeout;

/**
 * Decides when a subscriber leaves a sink that delivers more slowly than events commit. A sink that
 * reduces the backlog is kept: the other one may be the cause of it (journal/fleet.md).
 */
final class SinkLagDetector {
  private static final long MIN_LAG_TIMEOUT_MILLIS = 400;

  /** A sink that would deliver the backlog within this many lag timeouts is kept. */
  private static final int MAX_CATCH_UP_TIMEOUTS = 20;

  private final AdaptiveTimeout lagTimeout = new AdaptiveTimeout(MIN_LAG_TIMEOUT_MILLIS, 3, 10_000);
  private final LagMeter lagMeter = new LagMeter();
  private long endOffset;
  private long startBacklogCount;

  void restartMeasurement() {
    lagMeter.clearTarget();
  }

  /** Records a response, and returns whether to leave its sink. */
  boolean recordResponse(long nextOffset, long reportedEndOffset, long nowMillis) {
    endOffset = Math.max(endOffset, reportedEndOffset);
    long backlogCount = endOffset - nextOffset;
    long lagMillis = lagMeter.measureLagMillis(nextOffset, endOffset, nowMillis);
    if (lagMillis == 0) {
      startBacklogCount = backlogCount;
    }
    if (lagMillis < lagTimeout.getTimeout(nowMillis)) {
      return false;
    }
    restartMeasurement();
    if (startBacklogCount - backlogCount > startBacklogCount / MAX_CATCH_UP_TIMEOUTS) {
      return false;
    }
    lagTimeout.recordExpiry(nowMillis);
    return true;
  }
}
