package io.ecstream.core.plan;

/**
 * Resolves {@link Plan#AUTO}. Each plan brings the model and the labelled rows together through one
 * serial resource, whose utilization this class estimates (journal/handoff.md):
 *
 * <ul>
 *   <li>{@code CODED}: a round trip to the processors for each update;
 *   <li>{@code LOOKAHEAD}: the sink's link, for each labelled row;
 *   <li>{@code HANDOFF}: a hop between holders for each run.
 * </ul>
 *
 * The first plan with spare capacity is chosen, and otherwise the less utilized of the last two.
 * Two sources both hold and train every run, so they need no hop and never use {@code LOOKAHEAD}.
 * All plans can be in flight at once, so a switch causes no pause.
 */
public final class PlanSelector {
  /** Sources lengthen their runs until the runs of all together start this far apart. */
  public static final long MAX_HANDOFF_INTERVAL_NANOS = 12_000_000;

  private static final double MAX_SPARE_UTILIZATION = 0.2;

  /** The most updates that may queue for one round trip each. */
  public static final int MAX_PENDING_UPDATES = 2;

  /** 1 Gbit/s. */
  private static final double LINK_BYTES_PER_NANO = 0.125;

  private static final double RATE_WINDOW_NANOS = 100e6;
  private static final long ROUND_TRIP_WINDOW_NANOS = 1_000_000_000;

  private final Plan configuredPlan;
  private boolean needsHops;
  private double updatesPerNano;
  private double labelledBytesPerNano;
  private long lastDecayNanos;

  /** The minima of two consecutive windows, which exclude the delay of queues. */
  private double minRoundTripNanos = Double.POSITIVE_INFINITY;

  private double previousMinRoundTripNanos = Double.POSITIVE_INFINITY;
  private long windowStartNanos;

  public PlanSelector(Plan configuredPlan, int sourceCount, long nowNanos) {
    setSourceCount(sourceCount);
    this.configuredPlan = configuredPlan;
    lastDecayNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  public void setSourceCount(int sourceCount) {
    needsHops = sourceCount > 2;
  }

  /** Notes the arrival of updates whose labelled rows have {@code labelledBytes} when packed. */
  public void recordUpdates(int updateCount, long labelledBytes, long nowNanos) {
    decayRates(nowNanos);
    updatesPerNano += updateCount / RATE_WINDOW_NANOS;
    labelledBytesPerNano += (double) labelledBytes / RATE_WINDOW_NANOS;
  }

  /** Notes the time from sending a model to the k-th reply. */
  public void recordRoundTrip(long roundTripNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= ROUND_TRIP_WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinRoundTripNanos = minRoundTripNanos;
      minRoundTripNanos = Double.POSITIVE_INFINITY;
    }
    minRoundTripNanos = Math.min(minRoundTripNanos, (double) roundTripNanos);
  }

  /** Returns any plan but {@link Plan#AUTO}. */
  public Plan selectPlan(int pendingUpdateCount, double meanRoundTripNanos, long nowNanos) {
    if (configuredPlan != Plan.AUTO) {
      return configuredPlan;
    }
    decayRates(nowNanos);
    if (updatesPerNano * meanRoundTripNanos <= MAX_SPARE_UTILIZATION
        && pendingUpdateCount <= MAX_PENDING_UPDATES) {
      return Plan.CODED;
    }
    double linkUtilization = labelledBytesPerNano / LINK_BYTES_PER_NANO;
    return needsHops
            && linkUtilization <= Math.max(MAX_SPARE_UTILIZATION, estimateHandoffUtilization())
        ? Plan.LOOKAHEAD
        : Plan.HANDOFF;
  }

  /** Is 0 until a round trip is known, so that a backlog does not flood a restarted sink. */
  private double estimateHandoffUtilization() {
    double hopNanos = Math.min(minRoundTripNanos, previousMinRoundTripNanos) / 2;
    return Double.isFinite(hopNanos) ? hopNanos / (double) MAX_HANDOFF_INTERVAL_NANOS : 0;
  }

  private void decayRates(long nowNanos) {
    double factor = StrictMath.exp((double) (lastDecayNanos - nowNanos) / RATE_WINDOW_NANOS);
    updatesPerNano *= factor;
    labelledBytesPerNano *= factor;
    lastDecayNanos = nowNanos;
  }
}
