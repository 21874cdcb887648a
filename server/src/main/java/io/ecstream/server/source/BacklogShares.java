package io.ecstream.server.source;

import io.ecstream.server.metadata.BacklogCharge;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.ProducerRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates each producer's share of the backlog. It counts the commits of every source, so a
 * producer gains nothing by moving to another.
 */
final class BacklogShares {
  /** An idle producer with a smaller fraction of the backlog is forgotten. */
  private static final double MIN_TRACKED_FRACTION = 1e-3;

  private static final class Share {
    double retainedBytes;
    long uncommittedBytes;
  }

  private final Map<String, Share> sharesByProducer = new HashMap<>();
  private final Interval decayInterval = Interval.ofMillis(20);

  /** The retained commits that this source has seen: none before its start or within a snapshot. */
  private double countedBytes;

  private double countedEventCount;
  private long releasedOffset;
  private long uncommittedBytes;

  void recordProposal(MetadataState.AppliedProposal proposal) {
    for (int index = 0; index < proposal.outcomes().size(); index++) {
      if (proposal.outcomes().get(index) instanceof Outcome.RangeResponses outcome) {
        CommitRecord command = proposal.commands().get(index).getCommitRecord();
        recordRun(
            outcome.acceptedIndexes().stream().mapToObj(command::getRanges).toList(),
            command.getMaxBatchEvents());
      }
    }
  }

  /** Charges each range its results, and its events' part of the charge per micro-batch. */
  void recordRun(List<ProducerRange> ranges, int maxBatchEvents) {
    int eventCount = ranges.stream().mapToInt(ProducerRange::getEventCount).sum();
    int batchCount = maxBatchEvents == 0 ? 1 : Math.ceilDiv(eventCount, maxBatchEvents);
    double bytesPerEvent =
        (double) (batchCount * BacklogCharge.computeRecordCharge(0)) / eventCount;
    for (ProducerRange range : ranges) {
      double chargedBytes = range.getResultBytes() + bytesPerEvent * range.getEventCount();
      getShare(range.getProducerId()).retainedBytes += chargedBytes;
      countedBytes += chargedBytes;
    }
    countedEventCount += eventCount;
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

  /** Returns the producer's fraction of the backlog, whose events end at {@code endOffset}. */
  double getBacklogFraction(String producerId, long endOffset) {
    double totalCount = (double) Math.max(1, endOffset - releasedOffset);
    return Math.min(1, countedEventCount / totalCount)
        * getShare(producerId).retainedBytes
        / Math.max(1, countedBytes);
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
    countedBytes *= retainedFraction;
    countedEventCount *= retainedFraction;
    sharesByProducer.values().forEach(share -> share.retainedBytes *= retainedFraction);
    sharesByProducer
        .values()
        .removeIf(
            share ->
                share.uncommittedBytes == 0
                    && share.retainedBytes <= MIN_TRACKED_FRACTION * countedBytes);
  }

  private Share getShare(String producerId) {
    return sharesByProducer.computeIfAbsent(producerId, _ -> new Share());
  }
}
