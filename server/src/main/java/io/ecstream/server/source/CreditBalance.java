package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

/**
 * The events that a source may add to the order, from the credit of the faster sink.
 *
 * <p>All sources share that credit, and none sees the others' uncommitted events. So a source takes
 * the unused credit gradually. Uncommitted events do not count otherwise, because slow commits
 * would then lower the rate (journal/fairness.md).
 */
final class CreditBalance {
  /** A source takes all of the unused credit within this time. */
  private static final double REFILL_NANOS = 25e6;

  private static final int MAX_OVERDRAFT_BATCHES = 8;

  private final double maxOverdraftCount;
  private long creditEndOffset = Long.MAX_VALUE;
  private long creditNanos;
  private long refillNanos;
  private double eventCount;

  CreditBalance(int batchEventLimit, long nowNanos) {
    maxOverdraftCount = (double) MAX_OVERDRAFT_BATCHES * batchEventLimit;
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

  /**
   * Returns false, and takes nothing, unless the balance is positive. The request of a sparse
   * producer may overdraw it a little, so that it waits for a flood only once, in the order.
   */
  boolean tryTakeEvents(int count, boolean isSparse) {
    if (eventCount <= (isSparse ? -maxOverdraftCount : 0)) {
      return false;
    }
    eventCount -= count;
    return true;
  }
}
