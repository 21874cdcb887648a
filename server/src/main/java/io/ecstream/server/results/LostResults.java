package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.RESULT_LOSS_TIMEOUT_NANOS;

import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retained offsets that neither sink can read and no source supplies, and whose input is
 * released.
 */
final class LostResults {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostResults.class);

  private record Gap(long firstOffset, long endOffset, long firstReportNanos, boolean isConfirmed) {
    String formatError() {
      return "the results at offsets %d to %d are damaged or missing on both sinks, no running source has a copy, and their input is released; start any source that is down, restore either sink's disk, or skip them by committing position %d or by recreating the subscription with --at-end"
          .formatted(firstOffset, endOffset - 1, endOffset);
    }
  }

  private final ResultStore store;
  private final TreeMap<Long, Gap> gapsByFirstOffset = new TreeMap<>();

  LostResults(ResultStore store) {
    this.store = store;
  }

  /**
   * Records that the peer lacks, and cannot recompute, the offsets of a range that may be empty.
   */
  void recordPeerGap(long firstOffset, long peerEndOffset, long nowNanos) {
    Gap previous = gapsByFirstOffset.remove(firstOffset);
    if (peerEndOffset <= firstOffset || !store.isOffsetMissing(firstOffset)) {
      return;
    }
    long firstReportNanos = previous == null ? nowNanos : previous.firstReportNanos();
    long endOffset =
        previous == null ? peerEndOffset : Math.min(peerEndOffset, previous.endOffset());
    Gap gap =
        new Gap(
            firstOffset,
            Math.min(endOffset, store.findGapEnd(firstOffset)),
            firstReportNanos,
            nowNanos - firstReportNanos >= RESULT_LOSS_TIMEOUT_NANOS);
    gapsByFirstOffset.put(firstOffset, gap);
    if (gap.isConfirmed() && !gap.equals(previous)) {
      LOGGER.error("Data loss: {}", gap.formatError());
    }
  }

  /** Ends the gap at {@code firstOffset} where a source's copy of the results may begin. */
  void recordSourceGap(long firstOffset, long sourceEndOffset) {
    Gap gap = gapsByFirstOffset.get(firstOffset);
    if (gap != null && sourceEndOffset > firstOffset && sourceEndOffset < gap.endOffset()) {
      gapsByFirstOffset.put(
          firstOffset,
          new Gap(firstOffset, sourceEndOffset, gap.firstReportNanos(), gap.isConfirmed()));
    }
  }

  /** Removes the gaps whose first offset was restored or is no longer retained. */
  void removeClosedGaps() {
    gapsByFirstOffset.keySet().removeIf(offset -> !store.isOffsetMissing(offset));
  }

  /** Returns the first offset of each gap, whether or not it is confirmed. */
  List<Long> listGapOffsets() {
    return List.copyOf(gapsByFirstOffset.keySet());
  }

  /** Returns the first missing offset from {@code startOffset} on that the peer may have. */
  long findFetchableGap(long startOffset) {
    long offset = store.findGap(startOffset);
    for (Gap gap = gapsByFirstOffset.get(offset);
        gap != null;
        gap = gapsByFirstOffset.get(offset)) {
      offset = store.findGap(gap.endOffset());
    }
    return offset;
  }

  boolean hasConfirmedLoss() {
    return gapsByFirstOffset.values().stream().anyMatch(Gap::isConfirmed);
  }

  /** Returns the error for a subscriber at {@code offset}, if that result is lost. */
  Optional<Status> findError(long offset) {
    return Optional.ofNullable(gapsByFirstOffset.floorEntry(offset))
        .map(Map.Entry::getValue)
        .filter(
            gap -> gap.isConfirmed() && offset < gap.endOffset() && store.isOffsetMissing(offset))
        .map(gap -> Status.DATA_LOSS.withDescription(gap.formatError()));
  }
}
