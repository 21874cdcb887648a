package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

import io.ecstream.server.source.ProducerShares.RateClass;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The number of unscored events up to which a producer may send. For a flood, that is as many as
 * the cluster scores within the {@link LatencyTarget}, which by Little's law is then every event's
 * latency; the {@link SustainedLoad} may exceed it. For producers of similar rates it is the {@link
 * OverloadLimit}. While scoring has stopped there is no limit, since none would produce a result
 * earlier.
 */
final class FloodWindow {
  private static final double RATE_TIME_CONSTANT_NANOS = 200e6;
  private static final int MIN_BATCH_COUNT = 4;

  /** Unthrottled events count as congestion above this multiple of the limit for a flood. */
  private static final int CONGESTION_FACTOR = 2;

  /** A scoring queue that stays congested this long, excluding stalls, shows a lack of capacity. */
  private static final long MIN_STANDING_QUEUE_NANOS = 200_000_000;

  private static final long MIN_STALL_NANOS = 100_000_000;

  /** A probe or a short stall lowers the scoring rate, but not what the cluster can score. */
  private static final double PEAK_TIME_CONSTANT_NANOS = 2e9;

  /** The one request that is being timed. Its results end at or before {@code endOffset}. */
  private record Sample(PendingRequest request, long releaseNanos, OptionalLong endOffset) {}

  private final double minEventCount;
  private final int sourceCount;
  private final LatencyTarget target;
  private final SustainedLoad sustainedLoad;
  private final OverloadLimit overloadLimit = new OverloadLimit();
  private double scoredEventsPerNano;
  private double peakEventsPerNano;
  private double localEventsPerNano;

  /**
   * The events scored within about the target latency. It doubles with each round trip when a flood
   * starts, while the rates are still far below the capacity.
   */
  private double recentScoredCount;

  private long scoredOffset;
  private long polledEndOffset;
  private long localUncommittedCount;
  private long localAnsweredCount;
  private long lastPollNanos;
  private long lastProgressNanos;
  private long standingQueueNanos;
  private boolean hasDelayedRequests;
  private @Nullable Sample sample;

