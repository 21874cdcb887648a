package io.ecstream.server.source;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ProducerRange;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Estimates each producer's share of the backlog and of the recent traffic. It counts the commits
 * of every source, so a producer gains nothing by moving to another.
 */
final class ProducerShares {
  private static final long DECAY_INTERVAL_NANOS = 20_000_000;

  /** With this factor per interval, a recent count is that of about 500 ms. */
  private static final double RECENT_DECAY_FACTOR = 0.96;

  /** A peak count decays in about 4 s, so that a flood is still known as one after a stall. */
  private static final double PEAK_DECAY_FACTOR = 0.995;

  /** A producer without a commit for this long needs no protection from a flood. */
  private static final long IDLE_TIMEOUT_NANOS = 5_000_000_000L;

  /** The ratios of two peak rates above which a flood starts, and below which it ends. */
  private static final int FLOOD_START_RATIO = 4;

  private static final int FLOOD_END_RATIO = 2;

  /** An idle producer with a smaller fraction of the backlog is forgotten. */
  private static final double MIN_TRACKED_FRACTION = 1e-3;

  /** How the rate of a producer compares with those of the other active producers. */
  enum RateClass {
    /** Below half of the mean. */
    QUIET,
    BUSY,

    /** Not quiet, and with several times the peak rate of another. */
    FLOODING
  }

  private static final class Share {
    double retainedEventCount;
    double recentEventCount;
    double peakEventCount;
    long releasedEventCount;
    long uncommittedBytes;
    long lastCommitNanos;
    boolean isFlooding;

    /** The {@code busyEventsPerProducer} that balances the last released request. */
    double balancingEventCount = Double.POSITIVE_INFINITY;
  }

  private final Map<String, Share> sharesByProducer = new LinkedHashMap<>();
  private final Interval decayInterval = Interval.ofNanos(DECAY_INTERVAL_NANOS);
  private DoubleSummaryStatistics recentCounts = new DoubleSummaryStatistics();
  private double minPeakEventCount = Double.POSITIVE_INFINITY;

  /** The total of the events that busy producers have committed, per active producer. */
  private double busyEventsPerProducer;

  private long releasedOffset;
  private long uncommittedBytes;

  void recordProposal(MetadataState.AppliedProposal proposal, long nowNanos) {
    for (int index = 0; index < proposal.outcomes().size(); index++) {
      if (proposal.outcomes().get(index) instanceof Outcome.RangeResponses(var responses)) {
        Command command = proposal.commands().get(index);
        for (int rangeIndex = 0; rangeIndex < responses.size(); rangeIndex++) {
          if (responses.get(rangeIndex).getStatus() == ProduceResponse.Status.STATUS_COMMITTED) {
            recordCommit(command.getCommitRecord().getRanges(rangeIndex), nowNanos);
          }
        }
      }
    }
  }

  void recordCommit(ProducerRange range, long nowNanos) {
    Share share = getShare(range.getProducerId());
    share.retainedEventCount += range.getEventCount();
    share.recentEventCount += range.getEventCount();
    share.lastCommitNanos = nowNanos;
    if (computeRateClass(share) == RateClass.BUSY) {
      busyEventsPerProducer +=
          (double) range.getEventCount() / (double) Math.max(1, recentCounts.getCount());
    }
  }

  /** Counts a request that this source has accepted, until {@link #removeRequest}. */
  void addRequest(PendingRequest request) {
    addUncommittedBytes(request.range().getProducerId(), request.chargedBytes());
  }

  void removeRequest(PendingRequest request) {
    addUncommittedBytes(request.range().getProducerId(), -request.chargedBytes());
  }

  /**
   * Counts events that have passed the throttle; {@code eventCount} is negative at their answer.
   */
  void addReleasedEvents(String producerId, long eventCount) {
    Share share = getShare(producerId);
    share.releasedEventCount += eventCount;
    if (eventCount > 0) {
      share.balancingEventCount = busyEventsPerProducer + (double) eventCount;
    }
  }

  private void addUncommittedBytes(String producerId, long byteCount) {
    getShare(producerId).uncommittedBytes += byteCount;
    uncommittedBytes += byteCount;
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  long getUncommittedBytes(String producerId) {
    return getShare(producerId).uncommittedBytes;
  }

  /** Returns the producer's fraction of the retained events, which end at {@code endOffset}. */
  double getBacklogFraction(String producerId, long endOffset) {
    double totalCount = (double) Math.max(1, endOffset - releasedOffset);
    return Math.min(1, getShare(producerId).retainedEventCount / totalCount);
  }

  /**
   * A flood counts as busy for one request once busy producers have committed as many events as its
   * last request had. They ignore its window, so they could otherwise keep that full and starve it.
   */
  RateClass classifyRate(String producerId) {
    Share share = getShare(producerId);
    RateClass rateClass = computeRateClass(share);
    if (rateClass == RateClass.QUIET) {
      return rateClass;
    }
    share.isFlooding = rateClass == RateClass.FLOODING;
    return busyEventsPerProducer >= share.balancingEventCount ? RateClass.BUSY : rateClass;
  }

  private RateClass computeRateClass(Share share) {
    double eventCount = share.recentEventCount + (double) share.releasedEventCount;
    if (eventCount < recentCounts.getAverage() / 2) {
      return RateClass.QUIET;
    }
    boolean isFlooding =
        Math.max(eventCount, share.peakEventCount)
            > (share.isFlooding ? FLOOD_END_RATIO : FLOOD_START_RATIO) * minPeakEventCount;
    return isFlooding ? RateClass.FLOODING : RateClass.BUSY;
  }

  /** The backlog holds the events from {@code startOffset} to {@code endOffset}. */
  void poll(long startOffset, long endOffset, long nowNanos) {
    if (!decayInterval.tryRestart(nowNanos)) {
      return;
    }
    // Only a release reduces a share of the backlog; the time that a producer waits does not.
    double retainedFraction =
        (double) (endOffset - startOffset) / (double) Math.max(1, endOffset - releasedOffset);
    releasedOffset = startOffset;
    recentCounts = new DoubleSummaryStatistics();
    minPeakEventCount = Double.POSITIVE_INFINITY;
    for (var iterator = sharesByProducer.values().iterator(); iterator.hasNext(); ) {
      Share share = iterator.next();
      share.retainedEventCount *= retainedFraction;
      share.recentEventCount *= RECENT_DECAY_FACTOR;
      share.peakEventCount =
          Math.max(share.recentEventCount, share.peakEventCount * PEAK_DECAY_FACTOR);
      if (share.recentEventCount > 0 && nowNanos - share.lastCommitNanos < IDLE_TIMEOUT_NANOS) {
        recentCounts.accept(share.recentEventCount);
        minPeakEventCount = Math.min(minPeakEventCount, share.peakEventCount);
      } else if (share.uncommittedBytes == 0
          && share.retainedEventCount
              <= MIN_TRACKED_FRACTION * (double) (endOffset - startOffset)) {
        iterator.remove();
      }
    }
  }

  private Share getShare(String producerId) {
    return sharesByProducer.computeIfAbsent(producerId, _ -> new Share());
  }
}
