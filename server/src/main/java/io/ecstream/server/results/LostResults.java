package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.RESULT_LOSS_TIMEOUT_NANOS;

import io.grpc.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retained offsets that neither sink can read and no source supplies, and whose input is
 * released. A subscriber fails at such an offset only once every source has reported that it lacks
 * the result, because one that is paused, cut off or down may have the only copy.
 */
final class LostResults {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostResults.class);

  private static final class Gap {
    final long firstOffset;
    final long firstReportNanos;

    /** The sources that have reported that they lack the result at {@code firstOffset}. */
    final Set<String> lackingSourceIds = new HashSet<>();

    long endOffset = Long.MAX_VALUE;
    boolean isConfirmed;
    String loggedMessage = "";

    Gap(long firstOffset, long firstReportNanos) {
      this.firstOffset = firstOffset;
      this.firstReportNanos = firstReportNanos;
    }
  }

  private final ResultStore store;
  private final TreeMap<Long, Gap> gapsByFirstOffset = new TreeMap<>();
  private final Predicate<String> hasNeverStarted;
  private List<String> sourceIds;

  /** {@code hasNeverStarted} accepts the ids of the sources that cannot have stored a copy. */
  LostResults(ResultStore store, List<String> sourceIds, Predicate<String> hasNeverStarted) {
    this.hasNeverStarted = hasNeverStarted;
    this.store = store;
    this.sourceIds = sourceIds;
  }

  void replaceSources(List<String> newSourceIds) {
    sourceIds = newSourceIds;
  }

  /**
   * Records that the peer lacks, and cannot recompute, the offsets of a range that may be empty.
   */
  void recordPeerGap(long firstOffset, long peerEndOffset, long nowNanos) {
    Gap previous = gapsByFirstOffset.remove(firstOffset);
    if (peerEndOffset <= firstOffset || !store.isOffsetMissing(firstOffset)) {
      return;
    }
    Gap gap = previous == null ? new Gap(firstOffset, nowNanos) : previous;
    gap.endOffset = Math.min(gap.endOffset, Math.min(peerEndOffset, store.findGapEnd(firstOffset)));
    gap.isConfirmed = nowNanos - gap.firstReportNanos >= RESULT_LOSS_TIMEOUT_NANOS;
    gapsByFirstOffset.put(firstOffset, gap);
    if (gap.isConfirmed && !describeGap(gap).equals(gap.loggedMessage)) {
      gap.loggedMessage = describeGap(gap);
      LOGGER.error("Output has stopped: {}", gap.loggedMessage);
    }
  }

  /**
   * Records that a source lacks the offsets of a range that may be empty, and ends the gap at
   * {@code firstOffset} where that source's copy of the results may begin.
   */
  void recordSourceGap(String sourceId, long firstOffset, long sourceEndOffset) {
    Gap gap = gapsByFirstOffset.get(firstOffset);
    if (gap == null) {
      return;
    }
    if (sourceEndOffset > firstOffset) {
      gap.lackingSourceIds.add(sourceId);
      gap.endOffset = Math.min(gap.endOffset, sourceEndOffset);
    } else {
      gap.lackingSourceIds.remove(sourceId);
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
      offset = store.findGap(gap.endOffset);
    }
    return offset;
  }

  boolean hasConfirmedLoss() {
    return gapsByFirstOffset.values().stream().anyMatch(gap -> gap.isConfirmed);
  }

  /** Returns the error for a subscriber at {@code offset}, if that result is lost. */
  Optional<Status> findError(long offset) {
    return Optional.ofNullable(gapsByFirstOffset.floorEntry(offset))
        .map(Map.Entry::getValue)
        .filter(gap -> gap.isConfirmed && offset < gap.endOffset && store.isOffsetMissing(offset))
        .filter(gap -> listSilentIds(gap).isEmpty())
        .map(gap -> Status.DATA_LOSS.withDescription(describeGap(gap)));
  }

  private List<String> listSilentIds(Gap gap) {
    return sourceIds.stream()
        .filter(id -> !gap.lackingSourceIds.contains(id) && !hasNeverStarted.test(id))
        .toList();
  }

  private String describeGap(Gap gap) {
    List<String> silentIds = listSilentIds(gap);
    if (silentIds.isEmpty()) {
      return "the results at offsets %d to %d are damaged or missing on both sinks, no source has a copy, and their input is released; restore one of the disks, or skip them by committing position %d or by recreating the subscription with --at-end"
          .formatted(gap.firstOffset, gap.endOffset - 1, gap.endOffset);
    }
    return "the results at offsets %d to %d are damaged or missing on both sinks, and subscribers wait for the sources %s, which may have a copy and have not answered; start or reconnect them, with an empty data_directory if the disk is lost"
        .formatted(gap.firstOffset, gap.endOffset - 1, silentIds);
  }
}
