package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The limit on committed events without results: what the cluster has recently scored in 80 ms, or
 * in up to 180 ms with more sources. Results leave in one order, so a quiet producer can pass a
 * flood only before the commit, and the flood must wait at its source (journal/fairness.md). Does
 * no I/O.
 *
 * <ul>
 *   <li>Where scoring takes longer than half of that even without a queue, the window covers twice
 *       that base latency. To measure it, a window that is full and slow is drained to a quarter.
 *   <li>The window also covers three times a recent stall of scoring. A flood causes no stall, and
 *       a window that filled at each one would keep the cluster from catching up.
 *   <li>The time in which this sink cannot poll does not count. Without spare CPU, the credit and
 *       the commits wait for a core at each hop too, and the window must cover those waits. The
 *       base latency and the stalls omit that time like the rate, or the window would count it
 *       twice.
 *   <li>While scoring has stopped or the order is stale, there is no limit, because the backlog
 *       must absorb an outage. A flood would fill that backlog at once, and delay all later
 *       results. So a window that was full when scoring stopped first grows at the earlier rate.
 *   <li>The limit falls gradually, so that producers continue meanwhile.
 * </ul>
 */
final class CreditWindow {
  /** Eight of a source's runs, whose interval grows with the sources. */
  private static final double MIN_TARGET_NANOS_PER_SOURCE = 40e6;

  private static final double SHORTEST_TARGET_NANOS = 2 * MIN_TARGET_NANOS_PER_SOURCE;

  /** With 200 ms, a flood at 8 sources delays a quiet producer more (journal/flow-control.md). */
  private static final double LONGEST_MIN_TARGET_NANOS = 180e6;

  private static final double MAX_TARGET_NANOS = 1e9;

  /** The stall itself, the latency of the work behind it, and the catching up. */
  private static final int TARGET_PER_STALL = 3;

  private static final double MAX_STALL_NANOS = 100e6;

  /**
   * The rate is a mean over this multiple of the scoring latency beyond {@link
   * #PROMPT_LATENCY_NANOS}. Queued results can leave a whole window at a time, and a shorter mean
   * would take such a burst for a higher capacity. Without a queue, the window grows quickly.
   */
  private static final int RATE_TIME_CONSTANT_PER_LATENCY = 8;

  private static final double PROMPT_LATENCY_NANOS = 20e6;
  private static final double MIN_RATE_TIME_CONSTANT_NANOS = 50e6;

  /** The memory of the peak rate, and the period of the probes, in multiples of the target. */
  private static final int MEMORY_TARGETS = 10;

  /** An idle cluster's window is the larger of these, per sink pair and 80 ms of its target. */
  private static final int MIN_BATCH_COUNT = 8;

  private static final int MIN_EVENT_COUNT = 160;

  private static final double FULL_FRACTION = 0.6;
  private static final double DRAINED_FRACTION = 0.25;

  /** Outlasts a probe, and the bursts in which a flood's results leave. */
  private static final long FLOOD_TIMEOUT_NANOS = 1_000_000_000;

  /** A failure can also fill the window, so the earlier rate may be below the load. */
  private static final long MAX_FLOOD_STALL_NANOS = 3_000_000_000L;

  /** While the limit falls, producers get the remainder of the scoring rate. */
  private static final double DECREASE_PER_EVENT = 1.0 / 2;

  private static final double DECREASE_PER_EVENT_AFTER_OUTAGE = 1.0 / 8;

  /**
   * An advance of the order.
   *
   * @param activeNanos the sink's active time at its arrival
   * @param isProbe whether it is the first after the window was drained
   */
  private record Commit(long endOffset, long timeNanos, long activeNanos, boolean isProbe) {}

  private final double minEventsPerPair;
  private final Queue<Commit> commits = new ArrayDeque<>();
  private int pairCount = 1;
  private long scoredOffset;
  private long endOffset;

  /** The end of the commits that this sink has missed, before its start or with a stale order. */
  private long missedEndOffset;

  private long progressNanos;
  private long replyNanos;
  private long periodStartNanos;
  private double periodMinLatencyNanos;
  private long pollNanos;

  /** The time since the start, without the delays of polls. */
  private long activeNanos;

  /** The active time since the last reply or result. */
  private long idleNanos;

  private double rateTimeConstantNanos;
  private double eventsPerNano;
  private double peakEventsPerNano;
  private double baseLatencyNanos;
  private double minTargetNanos = SHORTEST_TARGET_NANOS;
  private double stallNanos;
  private double limitCount;