  FloodWindow(int batchEventLimit, int sourceCount, long nowNanos) {
    minEventCount = (double) MIN_BATCH_COUNT * batchEventLimit;
    this.sourceCount = sourceCount;
    target = new LatencyTarget(nowNanos);
    sustainedLoad = new SustainedLoad(minEventCount);
    lastPollNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  void recordDriverClock(long driverNanos, long nowNanos) {
    target.recordDriverClock(driverNanos, nowNanos);
  }

  void setHasDelayedRequests(boolean hasDelayedRequests) {
    this.hasDelayedRequests = hasDelayedRequests;
  }

  void recordRelease(PendingRequest request, long nowNanos) {
    localUncommittedCount += request.range().getEventCount();
    sustainedLoad.consumeTokens(request.range().getEventCount());
    if (sample == null) {
      sample = new Sample(request, nowNanos, OptionalLong.empty());
    }
  }

  /** Here and below, {@code endOffset} is the offset after the last committed event. */
  void recordAnswer(PendingRequest request, long endOffset) {
    localUncommittedCount -= request.range().getEventCount();
    localAnsweredCount += request.range().getEventCount();
    if (sample != null && sample.request().equals(request)) {
      sample = new Sample(request, sample.releaseNanos(), OptionalLong.of(endOffset));
    }
  }

  void poll(long newScoredOffset, long endOffset, long nowNanos) {
    // The first offset after a start covers the cluster's whole history.
    long scoredCount = scoredOffset == 0 ? 0 : newScoredOffset - scoredOffset;
    pollSustainedLoad(scoredCount, endOffset, nowNanos);
    scoredOffset = newScoredOffset;
    double decayFactor =
        StrictMath.exp((double) (lastPollNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
    scoredEventsPerNano =
        scoredEventsPerNano * decayFactor + (double) scoredCount / RATE_TIME_CONSTANT_NANOS;
    localEventsPerNano =
        localEventsPerNano * decayFactor + (double) localAnsweredCount / RATE_TIME_CONSTANT_NANOS;
    peakEventsPerNano =
        Math.max(
            scoredEventsPerNano,
            peakEventsPerNano
                * StrictMath.exp((double) (lastPollNanos - nowNanos) / PEAK_TIME_CONSTANT_NANOS));
    recentScoredCount =
        recentScoredCount
                * StrictMath.exp((double) (lastPollNanos - nowNanos) / (double) getTargetNanos())
            + (double) scoredCount;
    localAnsweredCount = 0;
    lastPollNanos = nowNanos;
    if (scoredCount > 0 || scoredOffset == endOffset) {
      lastProgressNanos = nowNanos;
    }
    if (sample != null && scoredOffset >= sample.endOffset().orElse(Long.MAX_VALUE)) {
      target.recordResults(sample.releaseNanos(), nowNanos);
      sustainedLoad.recordLatency(nowNanos - sample.releaseNanos());
      sample = null;
    }
    overloadLimit.poll(
        new OverloadLimit.Progress(
            scoredOffset,
            endOffset,
            scoredCount,
            estimateUnscoredCount(endOffset),
            scoredEventsPerNano,
            nowNanos - lastProgressNanos),
        nowNanos);
  }

  private void pollSustainedLoad(long scoredCount, long endOffset, long nowNanos) {
    // A source with a small share of the load cannot tell whether the others are throttling it.
    double confirmedFraction =
        Math.min(
            1,
            2
                * sourceCount
                * localEventsPerNano
                / Math.max(Double.MIN_NORMAL, scoredEventsPerNano));
    double congestionCount = CONGESTION_FACTOR * computeFloodLimit(target.getFullTargetNanos());
    sustainedLoad.poll(
        confirmedFraction * (double) scoredCount,
        hasDelayedRequests || estimateUnscoredCount(endOffset) >= congestionCount,
        nowNanos - lastPollNanos);
    if ((double) (endOffset - scoredOffset) < congestionCount) {
      standingQueueNanos = 0;
    } else if (nowNanos - lastProgressNanos < MIN_STALL_NANOS) {
      standingQueueNanos += nowNanos - lastPollNanos;
    }
    if (standingQueueNanos > MIN_STANDING_QUEUE_NANOS) {
      // The mean rate shows the capacity only once an earlier stall no longer lowers it.
      sustainedLoad.limitToCapacity(
          standingQueueNanos > 2 * MIN_STANDING_QUEUE_NANOS
              ? scoredEventsPerNano
              : peakEventsPerNano);
    }
    // Local events have consumed their tokens at their release.
    sustainedLoad.consumeTokens(Math.max(0, endOffset - polledEndOffset - localAnsweredCount));
    polledEndOffset = endOffset;
  }

  /** Returns whether a producer of {@code rateClass} may send another request. */
  boolean hasCapacity(RateClass rateClass, long endOffset, long nowNanos) {
    double unscoredCount = estimateUnscoredCount(endOffset);
    return unscoredCount < minEventCount
        || switch (rateClass) {
          case QUIET -> true;
          case BUSY -> !overloadLimit.isReached(unscoredCount);
          case FLOODING ->
              unscoredCount < computeFloodLimit(getTargetNanos())
                  || (sustainedLoad.hasTokens() && !overloadLimit.isReached(unscoredCount))
                  || nowNanos - lastProgressNanos > SCORING_OUTAGE_TIMEOUT_NANOS;
        };
  }

  /** A probe applies only under saturation, since other queues empty by themselves. */
  private long getTargetNanos() {
    return sustainedLoad.isSaturated() ? target.getTargetNanos() : target.getFullTargetNanos();
  }

  private double computeFloodLimit(long targetNanos) {
    return Math.max(
        minEventCount, Math.max(recentScoredCount, peakEventsPerNano * (double) targetNanos));
  }

  /** The other sources' uncommitted events are estimated in proportion to their rate. */
  private double estimateUnscoredCount(long endOffset) {
    double rateRatio = scoredEventsPerNano / Math.max(Double.MIN_NORMAL, localEventsPerNano);
    return (double) (endOffset - scoredOffset)
        + (double) localUncommittedCount * Math.clamp(rateRatio, 1, sourceCount);
  }
}
