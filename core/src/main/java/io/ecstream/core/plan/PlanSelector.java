package io.ecstream.core.plan;

/**
 * Resolves {@link Plan#AUTO} from the measured update rate and round-trip time. The choice is made
 * per dispatch and both plans can be in flight at once, so a switch causes no pause.
 */
public final class PlanSelector {
  /** The largest share of time that the coded chain may be busy. */
  private static final double MAX_UTILIZATION = 0.2;

  /** The most updates that may queue for one round trip each. */
  private static final int MAX_PENDING_UPDATES = 2;

  private static final double RATE_WINDOW_NANOS = 100e6;

  private final Plan configuredPlan;
  private double recentUpdateCount;
  private long lastUpdateNanos;

  public PlanSelector(Plan configuredPlan) {
    this.configuredPlan = configuredPlan;
  }

  /** Notes the arrival of a micro-batch that updates the model. */
  public void recordUpdate(long nowNanos) {
    recentUpdateCount = computeRecentUpdateCount(nowNanos) + 1;
    lastUpdateNanos = nowNanos;
  }

  /** Returns {@link Plan#CODED} or {@link Plan#LOOKAHEAD}. */
  public Plan selectPlan(int pendingUpdateCount, double roundTripNanos, long nowNanos) {
    if (configuredPlan != Plan.AUTO) {
      return configuredPlan;
    }
    double utilization = computeRecentUpdateCount(nowNanos) * roundTripNanos / RATE_WINDOW_NANOS;
    return utilization <= MAX_UTILIZATION && pendingUpdateCount <= MAX_PENDING_UPDATES
        ? Plan.CODED
        : Plan.LOOKAHEAD;
  }

  private double computeRecentUpdateCount(long nowNanos) {
    return recentUpdateCount == 0
        ? 0
        : recentUpdateCount * StrictMath.exp((lastUpdateNanos - nowNanos) / RATE_WINDOW_NANOS);
  }
}
