package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

/**
 * The events that a source may add to the order, from the credit of the faster sink.
 *
 * <p>All sources share that credit, and none sees the others' uncommitted events. So each takes its
 * part of the unused credit ({@link CompetingSources}), gradually. The events that queue on its
 * link ({@link SyncQueue}) count against that part, as those in the order do. Slow disks and slow
 * commits do not lower the rate (journal/flow-control.md).
 */
final class CreditBalance {
  /** The refill period per source, which is three of a source's run intervals. */
  private static final double REFILL_NANOS_PER_SOURCE = 15e6;

  /**
   * The credit advances while a run commits, so a source adds what it has recently synced in this
   * time. It would otherwise stop whenever the window is full, and scoring would then be idle.
   */
  private static final double LOOKAHEAD_NANOS = 20e6;

  /** A flood has ended once no request has been throttled for this long. */
  private static final long FLOOD_TIMEOUT_NANOS = 200_000_000;

  /** With less unused credit than this time of the load, the sinks' window counts as full. */
  private static final double MIN_SPARE_NANOS = 25e6;

  private static final int MAX_OVERDRAFT_BATCHES = 8;

  private final double maxOverdraftCount;
  private final CompetingSources sources;
  private final SyncQueue syncs;
  private final SteadyCredit steadyCredit;
  private double refillPeriodNanos;
  private long creditEndOffset = Long.MAX_VALUE;
  private long creditNanos;
  private long refillNanos;
  private long throttledNanos;
  private double eventCount;

  CreditBalance(int batchEventLimit, CompetingSources sources, long nowNanos) {
    maxOverdraftCount = (double) MAX_OVERDRAFT_BATCHES * batchEventLimit;
    this.sources = sources;
    creditNanos = nowNanos;
    refillNanos = nowNanos;
    throttledNanos = nowNanos - FLOOD_TIMEOUT_NANOS;
    syncs = new SyncQueue(nowNanos);
    steadyCredit = new SteadyCredit(nowNanos);
  }

  /** The run interval is proportional to {@code pacedSourceCount}. */
  void setPacedSourceCount(int pacedSourceCount) {
    refillPeriodNanos = REFILL_NANOS_PER_SOURCE * Math.max(2, pacedSourceCount);
  }

  /**
   * Returns the time in which the balance reaches its maximum. A later run leaves credit unused.
   */
  long getRefillPeriodNanos() {
    return (long) refillPeriodNanos;
  }

  /** See {@link SyncQueue#setBaseLatency}. */
  void setBaseLatency(long latencyNanos) {
    syncs.setBaseLatency(latencyNanos);
  }

  void recordCredit(long endOffset, long nowNanos) {
    creditEndOffset = endOffset;
    creditNanos = nowNanos;
  }

  /** Call at every poll. {@code endOffset} is the offset after the last committed event. */
  void updateMeans(long endOffset, long nowNanos) {
    syncs.updateMeans(nowNanos);
    steadyCredit.advanceCredit(endOffset, creditEndOffset, nowNanos);
    double loadPerNano = sources.computeTotalEventsPerNano(nowNanos);
    double unusedCount = (double) (creditEndOffset - endOffset) - syncs.countExcessEvents();
    if (!isFlooded(nowNanos)
        && creditEndOffset < Long.MAX_VALUE
        && unusedCount >= loadPerNano * MIN_SPARE_NANOS) {
      steadyCredit.followRate(loadPerNano, nowNanos);
    } else {
      steadyCredit.holdRate(isFlooded(nowNanos), nowNanos);
    }
  }

  /** {@code endOffset} is the offset after the last committed event. */
  void refillBalance(long endOffset, long nowNanos) {
    if (nowNanos - creditNanos > SCORING_OUTAGE_TIMEOUT_NANOS) {
      creditEndOffset = Long.MAX_VALUE;
    }
    double unusedCount =
        (double) (Math.max(creditEndOffset, steadyCredit.getEndOffset()) - endOffset);
    double shareCount =
        Math.max(
            0,
            unusedCount * sources.getCreditFraction() + syncs.getEventsPerNano() * LOOKAHEAD_NANOS);
    double queuedCount = syncs.countExcessEvents();
    double refillCount = Math.max(0, shareCount - Math.max(0, queuedCount));
    eventCount =
        Math.min(
            Math.max(0, shareCount - queuedCount),
            eventCount + refillCount * (double) (nowNanos - refillNanos) / refillPeriodNanos);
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
    syncs.addEvents(count, sources.getMeanEventsPerNano());
    return true;
  }

  /** Call for the taken events of a run once it has two copies, or has failed to get them. */
  void recordSync(int count) {
    syncs.removeEvents(count);
  }

  /**
   * Call when {@link #tryTakeEvents} has returned false. Returns whether to tell the producers that
   * they are throttled, so that they do not hedge.
   *
   * <p>That is wrong if overdue syncs have used up the balance, because the link has then become
   * slow. But a flood's copies also become overdue, behind the pieces of its later runs, and each
   * hedge would cost a second dispatch. So throttling that has begun with the syncs on time
   * continues until their mean wait is excessive.
   */
  boolean tryReportThrottling(long nowNanos) {
    if (syncs.isMeanWaitExcessive() || (!isFlooded(nowNanos) && syncs.isOverdue())) {
      return false;
    }
    throttledNanos = nowNanos;
    return true;
  }

  private boolean isFlooded(long nowNanos) {
    return nowNanos - throttledNanos < FLOOD_TIMEOUT_NANOS;
  }
}
