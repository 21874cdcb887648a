package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.RESULT_SYNC_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.holder.CopyPlacement;
import io.ecstream.server.holder.CopyReports;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.SinkPairState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this source must copy the results of a sink pair. It samples the highest synced
 * offset of a sink. A copy is required if, after a timeout, that offset is neither consumed nor
 * synced in two zones, on responsive nodes among the sinks and the preceding sources. This covers a
 * sink that is down, cut off, slow, full, still repairing or in the zone of the other. A false
 * decision costs only an extra copy.
 */
final class ResultCopyPolicy {

  /** A preceding source needs up to two of its timeouts to start copying, and one to report. */
  private static final long TIMEOUT_PER_PRECEDING_SOURCE_NANOS = 3 * RESULT_SYNC_TIMEOUT_NANOS;

  private final String sourceId;
  private final NodeLiveness liveness;
  private final CopyReports reports;
  private long sampledOffset;
  private long sampleNanos;
  private boolean isCopyRequired;

  ResultCopyPolicy(String sourceId, NodeLiveness liveness, CopyReports reports, long nowNanos) {
    this.sourceId = sourceId;
    this.liveness = liveness;
    this.reports = reports;
    sampleNanos = nowNanos;
  }

  /**
   * Returns the sink whose results this source must copy, or null if there is none. {@code
   * copiedOffset} is the first retained offset that this source has not synced.
   */
  @Nullable String selectSink(
      MetadataState state,
      SinkPairState pair,
      ClusterConfig config,
      long copiedOffset,
      long nowNanos) {
    List<String> sinkIds = pair.getSinkIdsList();
    ToLongFunction<String> getSyncedOffset = id -> state.getSyncedOffset(id, pair.getNumber());
    // A node that does not follow the controllers may have lost the disk that its offset describes.
    Predicate<String> isUsable = id -> reports.isUsableHolder(id, nowNanos);
    String sinkId =
        sinkIds.stream()
            .filter(id -> !liveness.hasTimedOut(id, nowNanos))
            .filter(id -> config.getNodeIds(NodeRole.SINK).contains(id))
            .max(
                Comparator.comparing(
                        (String id) ->
                            isUsable.test(id) && getSyncedOffset.applyAsLong(id) > copiedOffset)
                    .thenComparingLong(getSyncedOffset)
                    .thenComparing(isUsable::test))
            .orElse(null);
    if (sinkId == null || !pair.hasFirstOffset()) {
      return null;
    }
    // Each pair starts with another source.
    List<String> eligibleIds = new ArrayList<>(config.getNodeIds(NodeRole.SOURCE));
    Collections.rotate(eligibleIds, -pair.getNumber());
    eligibleIds.retainAll(CopyPlacement.listEligibleIds(config, sinkId));
    if (!eligibleIds.contains(sourceId)) {
      return null;
    }
    List<String> precedingIds = eligibleIds.subList(0, eligibleIds.indexOf(sourceId));
    long timeoutNanos =
        RESULT_SYNC_TIMEOUT_NANOS + precedingIds.size() * TIMEOUT_PER_PRECEDING_SOURCE_NANOS;
    if (nowNanos - sampleNanos >= timeoutNanos) {
      List<String> copyIds =
          Stream.concat(sinkIds.stream(), precedingIds.stream())
              .filter(id -> reports.countsAsCopy(id, nowNanos))
              .filter(id -> getSyncedOffset.applyAsLong(id) >= sampledOffset)
              .filter(
                  id -> config.getNodeIds(NodeRole.SINK).contains(id) || precedingIds.contains(id))
              .toList();
      isCopyRequired =
          sampledOffset
                  > Math.max(pair.getFirstOffset(), state.getSubscriptions().getRetainedOffset())
              && !CopyPlacement.containsPartners(config, copyIds);
      sampledOffset = SinkPairTable.limitOffset(pair, getSyncedOffset.applyAsLong(sinkId));
      sampleNanos = nowNanos;
    }
    return isCopyRequired ? sinkId : null;
  }
}
