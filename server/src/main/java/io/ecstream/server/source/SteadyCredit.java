package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

/**
 * Keeps the credit advancing at the <em>steady rate</em>: the load that the cluster has recently
 * carried without throttling. The sinks' credit advances only with the results, so any delay would
 * otherwise lower the admitted rate, and the requests that wait meanwhile would become a backlog
 * (journal/two-sources.md).
 *
 * <p>If the capacity falls below that rate, the credit reaches one of its bounds, and the rate is
 * discarded. Until then it also admits a flood, which delays quiet producers
 * (journal/bugs/latency/flood-takes-steady-credit.md).
 */
final class SteadyCredit {
  private static final double RATE_TIME_CONSTANT_NANOS = 500e6;

  /** Outlasts the delays of a shared machine, which continue for seconds. */
  private static final double HOLD_TIME_CONSTANT_NANOS = 10e9;

  private static final double DISCARD_TIME_CONSTANT_NANOS = 200e6;

  /** Covers the variation of the load around its mean. */
  private static final double RATE_FACTOR = 1.1;

  /** The most unused credit, which bounds a burst and the events that await their syncs. */
  private static final double MAX_UNUSED_NANOS = 150e6;

  private double eventsPerNano;
  private double endOffset;
  private boolean isBounded;
  private long updateNanos;

  SteadyCredit(long nowNanos) {
    updateNanos = nowNanos;
  }

  long getEndOffset() {
    return (long) endOffset;
  }

  /**
   * The order ends at {@code orderEndOffset}, and the sinks' credit at {@code sinkEndOffset}. Call
   * at every poll, followed by {@link #followRate} or {@link #holdRate}.
   */
  void advanceCredit(long orderEndOffset, long sinkEndOffset, long nowNanos) {
    double maxOffset =
        Math.min(
            (double) orderEndOffset + eventsPerNano * MAX_UNUSED_NANOS,
            (double) sinkEndOffset + eventsPerNano * (double) SCORING_OUTAGE_TIMEOUT_NANOS);
    endOffset =
        Math.max((double) orderEndOffset, endOffset)
            + RATE_FACTOR * eventsPerNano * (double) (nowNanos - updateNanos);
    isBounded = endOffset >= maxOffset;
    endOffset = Math.min(endOffset, maxOffset);
  }

  /** The sinks' credit alone admits the current load, which is {@code loadPerNano}. */
  void followRate(double loadPerNano, long nowNanos) {
    moveRate(loadPerNano, RATE_TIME_CONSTANT_NANOS, nowNanos);
  }

  /** The current load may exceed the capacity. */
  void holdRate(boolean isThrottled, long nowNanos) {
    moveRate(
        0,
        isThrottled && isBounded ? DISCARD_TIME_CONSTANT_NANOS : HOLD_TIME_CONSTANT_NANOS,
        nowNanos);
  }

  private void moveRate(double targetPerNano, double timeConstantNanos, long nowNanos) {
    double decay = StrictMath.exp((double) (updateNanos - nowNanos) / timeConstantNanos);
    eventsPerNano = targetPerNano + decay * (eventsPerNano - targetPerNano);
    updateNanos = nowNanos;
  }
}
