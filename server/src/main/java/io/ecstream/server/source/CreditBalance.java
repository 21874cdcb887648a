package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

/**
 * The events that a source may add to the order, from the credit of the faster sink.
 *
 * <p>All sources share that credit, and none sees the others' uncommitted events. So each takes its
 * part of the unused credit ({@link CompetingSources}), gradually. A source's copies compete with
 * its pieces for its link, so unsynced events count against that part, but only beyond their recent
 * mean: slow disks and slow commits must not lower the rate
 * (journal/bugs/latency/overload-with-many-sources.md).
 */
final class CreditBalance {
  /** The refill period per source, which is three of a source's run intervals. */
  private static final double REFILL_NANOS_PER_SOURCE = 15e6;

  /**
   * The credit advances while a run commits, so a source adds what it has recently synced in this
   * time. It would otherwise stop whenever the window is full, and scoring would then be idle.
   */
  private static final double LOOKAHEAD_NANOS = 20e6;

  private static final double MEAN_TIME_CONSTANT_NANOS = 250e6;
  private static final int MAX_OVERDRAFT_BATCHES = 8;

  private final double maxOverdraftCount;
  private final CompetingSources sources;
  private double refillPeriodNanos;
  private long creditEndOffset = Long.MAX_VALUE;
  private long creditNanos;
  private long refillNanos;
  private long meanNanos;
  private double eventCount;
  private long unsyncedCount;
  private double meanUnsyncedCount;
  private double syncedPerNano;

  /** The events that this source may take per refill period. */
  private double shareCount;

  CreditBalance(int batchEventLimit, CompetingSources sources, long nowNanos) {
    maxOverdraftCount = (double) MAX_OVERDRAFT_BATCHES * batchEventLimit;
    this.sources = sources;
    creditNanos = nowNanos;
    refillNanos = nowNanos;
    meanNanos = nowNanos;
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

  void recordCredit(long endOffset, long nowNanos) {
    creditEndOffset = endOffset;
    creditNanos = nowNanos;
  }

  /** Call at every poll. */
  void updateMeans(long nowNanos) {
    double decay = StrictMath.exp((double) (meanNanos - nowNanos) / MEAN_TIME_CONSTANT_NANOS);
    meanNanos = nowNanos;
    meanUnsyncedCount = decay * meanUnsyncedCount + (1 - decay) * (double) unsyncedCount;
    syncedPerNano *= decay;
  }

  /** {@code endOffset} is the offset after the last committed event. */
  void refillBalance(long endOffset, long nowNanos) {
    if (nowNanos - creditNanos > SCORING_OUTAGE_TIMEOUT_NANOS) {
      creditEndOffset = Long.MAX_VALUE;
    }
    double unusedCount = (double) (creditEndOffset - endOffset);
    shareCount =
        Math.max(0, unusedCount * sources.getCreditFraction() + syncedPerNano * LOOKAHEAD_NANOS);
    eventCount =
        Math.min(
            computeMaxBalance(),
            eventCount + shareCount * (double) (nowNanos - refillNanos) / refillPeriodNanos);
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
    unsyncedCount += count;
    return true;
  }

  /** Call for the taken events of a run once it has two copies, or has failed to get them. */
  void recordSync(int count) {
    unsyncedCount -= count;
    syncedPerNano += count / MEAN_TIME_CONSTANT_NANOS;
  }

  /**
   * Returns whether slow syncs use up the balance although the credit would allow a higher rate.
   * This source is then slow, not scoring, and its producers should try another.
   */
  boolean isLimitedBySyncs() {
    return computeMaxBalance() == 0
        && meanUnsyncedCount > syncedPerNano * LOOKAHEAD_NANOS
        && shareCount > syncedPerNano * refillPeriodNanos;
  }

  private double computeMaxBalance() {
    return Math.max(0, shareCount + meanUnsyncedCount - (double) unsyncedCount);
  }
}
