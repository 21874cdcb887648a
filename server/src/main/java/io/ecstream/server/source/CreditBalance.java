package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

/**
 * The events that a source may add to the order, from the driving sink's {@code ScoringCredit}.
 *
 * <p>All sources share that credit, and none sees the others' uncommitted events. So a source takes
 * the unused credit gradually. Uncommitted events do not count otherwise, because slow commits
 * would then lower the rate (journal/fairness.md).
 */
final class CreditBalance {
  /** A source takes all of the unused credit within this time. */
  private static final double REFILL_NANOS = 25e6;

  private long creditEndOffset = Long.MAX_VALUE;
  private long creditNanos;
  private long refillNanos;
  private double eventCount;

  CreditBalance(long nowNanos) {
    creditNanos = nowNanos;
    refillNanos = nowNanos;
  }

  void recordCredit(long endOffset, long nowNanos) {
    creditEndOffset = endOffset;
    creditNanos = nowNanos;
  }

  /** {@code endOffset} is the offset after the last committed event. */
  void refillBalance(long endOffset, long nowNanos) {
    if (nowNanos - creditNanos > SCORING_OUTAGE_TIMEOUT_NANOS) {
      creditEndOffset = Long.MAX_VALUE;
    }
    double unusedCount = (double) Math.max(0, creditEndOffset - endOffset);
    eventCount =
        Math.min(
            unusedCount,
            eventCount + unusedCount * (double) (nowNanos - refillNanos) / REFILL_NANOS);
    refillNanos = nowNanos;
  }

  /** Returns false, and takes nothing, unless the balance is positive. */
  boolean tryTakeEvents(int count) {
    if (eventCount <= 0) {
      return false;
    }
    eventCount -= count;
    return true;
  }
}
