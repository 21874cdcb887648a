package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeRole;
import io.ecstream.server.holder.HolderNode;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreOutcome;
import io.ecstream.server.wire.StoreRecord;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Syncs each new record on this source and on one other node: the next source, or a sink while no
 * other source keeps up. Records finish in the order in which they started.
 */
final class RecordReplicator {
  /** How long a copy may lag behind this node's own sync before it is also sent elsewhere. */
  private static final long HEDGE_NANOS = 40_000_000;

  private static final long PENALTY_NANOS = 500_000_000;
  private static final long STALL_NANOS = 250_000_000;
  private static final long ABANDON_NANOS = 2_000_000_000;

  private static final class PendingRecord {
    final StoreRecord record;
    final long startNanos;
    final Consumer<RecordReference> completion;
    boolean isSyncedLocally;
    boolean hasFailedLocally;
    @Nullable String targetId;
    long waitStartNanos;
    @Nullable String remoteHolderId;

    PendingRecord(StoreRecord record, long startNanos, Consumer<RecordReference> completion) {
      this.record = record;
      this.startNanos = startNanos;
      this.completion = completion;
    }
  }

  private final Environment environment;
  private final HolderNode node;
  private final List<String> candidateIds = new ArrayList<>();
  private final LinkedHashMap<RecordId, PendingRecord> pendingRecords = new LinkedHashMap<>();
  private final Interval hedgeInterval = new Interval(2);
  private final Counter hedgeCounter;
  private long nextIndex;

  RecordReplicator(Environment environment, ClusterConfig config, HolderNode node) {
    this.environment = environment;
    this.node = node;
    List<String> sourceIds = config.getNodeIds(NodeRole.SOURCE);
    int ownIndex = sourceIds.indexOf(environment.getNodeId());
    candidateIds.addAll(sourceIds.subList(ownIndex + 1, sourceIds.size()));
    candidateIds.addAll(sourceIds.subList(0, ownIndex));
    // The last sink is normally the standby, which has the most capacity to spare.
    candidateIds.addAll(config.getNodeIds(NodeRole.SINK).reversed());
    hedgeCounter = environment.getMeterRegistry().counter("ecstream.source.copy.hedges");
  }

  /**
   * Starts a record. {@code completion} receives it with its two holders, or with none if it could
   * not be synced twice.
   */
  void replicateRecord(ByteString payload, Consumer<RecordReference> completion) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload.asReadOnlyByteBuffer());
    StoreRecord record =
        StoreRecord.newBuilder()
            .setId(
                RecordId.newBuilder()
                    .setSourceId(environment.getNodeId())
                    .setIncarnation(node.getReplica().getIncarnation())
                    .setIndex(nextIndex++))
            .setChecksum((int) checksum.getValue())
            .setPayload(payload)
            .build();
    PendingRecord pending = new PendingRecord(record, environment.getNanoTime(), completion);
    pendingRecords.put(record.getId(), pending);
    sendCopy(pending, pending.startNanos);
    node.getHolder()
        .storeRecord(
            record,
            isSynced -> {
              pending.isSyncedLocally = isSynced;
              pending.hasFailedLocally = !isSynced;
              pending.waitStartNanos = environment.getNanoTime();
            });
  }

  void handleStoreOutcome(String senderId, StoreOutcome outcome) {
    PendingRecord pending = pendingRecords.get(outcome.getId());
    if (pending == null || pending.remoteHolderId != null) {
      return;
    }
    if (outcome.getIsSynced()) {
      pending.remoteHolderId = senderId;
    } else {
      node.getPeers().penalizePeer(senderId, environment.getNanoTime() + PENALTY_NANOS);
      if (senderId.equals(pending.targetId) && findAvailableCandidate() != null) {
        pending.targetId = null;
      }
    }
  }

  boolean isIdle() {
    return pendingRecords.isEmpty();
  }

  /** Returns whether the oldest record has been unable to get two copies for too long. */
  boolean isStalled(long nowNanos) {
    return !isIdle() && nowNanos - pendingRecords.firstEntry().getValue().startNanos > STALL_NANOS;
  }

  void poll(long nowNanos) {
    while (!isIdle() && tryFinishRecord(pendingRecords.firstEntry().getValue(), nowNanos)) {
      pendingRecords.pollFirstEntry();
    }
    if (hedgeInterval.tryRestart(nowNanos)) {
      pendingRecords.values().forEach(pending -> hedgeCopy(pending, nowNanos));
    }
  }

  private boolean tryFinishRecord(PendingRecord pending, long nowNanos) {
    boolean isSyncedTwice = pending.isSyncedLocally && pending.remoteHolderId != null;
    if (!isSyncedTwice
        && !pending.hasFailedLocally
        && nowNanos - pending.startNanos < ABANDON_NANOS) {
      return false;
    }
    RecordReference.Builder reference =
        RecordReference.newBuilder()
            .setId(pending.record.getId())
            .setChecksum(pending.record.getChecksum())
            .setPayloadBytes(pending.record.getPayload().size());
    if (isSyncedTwice) {
      reference.addHolderIds(environment.getNodeId()).addHolderIds(pending.remoteHolderId);
    }
    pending.completion.accept(reference.build());
    return true;
  }

  private void hedgeCopy(PendingRecord pending, long nowNanos) {
    if (pending.remoteHolderId != null) {
      return;
    }
    if (pending.targetId != null && environment.getNetwork().isConnected(pending.targetId)) {
      if (!pending.isSyncedLocally || nowNanos - pending.waitStartNanos < HEDGE_NANOS) {
        return;
      }
      node.getPeers().expectReply(pending.targetId, pending.waitStartNanos);
      node.getPeers().penalizePeer(pending.targetId, nowNanos + PENALTY_NANOS);
      hedgeCounter.increment();
    }
    sendCopy(pending, nowNanos);
  }

  /** Sends to the best available node; if there is none, tries the others in turn. */
  private void sendCopy(PendingRecord pending, long nowNanos) {
    String targetId = findAvailableCandidate();
    if (targetId == null) {
      targetId =
          candidateIds.get((candidateIds.indexOf(pending.targetId) + 1) % candidateIds.size());
    }
    pending.targetId = targetId;
    pending.waitStartNanos = nowNanos;
    environment
        .getNetwork()
        .send(targetId, NodeMessage.newBuilder().setStoreRecord(pending.record).build());
  }

  private @Nullable String findAvailableCandidate() {
    long nowNanos = environment.getNanoTime();
    for (String candidateId : candidateIds) {
      if (node.getPeers().isAvailable(candidateId, nowNanos)) {
        return candidateId;
      }
    }
    return null;
  }
}
