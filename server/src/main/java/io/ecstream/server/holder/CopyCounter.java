package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.LIVENESS_TIMEOUT_NANOS;

import com.google.common.collect.Maps;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.SinkPairState;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Counts the cluster's retained events that lack synced copies on running nodes of two zones: of
 * the payload from the checkpoint on, and of the result below it. A copy counts only if its node
 * reports it, so the count is an upper bound.
 */
final class CopyCounter {
  /** Results are compared with the checkpoint of this many updates ago, which the reports cover. */
  private static final int CHECKPOINT_LAG_UPDATES = 4;

  private final Environment environment;
  private final MetadataReplica replica;
  private final ClusterView view;
  private final CopyReports reports;
  private final Queue<Long> checkpointOffsets = new ArrayDeque<>();

  /** The records before this micro-batch have holders in two zones, as of {@link #memberEpoch}. */
  private long separatedEndBatch;

  private long memberEpoch;
  private volatile long eventCount = 1;
  private volatile long updateNanos;

  CopyCounter(
      Environment environment, MetadataReplica replica, ClusterView view, CopyReports reports) {
    this.environment = environment;
    this.replica = replica;
    this.view = view;
    this.reports = reports;
    Gauge.builder("ecstream.under.replicated.events", this::getEventCount)
        .description(
            "Retained events of the cluster that lack synced copies in two zones; at least 1 while unknown")
        .register(environment.getMeterRegistry());
  }

  /** Returns at least 1 unless the count is recent. Thread-safe. */
  long getEventCount() {
    boolean isRecent = environment.getNanoTime() - updateNanos < LIVENESS_TIMEOUT_NANOS;
    return isRecent ? eventCount : Math.max(1, eventCount);
  }

  /**
   * Call in each poll without controllers, after which the earlier checkpoints may be far behind.
   */
  void clearCheckpoints() {
    checkpointOffsets.clear();
  }

  /** Call only while the replica is connected. */
  void updateCount(long nowNanos) {
    MetadataState state = replica.getState();
    checkpointOffsets.add(state.getOrder().getCheckpoint().getNextOffset());
    if (checkpointOffsets.size() > CHECKPOINT_LAG_UPDATES + 1) {
      checkpointOffsets.remove();
    }
    if (memberEpoch != state.getMembers().getMembership().getEpoch()) {
      memberEpoch = state.getMembers().getMembership().getEpoch();
      separatedEndBatch = 0;
    }
    Map<String, CopyReport> current = reports.findCurrentReports(nowNanos);
    eventCount = countResultEvents(current) + countPayloadEvents(state.getOrder(), current);
    // A requested table is about to get its copies, and nothing depends on it yet.
    if (state.getTables().listTables().stream()
        .filter(table -> table.getRequesterIdsCount() == 0)
        .anyMatch(
            table ->
                !state.getTables().isSafe(table, current::containsKey)
                    && !state.getTables().isLost(table))) {
      eventCount = Math.max(1, eventCount);
    }
    updateNanos = nowNanos;
  }

  boolean areResultsSafeWithoutLeavingSources() {
    MetadataState state = replica.getState();
    Map<String, CopyReport> remaining =
        Maps.filterKeys(
            reports.findCurrentReports(environment.getNanoTime()),
            id ->
                state.getSinkPairs().findPairOf(id) != null
                    || !state.getMembers().hasState(id, Member.State.STATE_LEAVING));
    return !checkpointOffsets.isEmpty() && countResultEvents(remaining) == 0;
  }

  private long countResultEvents(Map<String, CopyReport> current) {
    MetadataState state = replica.getState();
    long count = 0;
    for (SinkPairState pair : state.getSinkPairs().listPairs()) {
      long startOffset =
          Math.max(pair.getFirstOffset(), state.getSubscriptions().getRetainedOffset());
      long endOffset = SinkPairTable.limitOffset(pair, checkpointOffsets.element());
      if (pair.hasFirstOffset() && startOffset < endOffset) {
        count = Math.max(count, endOffset - Math.max(startOffset, findSafeOffset(pair, current)));
      }
    }
    return count;
  }

  /** Returns the offset below which two nodes have synced the retained results of {@code pair}. */
  private long findSafeOffset(SinkPairState pair, Map<String, CopyReport> current) {
    Map<String, Long> offsetsByNode =
        Maps.transformValues(
            current, report -> report.getSyncedOffsetsOrDefault(pair.getNumber(), 0));
    List<String> nodeIds = new ArrayList<>();
    for (Map.Entry<String, Long> node :
        offsetsByNode.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .toList()) {
      nodeIds.add(node.getKey());
      if (containsPartners(nodeIds)) {
        return node.getValue();
      }
    }
    return 0;
  }

  private long countPayloadEvents(BatchOrder order, Map<String, CopyReport> current) {
    Set<String> completeIds =
        Set.copyOf(
            Maps.filterValues(
                    current,
                    report ->
                        report.getMissingRecordCount() == 0
                            && report.getHolderAdditionCount() >= order.getHolderAdditionCount())
                .keySet());
    boolean areAllComplete =
        completeIds.size()
            > CopyPlacement.listPeers(view.getConfig(), environment.getNodeId()).size();
    Map<List<String>, Boolean> safetyByHolders = new HashMap<>();
    long count = 0;
    for (BatchSpan span : order.listSpans(areAllComplete ? separatedEndBatch : 0)) {
      boolean isSafe =
          safetyByHolders.computeIfAbsent(
              span.getFirst().getRecord().getHolderIdsList(),
              ids -> containsPartners(ids.stream().filter(completeIds::contains).toList()));
      count += isSafe ? 0 : span.getEventCount();
    }
    if (count == 0) {
      separatedEndBatch = order.getNextBatch();
    }
    return count;
  }

  private boolean containsPartners(List<String> nodeIds) {
    return CopyPlacement.containsPartners(view.getActiveConfig(nodeIds), nodeIds);
  }
}
