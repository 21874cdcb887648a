package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.HedgePolicy;
import io.ecstream.server.holder.CopyPlacement;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreOutcome;
import io.ecstream.server.wire.StoreRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Syncs each new record on two nodes that may hold it together. This source's own disk is one
 * candidate among the others. The {@link HedgePolicy} chooses two, and adds another when one is
 * late; the first two syncs make the holders. Records finish in the order in which they started.
 */
final class RecordReplicator {
  private static final int LOCAL_INDEX = 0;

  /**
   * A sink gets a copy in preference to a source once that has this much more unconfirmed, so that
   * a burst spreads over all links (journal/runs.md).
   */
  private static final long SINK_BIAS_BYTES = 1 << 20;

  /**
   * A source that was slow gets copies again within about half a second. Until then a sink holds
   * them, and could not fail along with this source.
   */
  private static final double IDLE_TIME_CONSTANT_NANOS = 100e6;

  private final Environment environment;
  private final NodeServices services;
  private final List<String> candidateIds;

  /** For each candidate, the ids of the nodes that may hold a record together with it. */
  private final List<List<String>> partnerIds;

  private final int sourceCount;
  private final HedgePolicy policy;
  private final LinkedHashMap<RecordId, PendingRecord> pendingRecords = new LinkedHashMap<>();
  private final Counter hedgeCounter;
  private final List<Timer> syncTimers;
  private long nextIndex;
  private long lastFinishNanos;

  RecordReplicator(Environment environment, ClusterConfig config, NodeServices services) {
    this.environment = environment;
    this.services = services;
    lastFinishNanos = environment.getNanoTime();
    candidateIds = CopyPlacement.listCandidateIds(config, environment.getNodeId());
    partnerIds =
        candidateIds.stream().map(id -> CopyPlacement.listEligibleIds(config, id)).toList();
    sourceCount = config.getNodeIds(NodeRole.SOURCE).size();
    policy = new HedgePolicy(candidateIds.size(), IDLE_TIME_CONSTANT_NANOS, lastFinishNanos);
    hedgeCounter = environment.getMeterRegistry().counter("ecstream.source.copy.hedges");
    syncTimers =
        candidateIds.stream()
            .map(id -> StageTimers.registerSyncTimer(environment.getMeterRegistry(), id))
            .toList();
  }

  /**
   * Starts a record. {@code completion} receives it with its two holders, or with none if it could
   * not be synced twice.
   */
  void replicateRecord(ByteString payload, Consumer<RecordReference.Builder> completion) {
    StoreRecord record =
        StoreRecord.newBuilder()
            .setId(
                RecordId.newBuilder()
                    .setSourceId(environment.getNodeId())
                    .setIncarnation(services.getReplica().getIncarnation())
                    .setIndex(nextIndex++))
            .setChecksum(Checksums.computeCrc32c(payload))
            .setPayload(payload)
            .build();
    PendingRecord pending = new PendingRecord(record, environment.getNanoTime(), completion);
    pendingRecords.put(record.getId(), pending);
    sendMissingCopies(pending, pending.startNanos);
  }

  void handleStoreOutcome(String senderId, StoreOutcome outcome) {
    int node = candidateIds.indexOf(senderId);
    if (node >= 0) {
      recordOutcome(node, outcome.getId(), outcome.getIsSynced(), outcome.getSendNanos());
    }
  }

  /** Returns whether records have waited for too long without any getting two copies. */
  boolean isStalled(long nowNanos) {
    return !pendingRecords.isEmpty()
        && getWaitNanos(pendingRecords.firstEntry().getValue(), nowNanos)
            > REPLICATION_STALL_TIMEOUT_NANOS;
  }

  /** Returns whether two nodes that may hold a record together are reachable. */
  boolean hasReachableHolders(long nowNanos) {
    List<Integer> nodes =
        IntStream.range(0, candidateIds.size())
            .filter(node -> isReachable(node, nowNanos))
            .boxed()
            .toList();
    return nodes.stream()
        .anyMatch(node -> nodes.stream().anyMatch(other -> arePartners(node, other)));
  }

  int getPendingCount() {
    return pendingRecords.size();
  }

  void poll(long nowNanos) {
    while (!pendingRecords.isEmpty()
        && tryFinishRecord(pendingRecords.firstEntry().getValue(), nowNanos)) {
      pendingRecords.pollFirstEntry();
    }
    for (PendingRecord pending : pendingRecords.values()) {
      if (pending.holderIds.isEmpty()) {
        hedgeLateCopies(pending, nowNanos);
        sendMissingCopies(pending, nowNanos);
      }
    }
  }

  private void recordOutcome(int node, RecordId id, boolean isSynced, long sendNanos) {
    long nowNanos = environment.getNanoTime();
    if (!isSynced) {
      policy.recordFailure(node, nowNanos);
    } else if (id.getIncarnation() == services.getReplica().getIncarnation()) {
      policy.recordProgress(node, nowNanos - sendNanos, nowNanos);
      syncTimers.get(node).record(nowNanos - sendNanos, TimeUnit.NANOSECONDS);
    }
    PendingRecord pending = pendingRecords.get(id);
    if (pending == null || !pending.holderIds.isEmpty()) {
      return;
    }
    pending.awaitedNodes.remove(node);
    if (!isSynced) {
      return;
    }
    for (int other : pending.syncedNodes) {
      if (arePartners(node, other)) {
        pending.holderIds = IntStream.of(node, other).sorted().mapToObj(candidateIds::get).toList();
        policy.recordCompletedItems(1);
        return;
      }
    }
    pending.syncedNodes.add(node);
  }

