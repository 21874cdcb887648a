package io.ecstream.server.metadata;

import io.ecstream.server.wire.Checkpoint;
import java.util.concurrent.TimeUnit;

/**
 * A sink's reading of the time by which periodic model versions expire. It continues from the
 * cluster's checkpoint at the rate of the monotonic clock, so no wall clock affects it, and it
 * never advances faster than real time.
 */
public final class UptimeClock {
  private long offsetMillis = Long.MIN_VALUE;

  /**
   * Returns the uptime at {@code nowNanos}, which is at least that of {@code clusterCheckpoint}.
   */
  public long readMillis(Checkpoint clusterCheckpoint, long nowNanos) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    offsetMillis = Math.max(offsetMillis, getUptimeMillis(clusterCheckpoint) - nowMillis);
    return nowMillis + offsetMillis;
  }

  static long getUptimeMillis(Checkpoint checkpoint) {
    return checkpoint.hasUptimeMillis() ? checkpoint.getUptimeMillis() : checkpoint.getTimeMillis();
  }
}
