package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.MAX_COPY_TARGET_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_TIMEOUT_NANOS;
import static io.ecstream.server.source.CopyCandidates.LOCAL_INDEX;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.protocol.HedgePolicy;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreOutcome;
import io.ecstream.server.wire.StoreRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Syncs each new record on two nodes that may hold it together. This source's own disk is one
 * candidate among the others. The {@link HedgePolicy} chooses two, and adds another when one is
 * late; the first two syncs make the holders. Records finish in the order in which they started.
 */
final class RecordReplicator {
  /**
   * A source that was slow gets copies again within about half a second. Until then a sink holds
   * them, and could not fail along with this source.
   */
  private static final double IDLE_TIME_CONSTANT_NANOS = 100e6;

  /** Two copies, and one more each for a failed source and a failed sink. */
  private static final int MAX_FAST_SEND_COUNT = 4;

  private final Environment environment;
  private final NodeServices services;
  private final LatencyMeter meter;
  private final CopyCandidates candidates;
  private final HedgePolicy policy;
  private final LinkedHashMap<RecordId, PendingRecord> pendingRecords = new LinkedHashMap<>();

  /** Has an entry while the latest copy for that node is not synced, even if it was hedged. */
  private final Map<Integer, Long> lastSendNanosByNode = new HashMap<>();

  private final Counter hedgeCounter;
  private List<Timer> syncTimers = List.of();
  private long nextIndex;
  private long lastFinishNanos;

  RecordReplicator(
      Environment environment,
      ClusterConfig config,
      NodeServices services,
      LatencyMeter meter,
      Predicate<String> isSlowSource) {
    this.meter = meter;
    this.environment = environment;
    this.services = services;
    lastFinishNanos = environment.getNanoTime();
    candidates = new CopyCandidates(environment.getNodeId(), services.getLiveness(), isSlowSource);
    policy = new HedgePolicy(0, IDLE_TIME_CONSTANT_NANOS, lastFinishNanos);
    hedgeCounter =
        Counter.builder("ecstream.source.copy.hedges")
            .description("Records sent again because their second copy was late")
            .register(environment.getMeterRegistry());
    replaceConfig(config);
  }

  /** Sends later copies only to the sources and sinks of {@code config}. */
  void replaceConfig(ClusterConfig config) {
    candidates.replaceConfig(config);
    policy.addPeersUpTo(candidates.getIds().size(), environment.getNanoTime());
    syncTimers =
        candidates.getIds().stream()
            .map(id -> StageTimers.registerSyncTimer(environment.getMeterRegistry(), id))
            .toList();
  }

  /**
   * Starts a record. In a later poll, {@code completion} receives it with its two holders, or with
   * none if it could not be synced twice.
   */
  PendingRecord replicateRecord(ByteString payload, Consumer<RecordReference.Builder> completion) {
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
    PendingRecord pending =
        new PendingRecord(record, candidates, environment.getNanoTime(), completion);
    pendingRecords.put(record.getId(), pending);
    sendMissingCopies(pending, pending.startNanos);
    return pending;
  }

  void handleStoreOutcome(String senderId, StoreOutcome outcome) {
    int node = candidates.getIds().indexOf(senderId);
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

  /** Returns whether a record has waited for its copies for longer than a hedge's margin. */
  boolean hasLateRecord(long nowNanos) {
    return getOldestWaitNanos(nowNanos) > HedgePolicy.MARGIN_NANOS;
  }

  /** Returns how long the oldest record has waited for its copies, or 0 without such a record. */
  long getOldestWaitNanos(long nowNanos) {
    return pendingRecords.isEmpty()
        ? 0
        : nowNanos - pendingRecords.firstEntry().getValue().startNanos;
  }

  /** Returns whether two nodes that may hold a record together are reachable. */
  boolean hasReachableHolders(long nowNanos) {
    return candidates.hasReachablePartners(nowNanos);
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
      if (!pending.hasHolders()) {
        hedgeLateCopies(pending, nowNanos);
        sendMissingCopies(pending, nowNanos);
      }
    }
  }