  private boolean tryFinishRecord(PendingRecord pending, long nowNanos) {
    if (!pending.holderIds.isEmpty()) {
      lastFinishNanos = nowNanos;
    } else if (getWaitNanos(pending, nowNanos) < REPLICATION_TIMEOUT_NANOS) {
      return false;
    }
    pending.completion.accept(
        RecordReference.newBuilder()
            .setId(pending.record.getId())
            .setChecksum(pending.record.getChecksum())
            .setPayloadBytes(pending.record.getPayload().size())
            .addAllHolderIds(pending.holderIds));
    return true;
  }

  private long getWaitNanos(PendingRecord pending, long nowNanos) {
    return Math.min(nowNanos - pending.startNanos, nowNanos - lastFinishNanos);
  }

  private void hedgeLateCopies(PendingRecord pending, long nowNanos) {
    for (int node : List.copyOf(pending.awaitedNodes)) {
      long ageNanos = nowNanos - pending.sendNanosByNode.getOrDefault(node, nowNanos);
      if (!environment.getNetwork().isConnected(candidateIds.get(node))) {
        pending.awaitedNodes.remove(node);
      } else if (ageNanos > HedgePolicy.MARGIN_NANOS) {
        pending.awaitedNodes.remove(node);
        OptionalInt alternative = selectNode(pending, nowNanos);
        if (alternative.isPresent()
            && policy.tryHedge(node, alternative.getAsInt(), ageNanos, 1, nowNanos)) {
          hedgeCounter.increment();
          sendCopy(pending, alternative.getAsInt(), nowNanos);
        } else {
          pending.awaitedNodes.add(node);
        }
      }
    }
  }

  private void sendMissingCopies(PendingRecord pending, long nowNanos) {
    for (int count = pending.awaitedNodes.size() + Math.min(1, pending.syncedNodes.size());
        count < 2;
        count++) {
      selectNode(pending, nowNanos).ifPresent(node -> sendCopy(pending, node, nowNanos));
    }
  }

  /** Selects a node that could complete the record together with a synced or awaited one. */
  private OptionalInt selectNode(PendingRecord pending, long nowNanos) {
    Set<Integer> others =
        pending.syncedNodes.isEmpty() ? pending.awaitedNodes : pending.syncedNodes;
    List<Integer> candidates =
        IntStream.range(0, candidateIds.size())
            .filter(node -> canReceive(pending, node, nowNanos))
            .filter(
                node ->
                    others.isEmpty() || others.stream().anyMatch(other -> arePartners(node, other)))
            .boxed()
            .sorted(Comparator.comparingLong(this::computeCostBytes))
            .toList();
    return candidates.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(policy.selectPeer(candidates, nowNanos));
  }

  /** Orders the candidates: the local disk, and then the nodes with the shortest queues. */
  private long computeCostBytes(int node) {
    if (node == LOCAL_INDEX) {
      return -1;
    }
    return (node < sourceCount ? 0 : SINK_BIAS_BYTES)
        + pendingRecords.values().stream()
            .filter(pending -> pending.holderIds.isEmpty() && pending.awaitedNodes.contains(node))
            .mapToLong(pending -> pending.record.getPayload().size())
            .sum();
  }

  /** A node gets a record again only when the earlier send may have been lost. */
  private boolean canReceive(PendingRecord pending, int node, long nowNanos) {
    Long sendNanos = pending.sendNanosByNode.get(node);
    return !pending.syncedNodes.contains(node)
        && (sendNanos == null || nowNanos - sendNanos > HedgePolicy.MAX_FAILURE_TIMEOUT_NANOS)
        && isReachable(node, nowNanos);
  }

  private boolean isReachable(int node, long nowNanos) {
    return node == LOCAL_INDEX
        || services.getLiveness().getState(candidateIds.get(node), nowNanos)
            == NodeLiveness.State.UP;
  }

  private boolean arePartners(int node, int other) {
    return partnerIds.get(node).contains(candidateIds.get(other));
  }

  private void sendCopy(PendingRecord pending, int node, long nowNanos) {
    StoreRecord record = pending.record.toBuilder().setSendNanos(nowNanos).build();
    if (node != LOCAL_INDEX
        && !environment
            .getNetwork()
            .send(
                candidateIds.get(node), NodeMessage.newBuilder().setStoreRecord(record).build())) {
      policy.recordFailure(node, nowNanos);
      return;
    }
    policy.recordSend(node, nowNanos);
    pending.sendNanosByNode.put(node, nowNanos);
    pending.awaitedNodes.add(node);
    if (node == LOCAL_INDEX) {
      services
          .getHolder()
          .storeRecord(record, isSynced -> recordOutcome(node, record.getId(), isSynced, nowNanos));
    }
  }
}
