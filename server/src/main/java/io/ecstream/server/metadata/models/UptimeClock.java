package io.ecstream.server.metadata.models;

import io.ecstream.server.wire.Checkpoint;
import java.util.concurrent.TimeUnit;

/**
 * A sink's reading of the time by which periodic model versions expire. It continues from the
 * cluster's checkpoint at the rate of the monotonic clock, so no wall clock affects it, and it
 * never advances faster than real time.
 */
public final class UptimeClock {
  /**
   * Release 0.2.0 recorded no time, so its run counts as a day. That crosses a save interval of
   * every tier, so its last version is kept.
   */
  private static final long UNTIMED_RUN_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long offsetMillis = Long.MIN_VALUE;

  /**
   * Returns the uptime at {@code nowNanos}, which is at least that of {@code clusterCheckpoint}.
   */
  public long readMillis(Checkpoint clusterCheckpoint, long nowNanos) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    boolean isUntimed =
        clusterCheckpoint.getNextBatch() > 0
            && !clusterCheckpoint.hasUptimeMillis()
            && clusterCheckpoint.getTimeMillis() == 0;
    long checkpointMillis = isUntimed ? UNTIMED_RUN_MILLIS : getUptimeMillis(clusterCheckpoint);
    offsetMillis = Math.max(offsetMillis, checkpointMillis - nowMillis);
    return nowMillis + offsetMillis;
  }

  static long getUptimeMillis(Checkpoint checkpoint) {
    return checkpoint.hasUptimeMillis() ? checkpoint.getUptimeMillis() : checkpoint.getTimeMillis();
  }
}
