package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MarkedEntries;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The total order of micro-batches and changes, from the cluster's checkpoint on. */
public final class BatchOrder {
  /**
   * Every controller, source and sink keeps the retained entries on its heap and in snapshots. The
   * backlog bound alone allows a million of them if each has one event.
   */
  public static final int MAX_RETAINED_BATCHES = 100_000;

  private final List<OrderedBatch> batches = new ArrayList<>();
  private final Map<RecordId, RecordReference> retainedRecords = new HashMap<>();
  private Checkpoint checkpoint;
  private long chargedBytes;
  private long holderAdditionCount;
  private long importBytes;
  private long rowRangeCount;

  BatchOrder(MetadataSnapshot snapshot) {
    checkpoint = snapshot.getCheckpoint();
    holderAdditionCount = snapshot.getHolderAdditionCount();
    snapshot.getBatchesList().forEach(this::retainBatch);
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot
        .setCheckpoint(checkpoint)
        .addAllBatches(batches)
        .setHolderAdditionCount(holderAdditionCount);
  }

  /** Returns the point from which every result can be recomputed. Earlier payload is released. */
  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  public long getNextBatch() {
    return checkpoint.getNextBatch() + batches.size();
  }

  public long getNextOffset() {
    return batches.isEmpty()
        ? checkpoint.getNextOffset()
        : batches.getLast().getFirstOffset() + batches.getLast().getEventCount();
  }

  /** Returns an entry from the checkpoint up to, but excluding, {@link #getNextBatch}. */
  public OrderedBatch getBatch(long batchNumber) {
    return batches.get(Math.toIntExact(batchNumber - checkpoint.getNextBatch()));
  }

  /** Returns the record if it is committed and not yet released. */
  public @Nullable RecordReference findRetainedRecord(RecordId id) {
    return retainedRecords.get(id);
  }

  /** Returns a count that increases whenever the holders of a retained record change. */
  public long getHolderAdditionCount() {
    return holderAdditionCount;
  }

  boolean isFull(MetadataLimits limits) {
    return batches.size() >= MAX_RETAINED_BATCHES || rowRangeCount >= limits.getMaxRowRanges();
  }

  /** Returns the used fraction of the limit on entries or on row ranges, whichever is higher. */
  public double getUsedFraction() {
    return Math.max(
        (double) batches.size() / MAX_RETAINED_BATCHES,
        (double) rowRangeCount / LimitSets.MAX_ROW_RANGES);
  }

  public int getRetainedCount() {
    return batches.size();
  }

  long getImportBytes() {
    return importBytes;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Returns the part of its record's size that corresponds to the events of {@code entry}. */
  public static long estimatePayloadBytes(OrderedBatch entry) {
    RecordReference record = entry.getRecord();
    return record.getRowCount() == 0
        ? record.getPayloadBytes()
        : (long) record.getPayloadBytes() * entry.getEventCount() / record.getRowCount();
  }

  static long countImportBytes(OrderedBatch entry) {
    return (long) entry.getImportedModel().getSerializedSize() + entry.getRestoredModel().size();
  }

  /** Returns the epoch of the job after the last entry. */
  public long getJobEpoch() {
    return batches.isEmpty() ? checkpoint.getJobEpoch() : batches.getLast().getJobEpoch();
  }

  public boolean isFrozen() {
    return batches.isEmpty() ? checkpoint.getIsFrozen() : batches.getLast().getIsFrozen();
  }

  /** Appends an entry, which gets its number, offset, job epoch and training state here. */
  OrderedBatch appendBatch(OrderedBatch.Builder builder) {
    long jobEpoch = getJobEpoch();
    boolean isFrozen =
        switch (builder.getChangeKind()) {
          case CHANGE_KIND_FREEZE -> true;
          case CHANGE_KIND_UNFREEZE -> false;
          default -> isFrozen();
        };
    builder
        .setJobEpoch(
            builder.getChangeKind() == ChangeKind.CHANGE_KIND_JOB_UPDATE ? jobEpoch + 1 : jobEpoch)
        .setIsFrozen(isFrozen)
        .setLabelledCount(isFrozen ? 0 : builder.getLabelledCount());
    OrderedBatch batch = builder.setBatch(getNextBatch()).setFirstOffset(getNextOffset()).build();
    retainBatch(batch);
    return batch;
  }

  /** Changes whole runs, since {@code end_batch} was the end of the proposer's order. */
  Outcome addHolder(String nodeId, AddHolder command) {
    batches.replaceAll(
        batch -> {
          List<String> holderIds = batch.getRecord().getHolderIdsList();
          if (!batch.hasRecord()
              || batch.getBatch() >= command.getEndBatch()
              || !holderIds.equals(command.getExpectedHolderIdsList())) {
            return batch;
          }
          RecordReference record = batch.getRecord().toBuilder().addHolderIds(nodeId).build();
          retainedRecords.put(record.getId(), record);
          holderAdditionCount++;
          return batch.toBuilder().setRecord(record).build();
        });
    return Outcome.APPLIED;
  }

  /** Sets the {@link OrderedBatch#getSkip} of retained entries, which then need no input. */
  void markEntries(MarkedEntries marked) {
    for (long number = marked.getFirstBatch(); number < marked.getEndBatch(); number++) {
      OrderedBatch.Builder builder =
          getBatch(number).toBuilder().setSkip(marked.getSkip()).clearLabelledCount();
      if (builder.hasRecord()) {
        builder.getRecordBuilder().clearHolderIds();
      }
      OrderedBatch batch = builder.build();
      batches.set(Math.toIntExact(number - checkpoint.getNextBatch()), batch);
      if (batch.hasRecord() && isLastOfRun(batch)) {
        retainedRecords.put(batch.getRecord().getId(), batch.getRecord());
      }
    }
    holderAdditionCount++;
  }

  /** Releases every entry before {@code candidate}, if that is newer than the checkpoint. */
  void advanceCheckpoint(Checkpoint candidate) {
    long releasedCount = candidate.getNextBatch() - checkpoint.getNextBatch();
    if (releasedCount <= 0) {
      return;
    }
    List<OrderedBatch> released = batches.subList(0, Math.toIntExact(releasedCount));
    for (OrderedBatch batch : released) {
      if (isLastOfRun(batch)) {
        retainedRecords.remove(batch.getRecord().getId());
        chargedBytes -= BacklogCharge.computeRecordCharge(batch.getRecord().getPayloadBytes());
      }
      importBytes -= countImportBytes(batch);
      rowRangeCount -= batch.getAcceptedRowsCount();
    }
    released.clear();
    checkpoint = candidate.toBuilder().clearChangeModels().build();
  }

  private void retainBatch(OrderedBatch batch) {
    batches.add(batch);
    importBytes += countImportBytes(batch);
    rowRangeCount += batch.getAcceptedRowsCount();
    if (!batch.hasRecord()
        || retainedRecords.put(batch.getRecord().getId(), batch.getRecord()) == null) {
      chargedBytes += BacklogCharge.computeRecordCharge(batch.getRecord().getPayloadBytes());
    }
  }

  /** A change counts as a run of its own. */
  private boolean isLastOfRun(OrderedBatch batch) {
    return !batch.hasRecord()
        || batch.getBatch() + 1 == getNextBatch()
        || !getBatch(batch.getBatch() + 1).getRecord().getId().equals(batch.getRecord().getId());
  }
}
