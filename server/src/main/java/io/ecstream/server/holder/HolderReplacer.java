package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.HOLDER_SCAN_INTERVAL_NANOS;

import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes this node as an additional holder of the retained records whose usable holders are in
 * one zone. After the commit, {@link PayloadHolder} fetches them like any other missing record. No
 * holder is removed, so a false timeout costs only an extra copy.
 */
final class HolderReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HolderReplacer.class);

  /**
   * Every node rebuilds the affected spans on its role thread. All those of a long outage at once
   * would pause the acknowledgements for over a second (journal/outage-capacity.md).
   */
  static final int MAX_SPANS_PER_SCAN = 4096;

  private final String nodeId;
  private final ClusterView view;
  private final MetadataReplica replica;
  private final NodeLiveness liveness;
  private final CopyReports reports;
  private final Interval scanInterval = Interval.ofNanos(HOLDER_SCAN_INTERVAL_NANOS);

  /** The end of the order at the previous scan. Later records are normally released uncopied. */
  private long scanEndBatch;

  private int pendingCommandCount;

  HolderReplacer(
      String nodeId,
      ClusterView view,
      MetadataReplica replica,
      NodeLiveness liveness,
      CopyReports reports) {
    this.reports = reports;
    this.nodeId = nodeId;
    this.view = view;
    this.replica = replica;
    this.liveness = liveness;
  }

  /** Call only while this node can write payload. */
  void poll(long nowNanos) {
    if (pendingCommandCount > 0 || !replica.isConnected() || !scanInterval.tryRestart(nowNanos)) {
      return;
    }
    BatchOrder order = replica.getState().getOrder();
    listAdditions(order, scanEndBatch, holderIds -> needsLocalCopy(holderIds, nowNanos))
        .forEach(this::proposeAddition);
    scanEndBatch = order.getNextBatch();
  }

  /**
   * Returns a command for each list of holders that {@code needsCopy} accepts. Together they cover
   * the oldest whole runs below {@code maxEndBatch}, up to {@link #MAX_SPANS_PER_SCAN}.
   */
  static List<AddHolder> listAdditions(
      BatchOrder order, long maxEndBatch, Predicate<List<String>> needsCopy) {
    Map<List<String>, Boolean> needsByHolders = new LinkedHashMap<>();
    long endBatch = 0;
    int spanCount = 0;
    RecordId previousId = null;
    for (BatchSpan span : order.listSpans(0)) {
      RecordReference record = span.getFirst().getRecord();
      if (span.getFirst().getBatch() >= maxEndBatch
          || (spanCount >= MAX_SPANS_PER_SCAN && !record.getId().equals(previousId))) {
        break;
      }
      spanCount +=
          needsByHolders.computeIfAbsent(record.getHolderIdsList(), needsCopy::test) ? 1 : 0;
      endBatch = span.getEndBatch();
      previousId = record.getId();
    }
    AddHolder addition = AddHolder.newBuilder().setEndBatch(endBatch).build();
    return needsByHolders.keySet().stream()
        .filter(needsByHolders::get)
        .map(holderIds -> addition.toBuilder().addAllExpectedHolderIds(holderIds).build())
        .toList();
  }

  private boolean needsLocalCopy(List<String> holderIds, long nowNanos) {
    List<String> responsiveIds =
        holderIds.stream().filter(id -> !liveness.hasTimedOut(id, nowNanos)).toList();
    if (holderIds.contains(nodeId) || responsiveIds.isEmpty()) {
      return false;
    }
    // A holder that is not usable is no copy of every record, but can supply those that it has.
    List<String> usableIds =
        holderIds.stream().filter(id -> reports.countsAsCopy(id, nowNanos)).toList();
    String remainingId = (usableIds.isEmpty() ? responsiveIds : usableIds).getFirst();
    List<String> eligibleIds =
        CopyPlacement.listEligibleIds(view.getActiveConfig(holderIds), remainingId);
    return eligibleIds.contains(nodeId) && usableIds.stream().noneMatch(eligibleIds::contains);
  }

  private void proposeAddition(AddHolder addition) {
    LOGGER.info(
        "The usable holders among {} are in one zone; proposing to copy their payload below micro-batch {}",
        addition.getExpectedHolderIdsList(),
        addition.getEndBatch());
    pendingCommandCount++;
    replica.submitCommand(
        Command.newBuilder().setAddHolder(addition), outcome -> pendingCommandCount--);
  }
}
