package io.ecstream.protocol;

/**
 * A timeout that doubles with each expiry, and halves with each decay period that has none. A
 * single failure is detected after the minimum, while an overload triggers ever fewer failovers.
 * All values are in the unit of the caller's clock. For ecstream's own client and server; not
 * thread-safe.
 */
public final class AdaptiveTimeout {
  private final long minTimeout;
  private final int maxDoublingCount;
  private final long decayPeriod;
  private int doublingCount;
  private long lastExpiryTime;

  public AdaptiveTimeout(long minTimeout, int maxDoublingCount, long decayPeriod) {
    this.minTimeout = minTimeout;
    this.maxDoublingCount = maxDoublingCount;
    this.decayPeriod = decayPeriod;
  }

  public long getTimeout(long time) {
    return minTimeout << countDoublings(time);
  }

  public void recordExpiry(long time) {
    doublingCount = Math.min(maxDoublingCount, countDoublings(time) + 1);
    lastExpiryTime = time;
  }

  private int countDoublings(long time) {
    return doublingCount == 0
        ? 0
        : (int) Math.max(0, doublingCount - (time - lastExpiryTime) / decayPeriod);
  }
}
