package io.ecstream.core.plan;

/**
 * Resolves {@link Plan#AUTO}. Each plan brings the model and the labelled rows together through one
 * serial resource, whose utilization this class estimates (journal/handoff.md):
 *
 * <ul>
 *   <li>{@code CODED}: a round trip to the processors for each update;
 *   <li>{@code LOOKAHEAD}: the link of a training sink or, if they are few, of a source, for each
 *       labelled row;
 *   <li>{@code HANDOFF}: a hop between holders for each run.
 * </ul>
 *
 * {@code LOOKAHEAD} is the only plan under which no committed run waits for a holder. Three or more
 * sources use it unless the link lacks spare capacity and is the more utilized resource
 * (journal/training-pair.md). Two sources use it while few rows have labels. Otherwise they use
 * {@code CODED} while it has spare capacity, and then {@code HANDOFF}: both hold and train every
 * run, so they need no hop. All plans can be in flight at once, so a switch causes no pause.
 */
public final class PlanSelector {
  /** Sources lengthen their runs until the runs of all together start this far apart. */
  public static final long MAX_HANDOFF_INTERVAL_NANOS = 12_000_000;

  private static final double MAX_SPARE_UTILIZATION = 0.2;

  /** The most updates that may queue for one round trip each. */
  public static final int MAX_PENDING_UPDATES = 2;

  /** 10 Gbit/s. */
  private static final double LINK_BYTES_PER_NANO = 1.25;

  /**
   * The bytes that the sources must be able to send under {@code LOOKAHEAD} for each labelled byte:
   * 4.7 for its copy, its pieces and both training sinks, and 70% more to drain a backlog.
   */
  private static final double SOURCE_BYTES_PER_LABELLED_BYTE = 8;

  /** Up to this share, the labelled rows add at most 6% to the bytes that the sources send. */
  private static final double MAX_TWO_SOURCE_LABEL_SHARE = 0.1;

  private static final double RATE_WINDOW_NANOS = 100e6;
  private static final long ROUND_TRIP_WINDOW_NANOS = 1_000_000_000;

  private final Plan configuredPlan;
  private int sourceCount;
  private double updatesPerNano;
  private double labelledBytesPerNano;
  private double payloadBytesPerNano;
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
    this.sourceCount = sourceCount;
  }

  /** Notes the arrival of {@code payloadBytes} of packed rows, and the labelled part of them. */
  public void recordUpdates(int updateCount, long labelledBytes, long payloadBytes, long nowNanos) {
    decayRates(nowNanos);
    payloadBytesPerNano += (double) payloadBytes / RATE_WINDOW_NANOS;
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
    if (sourceCount <= 2) {
      if (labelledBytesPerNano < MAX_TWO_SOURCE_LABEL_SHARE * payloadBytesPerNano) {
        return Plan.LOOKAHEAD;
      }
      return updatesPerNano * meanRoundTripNanos <= MAX_SPARE_UTILIZATION
              && pendingUpdateCount <= MAX_PENDING_UPDATES
          ? Plan.CODED
          : Plan.HANDOFF;
    }
    return estimateLinkUtilization()
            <= Math.max(MAX_SPARE_UTILIZATION, estimateHandoffUtilization())
        ? Plan.LOOKAHEAD
        : Plan.HANDOFF;
  }

  /** Is that of a training sink, or of a source while another has failed, whichever is higher. */
  private double estimateLinkUtilization() {
    double sourceFactor = SOURCE_BYTES_PER_LABELLED_BYTE / (sourceCount - 1);
    return Math.max(1, sourceFactor) * labelledBytesPerNano / LINK_BYTES_PER_NANO;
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
    payloadBytesPerNano *= factor;
    lastDecayNanos = nowNanos;
  }
}
