package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The number of unscored events up to which a flooding producer may send: as many as the cluster
 * scores within the {@link LatencyTarget}. By Little's law, that is then every event's latency.
 * While scoring has stopped there is no limit, since none would help a quiet producer.
 */
final class FloodWindow {
  private static final double RATE_TIME_CONSTANT_NANOS = 200e6;
  private static final int MIN_BATCH_COUNT = 4;

  /** The one request that is being timed. Its results end at or before {@code endOffset}. */
  private record Sample(PendingRequest request, long releaseNanos, OptionalLong endOffset) {}

  private final double minEventCount;
  private final int sourceCount;
  private final LatencyTarget target;
  private double scoredEventsPerNano;
  private double localEventsPerNano;
  private long scoredOffset;
  private long localUncommittedCount;
  private long localAnsweredCount;
  private long lastPollNanos;
  private long lastProgressNanos;
  private @Nullable Sample sample;

  FloodWindow(int batchEventLimit, int sourceCount, long nowNanos) {
    minEventCount = (double) MIN_BATCH_COUNT * batchEventLimit;
    this.sourceCount = sourceCount;
    target = new LatencyTarget(nowNanos);
    lastPollNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  void recordRelease(PendingRequest request, long nowNanos) {
    localUncommittedCount += request.range().getEventCount();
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
    scoredOffset = newScoredOffset;
    // A probe lowers the rates, but not what the cluster can score.
    if (!target.isProbing()) {
      double decayFactor =
          StrictMath.exp((double) (lastPollNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
      scoredEventsPerNano =
          scoredEventsPerNano * decayFactor + (double) scoredCount / RATE_TIME_CONSTANT_NANOS;
      localEventsPerNano =
          localEventsPerNano * decayFactor + (double) localAnsweredCount / RATE_TIME_CONSTANT_NANOS;
    }
    localAnsweredCount = 0;
    lastPollNanos = nowNanos;
    if (scoredCount > 0 || scoredOffset == endOffset) {
      lastProgressNanos = nowNanos;
    }
    if (sample != null && scoredOffset >= sample.endOffset().orElse(Long.MAX_VALUE)) {
      target.recordResults(sample.releaseNanos(), nowNanos);
      sample = null;
    }
  }

  /** The other sources' uncommitted events are estimated in proportion to their rate. */
  boolean hasCapacity(long endOffset, long nowNanos) {
    double rateRatio = scoredEventsPerNano / Math.max(Double.MIN_NORMAL, localEventsPerNano);
    double unscoredCount =
        (double) (endOffset - scoredOffset)
            + (double) localUncommittedCount * Math.clamp(rateRatio, 1, sourceCount);
    double eventLimit = scoredEventsPerNano * (double) target.getTargetNanos();
    return unscoredCount < Math.max(minEventCount, eventLimit)
        || nowNanos - lastProgressNanos > SCORING_OUTAGE_TIMEOUT_NANOS;
  }
}