  /** The limit at which the next probe starts; infinite unless the window is being drained. */
  private double probeLimitCount = Double.POSITIVE_INFINITY;

  private long floodEndNanos;

  private boolean isSuspended;
  private boolean followsOutage;
  private boolean isOrderStale;
  private boolean wasOrderStale;
  private boolean hasPolled;

  CreditWindow(int batchEventLimit, long nowNanos) {
    pollNanos = nowNanos;
    periodStartNanos = nowNanos;
    floodEndNanos = nowNanos;
    progressNanos = nowNanos;
    replyNanos = nowNanos;
    minEventsPerPair = Math.max(MIN_EVENT_COUNT, (double) MIN_BATCH_COUNT * batchEventLimit);
  }

  /**
   * A source takes credit once per run. A window of few runs releases all sources in bursts, which
   * double the latency of scoring and so keep the window full (journal/scale.md).
   */
  void setSourceCount(int sourceCount) {
    minTargetNanos =
        Math.clamp(
            MIN_TARGET_NANOS_PER_SOURCE * sourceCount,
            SHORTEST_TARGET_NANOS,
            LONGEST_MIN_TARGET_NANOS);
  }

  /** Returns the offset up to which sources may fill the order. */
  long getCreditEndOffset() {
    return isSuspended ? Long.MAX_VALUE : scoredOffset + (long) limitCount;
  }

  /** While {@code isStale}, the order may end far beyond the offset that {@link #poll} gets. */
  void setOrderStale(boolean isStale) {
    isOrderStale = isStale;
  }

  void setPairCount(int count) {
    pairCount = count;
  }

  /**
   * Notes a processor's reply. On a saturated link, many arrive before the next result does. A
   * repeated one is no progress, but shows that the link is busy, so that a wider window would only
   * queue.
   */
  void recordReply(boolean isNew, long nowNanos) {
    replyNanos = nowNanos;
    if (isNew) {
      progressNanos = nowNanos;
    }
  }

  /** The order ends at {@code newEndOffset}, and the results at {@code newScoredOffset}. */
  void poll(long newScoredOffset, long newEndOffset, long nowNanos) {
    long scoredCount = Math.max(0, newScoredOffset - scoredOffset);
    if (scoredCount > 0 || scoredOffset >= endOffset) {
      progressNanos = nowNanos;
    }
    if (!hasPolled || isOrderStale || wasOrderStale) {
      missedEndOffset = newEndOffset;
    }
    wasOrderStale = isOrderStale;
    // The results of missed commits arrive at once from the other sink, and so give no rate.
    long ratedCount = Math.clamp(newScoredOffset - missedEndOffset, 0, scoredCount);
    long elapsedNanos = nowNanos - pollNanos;
    updateRates(commits.isEmpty() ? 0 : ratedCount, nowNanos);
    scoredOffset += scoredCount;
    long unscoredCount = Math.max(0, newEndOffset - scoredOffset);
    if (newEndOffset > endOffset) {
      // The order can stay above limitCount, because sources also follow the other sink's credit.
      boolean isProbe =
          Double.isFinite(probeLimitCount)
              && Math.max(limitCount, (double) (endOffset - scoredOffset)) <= probeLimitCount;
      commits.add(new Commit(newEndOffset, nowNanos, activeNanos, isProbe));
      endOffset = newEndOffset;
      probeLimitCount = isProbe ? Double.POSITIVE_INFINITY : probeLimitCount;
    }
    while (!commits.isEmpty() && commits.element().endOffset() <= scoredOffset) {
      recordSample(commits.remove(), nowNanos);
    }
    // Sources may have committed without a limit before the start too.
    boolean wasSuspended = isSuspended || !hasPolled;
    hasPolled = true;
    if (ratedCount > 0
        && (double) (unscoredCount + scoredCount) > FULL_FRACTION * computeWindowCount()) {
      floodEndNanos = nowNanos + FLOOD_TIMEOUT_NANOS;
    }
    isSuspended = isOrderStale || (isOutage(nowNanos) && !isFloodStalled(nowNanos));
    limitCount += isFloodStalled(nowNanos) ? peakEventsPerNano * (double) elapsedNanos : 0;
    followsOutage =
        isSuspended || wasSuspended || (followsOutage && limitCount > computeTargetCount());
    double maxCount = (double) unscoredCount + computeWindowCount();
    double decrease =
        (double) scoredCount
            * (followsOutage ? DECREASE_PER_EVENT_AFTER_OUTAGE : DECREASE_PER_EVENT);
    // After its start or a pause, this sink measures no rate until the missed commits are scored.
    double backlogMarginCount =
        followsOutage ? DECREASE_PER_EVENT_AFTER_OUTAGE * (double) unscoredCount : 0;
    limitCount =
        isSuspended || wasSuspended
            ? maxCount
            : Math.clamp(
                limitCount - decrease, computeTargetCount(), maxCount + backlogMarginCount);
  }

