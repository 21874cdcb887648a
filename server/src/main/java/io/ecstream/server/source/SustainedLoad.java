package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.MAX_SCORING_LAG_NANOS;

/**
 * A token bucket for the rate that the cluster has scored without congestion, that is, without
 * delayed requests or long queues. A fault that adds latency fills the {@link FloodWindow} without
 * any flood, so events within this rate pass it. The events of all sources consume the tokens.
 */
final class SustainedLoad {
  private static final double MEAN_TIME_CONSTANT_NANOS = 1e9;
  private static final double PEAK_TIME_CONSTANT_NANOS = 5e9;
  private static final double SATURATION_TIME_CONSTANT_NANOS = 500e6;

  /** Lets producers catch up after a stall. */
  private static final double REFILL_FACTOR = 1.25;

  private static final double MAX_BURST_NANOS = 250e6;
  private static final double MAX_DEBT_NANOS = 50e6;
  private static final double MAX_CAPACITY_FRACTION = 0.75;

  private final double minDebtCount;
  private double meanEventsPerNano;

  /** The recent peak of the mean, which the first stalls of a fault lower. */
  private double eventsPerNano;

  private double tokenCount;

  /** The recent fraction of the time with congestion. */
  private double congestedFraction;

  /** {@code minDebtCount} must cover a request, or a low rate would not limit the requests. */
  SustainedLoad(double minDebtCount) {
    this.minDebtCount = minDebtCount;
  }

  /** {@code scoredCount} and {@code wasCongested} describe the last {@code elapsedNanos}. */
  void poll(double scoredCount, boolean wasCongested, long elapsedNanos) {
    congestedFraction +=
        ((wasCongested ? 1 : 0) - congestedFraction)
            * -StrictMath.expm1((double) -elapsedNanos / SATURATION_TIME_CONSTANT_NANOS);
    if (!wasCongested && !isSaturated()) {
      meanEventsPerNano =
          meanEventsPerNano * StrictMath.exp((double) -elapsedNanos / MEAN_TIME_CONSTANT_NANOS)
              + scoredCount / MEAN_TIME_CONSTANT_NANOS;
      eventsPerNano =
          Math.max(
              meanEventsPerNano,
              eventsPerNano * StrictMath.exp((double) -elapsedNanos / PEAK_TIME_CONSTANT_NANOS));
    }
    // The events that other sources receive during a stall consume their tokens only after it.
    double burstNanos = wasCongested ? MAX_SCORING_LAG_NANOS : MAX_BURST_NANOS;
    tokenCount =
        Math.min(
            tokenCount + REFILL_FACTOR * eventsPerNano * (double) elapsedNanos,
            eventsPerNano * burstNanos);
  }

  /** A latency that no failover explains shows that the cluster no longer sustains the rate. */
  void recordLatency(long latencyNanos) {
    if (latencyNanos > MAX_SCORING_LAG_NANOS) {
      limitToCapacity(eventsPerNano);
    }
  }

  /** Discards the tokens, and keeps their refill rate below {@code capacityPerNano}. */
  void limitToCapacity(double capacityPerNano) {
    eventsPerNano = Math.min(eventsPerNano, MAX_CAPACITY_FRACTION * capacityPerNano);
    meanEventsPerNano = Math.min(meanEventsPerNano, eventsPerNano);
    tokenCount = Math.min(tokenCount, 0);
  }

  void consumeTokens(long eventCount) {
    tokenCount =
        Math.max(tokenCount - (double) eventCount, -minDebtCount - eventsPerNano * MAX_DEBT_NANOS);
  }

  boolean hasTokens() {
    return tokenCount > 0;
  }

  /** Returns whether congestion has lasted for most of the recent time. */
  boolean isSaturated() {
    return congestedFraction > 0.5;
  }
}
