package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.PAYLOAD_RECLAIM_INTERVAL_NANOS;

import io.ecstream.server.dispatch.SinkReports;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreOutcome;
import io.ecstream.server.wire.StoreRecord;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's payload records equal to what the metadata requires: stores new ones, repairs
 * missing ones and reclaims obsolete ones. Every source and sink has one.
 */
public final class PayloadHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadHolder.class);

  /** Bounds the heap for the index of the records that a node without controllers accepts. */
  private static final long MAX_UNORDERED_BYTES = 256 << 20;

  private final Environment environment;
  private final MetadataReplica replica;
  private final SinkReports sinkReports;
  private final PayloadStore store;
  private final PayloadRepair repair;

  /**
   * The backlog charge of each record here that has no entry in the order, as far as the replica
   * knows.
   */
  private final Map<RecordId, Long> unorderedCharges = new LinkedHashMap<>();

  /** The spans with retained entries below {@code nextBatch}. */
  private final Deque<BatchSpan> orderedSpans = new ArrayDeque<>();

  private final Interval reclaimInterval = Interval.ofNanos(PAYLOAD_RECLAIM_INTERVAL_NANOS);
  private long unorderedBytes;
  private long nextBatch;
  private long holderAdditionCount;

  public PayloadHolder(
      Environment environment, MetadataReplica replica, RecordLog log, SinkReports sinkReports) {
    this.sinkReports = sinkReports;

    this.environment = environment;
    this.replica = replica;
    repair = new PayloadRepair(environment, log);
    store = new PayloadStore(log, environment.getMemory(), this::handleStoreChange);

    store.getRecoveredSizes().forEach(this::addUnorderedRecord);
  }

  /** Stores a record; {@code completion}, which may run at once, learns whether it is synced. */
  public void storeRecord(StoreRecord record, Consumer<Boolean> completion) {
    followOrder();
    RecordId id = record.getId();
    RecordReference committed = getOrder().findRetainedRecord(id);
    if (committed == null && !unorderedCharges.containsKey(id)) {
      if (!canStoreUnordered(record.getPayload().size())) {
        completion.accept(false);
        return;
      }
      addUnorderedRecord(id, record.getPayload().size());
    }
    // Under handoff, the holder of a copy trains on it.
    boolean isDue =
        id.getSourceId().equals(environment.getNodeId())
            || sinkReports.getTrainer() == Trainer.TRAINER_HOLDER;
    store.storeRecord(record, isDue, completion);
    if (committed != null) {
      updateRepair(id);
    }
  }

  /** Stores a copy, or refuses it if it does not match the checksum that its source computed. */
  public void handleStoreRecord(String senderId, StoreRecord record) {
    Consumer<Boolean> sendOutcome = isSynced -> sendOutcome(senderId, record, isSynced);
    RecordReference committed = getOrder().findRetainedRecord(record.getId());
    if (Checksums.computeCrc32c(record.getPayload()) == record.getChecksum()
        && (committed == null || committed.getChecksum() == record.getChecksum())) {
      storeRecord(record, sendOutcome);
    } else {
      LOGGER.error(
          "Refusing payload record {} from {}: checksum mismatch; check the memory and network of both hosts",
          PayloadStore.formatId(record.getId()),
          senderId);
      sendOutcome.accept(false);
    }
  }

  public void handleFetchRecord(String senderId, RecordId id) {
    // The replica may not know the commit. The requester verifies the committed checksum.
    RecordReference reference = store.findReference(id);
    if (reference == null) {
      return;
    }
    StoreRecord.Builder record =
        StoreRecord.newBuilder().setId(id).setChecksum(reference.getChecksum());
    store.loadPayload(
        reference,
        loaded ->
            loaded.ifPresent(
                payload ->
                    sendMessage(
                        senderId,
                        NodeMessage.newBuilder().setStoreRecord(record.setPayload(payload)))));
  }

  int getMissingCount() {
    return repair.getMissingCount();
  }

  void describeCopies(CopyReport.Builder report) {
    report
        .setMissingRecordCount(repair.getMissingCount())
        .setHolderAdditionCount(holderAdditionCount)
        .setIsRepairBlocked(repair.isBlocked(environment.getNanoTime()));
  }

  PayloadStore getStore() {
    return store;
  }

  public void poll(long nowNanos) {
    followOrder();
    if (holderAdditionCount != getOrder().getHolderAdditionCount()) {
      holderAdditionCount = getOrder().getHolderAdditionCount();
      orderedSpans.forEach(span -> updateRepair(getRecordId(span)));
    }

    if (reclaimInterval.tryRestart(nowNanos)) {
      for (RecordId id : List.copyOf(unorderedCharges.keySet())) {
        if (replica.getState().isRecordObsolete(id)) {
          removeUnorderedRecord(id);
          store.removeRecord(id);
        }
      }
    }
    repair.poll(nowNanos);
    store.poll(nowNanos);
  }

  /** A replica without controllers releases nothing, so the backlog's bound must be kept here. */
  private boolean canStoreUnordered(int payloadBytes) {
    long freeBytes = replica.getMaxBacklogBytes() - replica.getState().getBacklogBytes();
    return replica.isConnected()
        || unorderedBytes + BacklogCharge.computeRecordCharge(payloadBytes)
            <= Math.min(freeBytes, MAX_UNORDERED_BYTES);
  }

  private void addUnorderedRecord(RecordId id, int payloadBytes) {
    long chargedBytes = BacklogCharge.computeRecordCharge(payloadBytes);
    unorderedCharges.put(id, chargedBytes);
    unorderedBytes += chargedBytes;
  }

  private void removeUnorderedRecord(RecordId id) {
    unorderedBytes -= Objects.requireNonNullElse(unorderedCharges.remove(id), 0L);
  }

  private void followOrder() {
    BatchOrder order = getOrder();
    long firstRetainedBatch = order.getCheckpoint().getNextBatch();
    while (!orderedSpans.isEmpty() && orderedSpans.getFirst().getEndBatch() <= firstRetainedBatch) {
      RecordId id = getRecordId(orderedSpans.removeFirst());
      if (order.findRetainedRecord(id) == null) {
        store.removeRecord(id);
        repair.removeRecord(id);
      }
    }
    for (BatchSpan span : order.listSpans(nextBatch)) {
      RecordId id = getRecordId(span);
      if (orderedSpans.isEmpty() || !getRecordId(orderedSpans.getLast()).equals(id)) {
        removeUnorderedRecord(id);
        updateRepair(id);
      }
      orderedSpans.addLast(span);
    }
    nextBatch = order.getNextBatch();
  }

  private static RecordId getRecordId(BatchSpan span) {
    return span.getFirst().getRecord().getId();
  }

  private void handleStoreChange(RecordId id) {
    // The repair ends with the release of the entry, so that must be in orderedSpans.
    followOrder();
    updateRepair(id);
  }

  private void updateRepair(RecordId id) {
    RecordReference reference = getOrder().findRetainedRecord(id);
    if (reference == null || !reference.getHolderIdsList().contains(environment.getNodeId())) {
      repair.removeRecord(id);
    } else if (store.isRecordSynced(reference)) {
      repair.markSynced(id);
    } else if (store.containsRecord(reference)) {
      repair.markSyncing(id);
    } else {
      repair.addRecord(reference);
    }
  }

  /** Sends nothing for the answer to a fetch, which no source awaits. */
  private void sendOutcome(String sourceId, StoreRecord record, boolean isSynced) {
    if (record.hasSendNanos()) {
      StoreOutcome.Builder outcome =
          StoreOutcome.newBuilder()
              .setId(record.getId())
              .setIsSynced(isSynced)
              .setSendNanos(record.getSendNanos());
      sendMessage(sourceId, NodeMessage.newBuilder().setStoreOutcome(outcome));
    }
  }

  private BatchOrder getOrder() {
    return replica.getState().getOrder();
  }

  private void sendMessage(String nodeId, NodeMessage.Builder message) {
    environment.getNetwork().send(nodeId, message.build());
  }
}