  private void recordOutcome(int node, RecordId id, boolean isSynced, long sendNanos) {
    long nowNanos = environment.getNanoTime();
    if (!isSynced) {
      policy.recordFailure(node, nowNanos);
      lastSendNanosByNode.remove(node, sendNanos);
    } else if (id.getIncarnation() == services.getReplica().getIncarnation()) {
      policy.recordProgress(node, nowNanos - sendNanos, nowNanos);
      lastSendNanosByNode.remove(node, sendNanos);
      if (lastSendNanosByNode.containsKey(node)) {
        // Otherwise a slow link would count as idle, and get more copies while it has a queue.
        policy.recordSend(node, nowNanos);
      }
      syncTimers.get(node).record(nowNanos - sendNanos, TimeUnit.NANOSECONDS);
      if (node == LOCAL_INDEX) {
        meter.recordLocalSync(nowNanos - sendNanos, nowNanos);
      } else {
        meter.recordCopy(node, nowNanos - sendNanos, nowNanos);
      }
    }
    PendingRecord pending = pendingRecords.get(id);
    if (pending == null || pending.hasHolders()) {
      return;
    }
    if (!isSynced) {
      pending.stopAwaiting(node);
      return;
    }
    pending.recordSync(node);
    if (pending.hasHolders()) {
      policy.recordCompletedItems(1);
    }
  }

  private boolean tryFinishRecord(PendingRecord pending, long nowNanos) {
    if (pending.hasHolders()) {
      lastFinishNanos = nowNanos;
    } else if (getWaitNanos(pending, nowNanos) < REPLICATION_TIMEOUT_NANOS) {
      return false;
    }
    pending.finishRecord(services.getCopyReports()::isBetterDispatcher);
    return true;
  }

  private long getWaitNanos(PendingRecord pending, long nowNanos) {
    return Math.min(nowNanos - pending.startNanos, nowNanos - lastFinishNanos);
  }

  private void hedgeLateCopies(PendingRecord pending, long nowNanos) {
    for (int node : pending.listAwaitedNodes()) {
      long ageNanos = pending.getAgeNanos(node, nowNanos);
      if (!environment.getNetwork().isConnected(candidates.getIds().get(node))) {
        pending.stopAwaiting(node);
      } else if (ageNanos > HedgePolicy.MARGIN_NANOS) {
        pending.stopAwaiting(node);
        List<Integer> targets = listTargets(pending, nowNanos);
        if (!targets.isEmpty()
            && (hasTargetTimedOut(pending, node, nowNanos)
                || policy.tryHedge(
                    node, policy.selectPeer(targets, nowNanos), ageNanos, 1, nowNanos))) {
          hedgeCounter.increment();
          // A node whose last outcome was lost seems as slow as a failed one until it is tried.
          sendCopy(
              pending,
              policy.selectPeer(pending.filterLeastSentNodes(targets), nowNanos),
              nowNanos);
        } else {
          pending.startAwaiting(node);
        }
      }
    }
  }

  /** Bounds the timeouts that the policy derives from the latencies of earlier records. */
  private boolean hasTargetTimedOut(PendingRecord pending, int node, long nowNanos) {
    return node != LOCAL_INDEX
        && pending.getSendCount() < MAX_FAST_SEND_COUNT
        && pending.getAgeNanos(node, nowNanos) >= MAX_COPY_TARGET_TIMEOUT_NANOS
        && services
            .getLiveness()
            .isInactive(candidates.getIds().get(node), MAX_COPY_TARGET_TIMEOUT_NANOS, nowNanos);
  }

  private void sendMissingCopies(PendingRecord pending, long nowNanos) {
    for (int count = pending.countMissingCopies(); count > 0; count--) {
      selectNode(pending, nowNanos).ifPresent(node -> sendCopy(pending, node, nowNanos));
    }
  }

  private List<Integer> listTargets(PendingRecord pending, long nowNanos) {
    return candidates.listReachableNodes(node -> pending.canSendTo(node, nowNanos), nowNanos);
  }

  private OptionalInt selectNode(PendingRecord pending, long nowNanos) {
    List<Integer> nodes = listTargets(pending, nowNanos);
    return nodes.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(policy.selectPeer(nodes, nowNanos));
  }

  private void sendCopy(PendingRecord pending, int node, long nowNanos) {
    StoreRecord record = pending.record.toBuilder().setSendNanos(nowNanos).build();
    if (node != LOCAL_INDEX
        && !environment
            .getNetwork()
            .send(
                candidates.getIds().get(node),
                NodeMessage.newBuilder().setStoreRecord(record).build())) {
      policy.recordFailure(node, nowNanos);
      return;
    }
    policy.recordSend(node, nowNanos);
    pending.recordSend(node, nowNanos);
    lastSendNanosByNode.put(node, nowNanos);
    if (node == LOCAL_INDEX) {
      services
          .getHolder()
          .storeRecord(record, isSynced -> recordOutcome(node, record.getId(), isSynced, nowNanos));
    }
  }
}
