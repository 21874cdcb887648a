package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.HOLDER_SCAN_INTERVAL_NANOS;

import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.BatchSpan;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.Command;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes this node as an additional holder of the retained records whose usable holders are in
 * one zone. After the commit, {@link PayloadHolder} fetches them like any other missing record. No
 * holder is removed, so a false timeout costs only an extra copy.
 */
final class HolderReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HolderReplacer.class);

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
    Set<List<String>> holderLists = new LinkedHashSet<>();
    for (BatchSpan span : order.listSpans(0)) {
      if (span.getFirst().getBatch() < scanEndBatch) {
        holderLists.add(span.getFirst().getRecord().getHolderIdsList());
      }
    }
    for (List<String> holderIds : holderLists) {
      if (needsLocalCopy(holderIds, nowNanos)) {
        proposeAddition(holderIds);
      }
    }
    scanEndBatch = order.getNextBatch();
  }

  private boolean needsLocalCopy(List<String> holderIds, long nowNanos) {
    List<String> responsiveIds =
        holderIds.stream().filter(id -> !liveness.hasTimedOut(id, nowNanos)).toList();
    if (holderIds.contains(nodeId) || responsiveIds.isEmpty()) {
      return false;
    }
    // A holder that is not usable is no copy of every record, but can supply those that it has.
    List<String> usableIds =
        responsiveIds.stream().filter(id -> reports.isUsableHolder(id, nowNanos)).toList();
    String remainingId = (usableIds.isEmpty() ? responsiveIds : usableIds).getFirst();
    List<String> eligibleIds =
        CopyPlacement.listEligibleIds(view.getActiveConfig(holderIds), remainingId);
    return eligibleIds.contains(nodeId) && usableIds.stream().noneMatch(eligibleIds::contains);
  }

  private void proposeAddition(List<String> holderIds) {
    LOGGER.info(
        "The usable holders among {} are in one zone; proposing to copy their payload below micro-batch {}",
        holderIds,
        scanEndBatch);
    pendingCommandCount++;
    replica.submitCommand(
        Command.newBuilder()
            .setAddHolder(
                AddHolder.newBuilder()
                    .addAllExpectedHolderIds(holderIds)
                    .setEndBatch(scanEndBatch)),
        outcome -> pendingCommandCount--);
  }
}
