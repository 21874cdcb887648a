package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.COPY_CHECK_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.source.CopyTargets.Target;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreOutcome;
import io.ecstream.server.wire.StoreRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Syncs each new record on this source and on one other node: see {@link CopyTargets}. Records
 * finish in the order in which they started.
 */
final class RecordReplicator {
  private static final double MAX_HEDGE_BUDGET = 256;
  private static final double HEDGE_BUDGET_PER_RECORD = 0.1;

  /** The part of the budget that overtaken copies leave for the copies of a failed target. */
  private static final double RESERVED_HEDGE_BUDGET = MAX_HEDGE_BUDGET / 2;

  private static final class PendingRecord {
    final StoreRecord record;
    final long startNanos;
    final Consumer<RecordReference> completion;
    boolean isSyncedLocally;
    boolean hasFailedLocally;
    @Nullable Target target;
    boolean isSendRefused;
    int sendCount;
    long sendIndex;
    long sendNanos;
    long waitStartNanos;
    @Nullable String remoteHolderId;

    PendingRecord(StoreRecord record, long startNanos, Consumer<RecordReference> completion) {
      this.record = record;
      this.startNanos = startNanos;
      this.completion = completion;
    }

    void assignTarget(@Nullable Target newTarget) {
      if (target != null) {
        target.unconfirmedBytes -= record.getPayload().size();
      }
      if (newTarget != null) {
        newTarget.unconfirmedBytes += record.getPayload().size();
      }
      target = newTarget;
    }
  }

  private final Environment environment;
  private final NodeServices services;
  private final CopyTargets targets;
  private final LinkedHashMap<RecordId, PendingRecord> pendingRecords = new LinkedHashMap<>();
  private final CopyTimeouts timeouts = new CopyTimeouts();
  private final Interval hedgeInterval = Interval.ofNanos(COPY_CHECK_INTERVAL_NANOS);
  private final Counter hedgeCounter;
  private final Timer syncTimer;
  private double hedgeBudget = MAX_HEDGE_BUDGET;
  private long nextIndex;
  private long nextSendIndex;
  private long lastFinishNanos;

  /** Of all confirmed copies, the target and the send time of the one that was sent last. */
  private @Nullable Target leadingTarget;

  private long leadingSendNanos;

  RecordReplicator(Environment environment, ClusterConfig config, NodeServices services) {
    this.environment = environment;
    this.services = services;
    lastFinishNanos = environment.getNanoTime();
    targets =
        new CopyTargets(environment.getNodeId(), config, services.getPeers(), lastFinishNanos);
    syncTimer = environment.getMeterRegistry().timer("ecstream.source.sync.latency");
    hedgeCounter = environment.getMeterRegistry().counter("ecstream.source.copy.hedges");
  }

  /**
   * Starts a record. {@code completion} receives it with its two holders, or with none if it could
   * not be synced twice.
   */
  void replicateRecord(ByteString payload, Consumer<RecordReference> completion) {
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
    sendCopy(pending, pending.startNanos);
    targets.addLocalUnsyncedBytes(payload.size());
    services
        .getHolder()
        .storeRecord(
            record,
            isSynced -> {
              targets.addLocalUnsyncedBytes(-payload.size());
              pending.isSyncedLocally = isSynced;
              pending.hasFailedLocally = !isSynced;
              pending.waitStartNanos = environment.getNanoTime();
            });
  }

  void handleStoreOutcome(String senderId, StoreOutcome outcome) {
    long nowNanos = environment.getNanoTime();
    if (outcome.getIsSynced()) {
      targets.recordSync(senderId, nowNanos);
    }
    PendingRecord pending = pendingRecords.get(outcome.getId());
    if (pending == null || pending.remoteHolderId != null) {
      return;
    }
    if (outcome.getIsSynced()) {
      boolean isLatestTarget = pending.target != null && pending.target.nodeId.equals(senderId);
      timeouts.recordLatency(
          nowNanos - (isLatestTarget ? pending.waitStartNanos : pending.startNanos));
      if (pending.target != null && isLatestTarget && pending.sendCount == 1) {
        pending.target.confirmedSendIndex =
            Math.max(pending.target.confirmedSendIndex, pending.sendIndex);
        if (leadingTarget == null || pending.sendNanos - leadingSendNanos > 0) {
          leadingTarget = pending.target;
          leadingSendNanos = pending.sendNanos;
        }
      }
      pending.remoteHolderId = senderId;
      pending.assignTarget(null);
    } else {
      targets.penalizeTarget(senderId, nowNanos);
      if (pending.target != null
          && pending.target.nodeId.equals(senderId)
          && targets.findAvailableTarget(nowNanos) != null) {
        sendCopy(pending, nowNanos);
      }
    }
  }