  /** Returns whether a flood had filled the window when scoring stopped, if that was recently. */
  private boolean isFloodStalled(long nowNanos) {
    return isOutage(nowNanos)
        && progressNanos < floodEndNanos
        && nowNanos - progressNanos < MAX_FLOOD_STALL_NANOS;
  }

  private boolean isOutage(long nowNanos) {
    return nowNanos - progressNanos > SCORING_OUTAGE_TIMEOUT_NANOS;
  }

  private void updateRates(long scoredCount, long nowNanos) {
    double elapsedNanos = (double) Math.min(nowNanos - pollNanos, IDLE_POLL_INTERVAL_NANOS);
    pollNanos = nowNanos;
    activeNanos += (long) elapsedNanos;
    long latencyNanos = commits.isEmpty() ? 0 : activeNanos - commits.element().activeNanos();
    rateTimeConstantNanos =
        Math.clamp(
            Math.max(
                RATE_TIME_CONSTANT_PER_LATENCY * ((double) latencyNanos - PROMPT_LATENCY_NANOS),
                rateTimeConstantNanos - elapsedNanos),
            MIN_RATE_TIME_CONSTANT_NANOS,
            MEMORY_TARGETS * minTargetNanos);
    eventsPerNano =
        eventsPerNano * StrictMath.exp(-elapsedNanos / rateTimeConstantNanos)
            + (double) scoredCount / rateTimeConstantNanos;
    double decay = StrictMath.exp(-elapsedNanos / (MEMORY_TARGETS * getTargetNanos()));
    // Until the missed commits are scored no rate is measured, which shows no loss of capacity.
    boolean isRateKnown =
        !isOrderStale && scoredOffset >= missedEndOffset && !isFloodStalled(nowNanos);
    peakEventsPerNano = Math.max(eventsPerNano, peakEventsPerNano * (isRateKnown ? decay : 1));
    idleNanos =
        Math.min(
            idleNanos + (long) elapsedNanos,
            Math.min(nowNanos - progressNanos, nowNanos - replyNanos));
    stallNanos = Math.clamp((double) idleNanos, stallNanos * decay, MAX_STALL_NANOS);
  }

  private void recordSample(Commit commit, long nowNanos) {
    double latencyNanos = (double) (nowNanos - commit.timeNanos());
    if (latencyNanos == 0) {
      // The results came from the other sink before their commit.
      return;
    }
    if ((double) (nowNanos - periodStartNanos) > MEMORY_TARGETS * getTargetNanos()) {
      if (Double.isInfinite(probeLimitCount)
          && periodMinLatencyNanos > computeUsableTargetNanos()
          && (double) (endOffset - scoredOffset) > FULL_FRACTION * computeWindowCount()) {
        probeLimitCount = DRAINED_FRACTION * computeWindowCount();
      }

      periodMinLatencyNanos = latencyNanos;
      periodStartNanos = nowNanos;
    }

    periodMinLatencyNanos = Math.min(periodMinLatencyNanos, latencyNanos);
    double activeLatencyNanos = (double) (activeNanos - commit.activeNanos());
    baseLatencyNanos =
        commit.isProbe() ? activeLatencyNanos : Math.min(baseLatencyNanos, activeLatencyNanos);
  }

  private double getTargetNanos() {
    return Math.clamp(
        Math.max(2 * baseLatencyNanos, TARGET_PER_STALL * stallNanos),
        minTargetNanos,
        MAX_TARGET_NANOS);
  }

  /** Sources take credit gradually, and so leave more of the window unused the more they are. */
  private double computeUsableTargetNanos() {
    return SHORTEST_TARGET_NANOS + FULL_FRACTION * (minTargetNanos - SHORTEST_TARGET_NANOS);
  }

  private double computeWindowCount() {
    double idleCount = minEventsPerPair * pairCount * minTargetNanos / SHORTEST_TARGET_NANOS;
    return Math.max(idleCount, peakEventsPerNano * getTargetNanos());
  }

  /** Returns the value toward which the limit falls. */
  private double computeTargetCount() {
    return Math.min(probeLimitCount, computeWindowCount());
  }
}
