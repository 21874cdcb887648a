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

  /** With this factor per interval, a recent count is that of about one second. */
  private static final double RECENT_DECAY_FACTOR = 0.98;

  /** A producer without a commit for this long needs no protection from a flood. */
  private static final long IDLE_TIMEOUT_NANOS = 5_000_000_000L;

  private static final int MIN_FLOOD_RATIO = 4;

  /** An idle producer with a smaller fraction of the backlog is forgotten. */
  private static final double MIN_TRACKED_FRACTION = 1e-3;

  private static final class Share {
    double retainedEventCount;
    double recentEventCount;
    long uncommittedEventCount;
    long uncommittedBytes;
    long lastCommitNanos;
  }

  private final Map<String, Share> sharesByProducer = new LinkedHashMap<>();
  private final Interval decayInterval = Interval.ofNanos(DECAY_INTERVAL_NANOS);
  private DoubleSummaryStatistics recentCounts = new DoubleSummaryStatistics();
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
  }

  /** Counts a request that this source has accepted, until {@link #removeRequest}. */
  void addRequest(PendingRequest request) {
    ProducerRange range = request.range();
    addUncommitted(range.getProducerId(), range.getEventCount(), request.chargedBytes());
  }

  void removeRequest(PendingRequest request) {
    ProducerRange range = request.range();
    addUncommitted(range.getProducerId(), -range.getEventCount(), -request.chargedBytes());
  }

  private void addUncommitted(String producerId, long eventCount, long byteCount) {
    Share share = getShare(producerId);
    share.uncommittedEventCount += eventCount;
    share.uncommittedBytes += byteCount;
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
   * Returns whether the producer sends at least half the mean of the active producers, and more
   * than {@link #MIN_FLOOD_RATIO} times as much as one of them. Equal producers never do.
   */
  boolean isFlooding(String producerId) {
    Share share = getShare(producerId);
    double eventCount = Math.max(share.recentEventCount, (double) share.uncommittedEventCount);
    return eventCount > MIN_FLOOD_RATIO * recentCounts.getMin()
        && eventCount >= recentCounts.getAverage() / 2;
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
    for (var iterator = sharesByProducer.values().iterator(); iterator.hasNext(); ) {
      Share share = iterator.next();
      share.retainedEventCount *= retainedFraction;
      share.recentEventCount *= RECENT_DECAY_FACTOR;
      if (share.recentEventCount > 0 && nowNanos - share.lastCommitNanos < IDLE_TIMEOUT_NANOS) {
        recentCounts.accept(share.recentEventCount);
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