  void recordDriver(String sinkId) {
    targets.recordDriver(sinkId);
  }

  boolean isIdle() {
    return pendingRecords.isEmpty();
  }

  /** Returns whether records have waited for too long without any getting two copies. */
  boolean isStalled(long nowNanos) {
    return !isIdle()
        && nowNanos - lastFinishNanos > REPLICATION_STALL_TIMEOUT_NANOS
        && nowNanos - pendingRecords.firstEntry().getValue().startNanos
            > REPLICATION_STALL_TIMEOUT_NANOS;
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
        && Math.min(nowNanos - pending.startNanos, nowNanos - lastFinishNanos)
            < REPLICATION_TIMEOUT_NANOS) {
      return false;
    }
    RecordReference.Builder reference =
        RecordReference.newBuilder()
            .setId(pending.record.getId())
            .setChecksum(pending.record.getChecksum())
            .setPayloadBytes(pending.record.getPayload().size());
    if (isSyncedTwice) {
      reference.addHolderIds(environment.getNodeId()).addHolderIds(pending.remoteHolderId);
      lastFinishNanos = nowNanos;
      hedgeBudget = Math.min(MAX_HEDGE_BUDGET, hedgeBudget + HEDGE_BUDGET_PER_RECORD);
      syncTimer.record(nowNanos - pending.startNanos, TimeUnit.NANOSECONDS);
    }
    pending.assignTarget(null);
    pending.completion.accept(reference.build());
    return true;
  }

  /**
   * Sends the record again if the send was overtaken, was refused or timed out. A target that
   * confirms other records gets the longer timeout, because a duplicate would add to its load.
   */
  private void hedgeCopy(PendingRecord pending, long nowNanos) {
    if (pending.remoteHolderId != null) {
      return;
    }
    if (leadingTarget != null
        && leadingSendNanos - pending.sendNanos
            >= timeouts.getReorderTimeoutNanos(pending.sendCount)
        && hedgeBudget > RESERVED_HEDGE_BUDGET
        && tryChargeHedge(pending)) {
      if (pending.target != null && pending.target != leadingTarget) {
        pending.target.recordOvertaking(nowNanos);
      }
      sendCopy(pending, leadingTarget, nowNanos);
      return;
    }
    Target target = pending.target;
    if (target != null && environment.getNetwork().isConnected(target.nodeId)) {
      long waitNanos = pending.isSyncedLocally ? nowNanos - pending.waitStartNanos : 0;
      if (pending.isSendRefused
          || Math.min(waitNanos, nowNanos - target.lastSyncNanos)
              >= timeouts.getInactivityTimeoutNanos(pending.sendCount)) {
        targets.penalizeTarget(target.nodeId, nowNanos);
      } else if (waitNanos < timeouts.getLossTimeoutNanos()
          || !isCopyLost(pending, target, nowNanos)) {
        return;
      }
      if (!pending.isSendRefused && !tryChargeHedge(pending)) {
        return;
      }
    }
    sendCopy(pending, nowNanos);
  }

  /**
   * Returns whether {@code target} has confirmed a later send, or else whether {@code pending} has
   * been the oldest record for the loss timeout. Any other copy is probably still queued.
   */
  private boolean isCopyLost(PendingRecord pending, Target target, long nowNanos) {
    return pending.sendIndex < target.confirmedSendIndex
        || (isOldest(pending) && nowNanos - lastFinishNanos >= timeouts.getLossTimeoutNanos());
  }

  private boolean isOldest(PendingRecord pending) {
    return pending == pendingRecords.firstEntry().getValue();
  }

  /** Without budget, only the oldest record is hedged. */
  private boolean tryChargeHedge(PendingRecord pending) {
    if (hedgeBudget < 1 && !isOldest(pending)) {
      return false;
    }
    hedgeBudget = Math.max(0, hedgeBudget - 1);
    hedgeCounter.increment();
    return true;
  }

  private void sendCopy(PendingRecord pending, long nowNanos) {
    sendCopy(pending, targets.selectTarget(pending.target, nowNanos), nowNanos);
  }

  private void sendCopy(PendingRecord pending, Target target, long nowNanos) {
    pending.assignTarget(target);
    pending.sendIndex = nextSendIndex++;
    pending.sendNanos = nowNanos;
    pending.waitStartNanos = nowNanos;
    pending.isSendRefused =
        !environment
            .getNetwork()
            .send(target.nodeId, NodeMessage.newBuilder().setStoreRecord(pending.record).build());
    pending.sendCount += pending.isSendRefused ? 0 : 1;
  }
}
