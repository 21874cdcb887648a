package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.RUN_INTERVAL_NANOS;

import io.ecstream.core.plan.PlanSelector;

/**
 * Decides the least time between two runs of this source. An event waits half of it on average, but
 * each run costs every node CPU time whatever its size. So the interval is short while the sources
 * have a low mean rate, and long where CPU time limits the rate (journal/runs.md).
 */
final class RunPacer {
  /** A flood at more sources than this has the interval of this many. */
  private static final int MAX_PACED_SOURCE_COUNT = 5;

  /** Beyond this, an event's wait outweighs the CPU time that longer runs save. */
  private static final long MAX_INTERVAL_NANOS = 15_000_000;

  /** Every node applies every commit, so the short interval gives at most 800 runs a second. */
  private static final long MIN_INTERVAL_NANOS_PER_SOURCE = 1_250_000;

  /** Between these mean rates of a source, the interval rises from the short to the long one. */
  private static final double LOW_EVENTS_PER_NANO = 300e3 / 1e9;

  private static final double HIGH_EVENTS_PER_NANO = 600e3 / 1e9;
  private static final double RATE_TIME_CONSTANT_NANOS = 250e6;

  private int sourceCount;
  private double clusterEventsPerNano;
  private long endOffset = Long.MAX_VALUE;
  private long updateNanos;

  RunPacer(long nowNanos) {
    updateNanos = nowNanos;
  }

  void setSourceCount(int sourceCount) {
    this.sourceCount = sourceCount;
  }

  int getPacedSourceCount() {
    return Math.min(sourceCount, MAX_PACED_SOURCE_COUNT);
  }

  /** {@code newEndOffset} is the offset after the last committed event. */
  void updateRate(long newEndOffset, long nowNanos) {
    double decay = StrictMath.exp((double) (updateNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
    clusterEventsPerNano =
        decay * clusterEventsPerNano
            + (double) Math.max(0, newEndOffset - endOffset) / RATE_TIME_CONSTANT_NANOS;
    endOffset = newEndOffset;
    updateNanos = nowNanos;
  }

  /** An update chain that is behind needs a hop per run, and so gets the fewest runs. */
  long getIntervalNanos(boolean isUpdateChainBehind) {
    if (isUpdateChainBehind) {
      return getPacedSourceCount() * PlanSelector.MAX_HANDOFF_INTERVAL_NANOS;
    }
    long longNanos = Math.min(MAX_INTERVAL_NANOS, getFloodIntervalNanos());
    long shortNanos =
        Math.min(
            longNanos,
            Math.max(2 * RUN_INTERVAL_NANOS, sourceCount * MIN_INTERVAL_NANOS_PER_SOURCE));
    double loadFraction =
        (clusterEventsPerNano / sourceCount - LOW_EVENTS_PER_NANO)
            / (HIGH_EVENTS_PER_NANO - LOW_EVENTS_PER_NANO);
    return shortNanos + (long) (Math.clamp(loadFraction, 0, 1) * (double) (longNanos - shortNanos));
  }

  /** Returns the interval of a flood, which waits for credit in any case. */
  long getFloodIntervalNanos() {
    return getPacedSourceCount() * RUN_INTERVAL_NANOS;
  }
}
