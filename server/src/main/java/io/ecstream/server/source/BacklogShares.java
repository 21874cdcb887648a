package io.ecstream.server.source;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ProducerRange;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates each producer's share of the backlog. It counts the commits of every source, so a
 * producer gains nothing by moving to another.
 */
final class BacklogShares {
  /** An idle producer with a smaller fraction of the backlog is forgotten. */
  private static final double MIN_TRACKED_FRACTION = 1e-3;

  private static final class Share {
    double retainedEventCount;
    long uncommittedBytes;
  }

  private final Map<String, Share> sharesByProducer = new HashMap<>();
  private final Interval decayInterval = Interval.ofMillis(20);
  private long releasedOffset;
  private long uncommittedBytes;

  void recordProposal(MetadataState.AppliedProposal proposal) {
    for (int index = 0; index < proposal.outcomes().size(); index++) {
      if (proposal.outcomes().get(index) instanceof Outcome.RangeResponses(var responses)) {
        Command command = proposal.commands().get(index);
        for (int rangeIndex = 0; rangeIndex < responses.size(); rangeIndex++) {
          if (responses.get(rangeIndex).getStatus() == ProduceResponse.Status.STATUS_COMMITTED) {
            recordCommit(command.getCommitRecord().getRanges(rangeIndex));
          }
        }
      }
    }
  }

  void recordCommit(ProducerRange range) {
    getShare(range.getProducerId()).retainedEventCount += range.getEventCount();
  }

  /**
   * {@code byteCount} is positive when this source accepts a request, and negative at its answer.
   */
  void addUncommittedBytes(String producerId, long byteCount) {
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

  /** Returns whether the producer has less than half of the mean share. */
  boolean isQuiet(String producerId, long endOffset) {
    return getBacklogFraction(producerId, endOffset) * (double) sharesByProducer.size() < 0.5;
  }

  /** The backlog holds the events from {@code startOffset} to {@code endOffset}. */
  void poll(long startOffset, long endOffset, long nowNanos) {
    if (!decayInterval.tryRestart(nowNanos)) {
      return;
    }
    // Only a release reduces a share of the backlog; the time that a producer waits does not.
    double retainedCount = (double) (endOffset - startOffset);
    double retainedFraction = retainedCount / (double) Math.max(1, endOffset - releasedOffset);
    releasedOffset = startOffset;
    sharesByProducer.values().forEach(share -> share.retainedEventCount *= retainedFraction);
    sharesByProducer
        .values()
        .removeIf(
            share ->
                share.uncommittedBytes == 0
                    && share.retainedEventCount <= MIN_TRACKED_FRACTION * retainedCount);
  }

  private Share getShare(String producerId) {
    return sharesByProducer.computeIfAbsent(producerId, _ -> new Share());
  }
}
