package io.ecstream.server.metadata.order;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MarkedEntries;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The total order of micro-batches and changes, from the cluster's checkpoint on. */
public final class BatchOrder {
  /**
   * A micro-batch takes 8 bytes of its span. The largest default heap of a sink can index the
   * results of this many.
   */
  static final int MAX_RETAINED_BATCHES = 3_000_000;

  private static final int HEAP_BYTES_PER_SPAN = 1024;

  /** A span's array grows by doubling. */
  private static final int HEAP_BYTES_PER_BATCH = 2 * Long.BYTES;

  private static final int HEAP_BYTES_PER_ROW_RANGE = 64;

  /** Twice the micro-batches that can be in flight. */
  private static final int CACHED_BATCH_COUNT = 2048;

  private final List<BatchSpan> spans = new ArrayList<>();

  /** Recent results of {@link #getBatch}, by their number modulo the length. */
  private final @Nullable OrderedBatch[] cachedBatches = new OrderedBatch[CACHED_BATCH_COUNT];

  private final Map<RecordId, RecordReference> retainedRecords = new HashMap<>();
  private final Map<RecordId, Long> firstBatchesByRecord = new HashMap<>();
  private Checkpoint checkpoint;
  private long chargedBytes;
  private long holderAdditionCount;
  private long importBytes;

  /** Of the first entry of each span. */
  private long rowRangeCount;

  public BatchOrder(MetadataSnapshot snapshot) {
    checkpoint = snapshot.getCheckpoint();
    holderAdditionCount = snapshot.getHolderAdditionCount();
    snapshot.getBatchesList().forEach(message -> retainSpan(BatchSpan.fromMessage(message)));
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot
        .setCheckpoint(checkpoint)
        .addAllBatches(Lists.transform(spans, BatchSpan::toMessage))
        .setHolderAdditionCount(holderAdditionCount);
  }

  /** Returns the point from which every result can be recomputed. Earlier payload is released. */
  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  public long getNextBatch() {
    return spans.isEmpty() ? checkpoint.getNextBatch() : spans.getLast().getEndBatch();
  }

  public long getNextOffset() {
    return spans.isEmpty()
        ? checkpoint.getNextOffset()
        : spans.getLast().getFirst().getFirstOffset() + spans.getLast().getEventCount();
  }

  /** Returns an entry from the checkpoint up to, but excluding, {@link #getNextBatch}. */
  public OrderedBatch getBatch(long batchNumber) {
    Objects.checkIndex(batchNumber - checkpoint.getNextBatch(), getRetainedCount());
    int cacheIndex = (int) (batchNumber % CACHED_BATCH_COUNT);
    OrderedBatch batch = cachedBatches[cacheIndex];
    if (batch == null || batch.getBatch() != batchNumber) {
      batch = spans.get(findSpanIndex(batchNumber)).createBatch(batchNumber);
      // A change can hold a large model, which must not outlive its release.
      cachedBatches[cacheIndex] = batch.hasRecord() ? batch : null;
    }
    return batch;
  }

  /**
   * Returns the spans that have a retained entry from {@code firstBatch} on. The list is valid
   * until the order changes.
   */
  public List<BatchSpan> listSpans(long firstBatch) {
    return firstBatch >= getNextBatch()
        ? List.of()
        : Collections.unmodifiableList(spans.subList(findSpanIndex(firstBatch), spans.size()));
  }

  /** Returns the record if it is committed and not yet released. */
  public @Nullable RecordReference findRetainedRecord(RecordId id) {
    return retainedRecords.get(id);
  }

  /** Returns the retained micro-batches of a run. */
  public List<OrderedBatch> listRunEntries(RecordId id) {
    long firstBatch = firstBatchesByRecord.getOrDefault(id, getNextBatch());
    return LongStream.range(Math.max(firstBatch, checkpoint.getNextBatch()), getNextBatch())
        .mapToObj(this::getBatch)
        .takeWhile(entry -> entry.getRecord().getId().equals(id))
        .toList();
  }

  /** Returns a count that increases whenever the holders of a retained record change. */
  public long getHolderAdditionCount() {
    return holderAdditionCount;
  }

  public boolean isFull(MetadataLimits limits) {
    return spans.size() >= LimitSets.MAX_RETAINED_SPANS
        || getRetainedCount() >= MAX_RETAINED_BATCHES
        || rowRangeCount >= limits.getMaxRowRanges();
  }

  /** Returns the used fraction of the limit on spans, entries or row ranges that is nearest. */
  public double getUsedFraction() {
    return Math.max(
        Math.max(
            (double) spans.size() / LimitSets.MAX_RETAINED_SPANS,
            (double) getRetainedCount() / MAX_RETAINED_BATCHES),
        (double) rowRangeCount / LimitSets.MAX_ROW_RANGES);
  }

  public int getRetainedCount() {
    return Math.toIntExact(getNextBatch() - checkpoint.getNextBatch());
  }

  public int getSpanCount() {
    return spans.size();
  }

  /** Includes the index of the records on a node that holds them all. */
  public long estimateHeapBytes() {
    return (long) spans.size() * HEAP_BYTES_PER_SPAN
        + (long) getRetainedCount() * HEAP_BYTES_PER_BATCH
        + rowRangeCount * HEAP_BYTES_PER_ROW_RANGE
        + importBytes;
  }

  public long getImportBytes() {
    return importBytes;
  }

  /** Returns the charge of the retained payload. */
  public long getChargedBytes() {
    return chargedBytes;
  }

  /** Returns the part of its record's size that corresponds to the events of {@code entry}. */
  public static long estimatePayloadBytes(OrderedBatch entry) {
    RecordReference record = entry.getRecord();
    return record.getRowCount() == 0
        ? record.getPayloadBytes()
        : (long) record.getPayloadBytes() * entry.getEventCount() / record.getRowCount();
  }

  public static long countImportBytes(OrderedBatch entry) {
    return (long) entry.getImportedModel().getSerializedSize() + entry.getRestoredModel().size();
  }

  /** Returns the epoch of the job after the last entry. */
  public long getJobEpoch() {
    return spans.isEmpty() ? checkpoint.getJobEpoch() : spans.getLast().getFirst().getJobEpoch();
  }

  public boolean isFrozen() {
    return spans.isEmpty() ? checkpoint.getIsFrozen() : spans.getLast().getFirst().getIsFrozen();
  }

  /** Appends an entry, which gets its number, offset, job epoch and training state here. */
  public OrderedBatch appendBatch(OrderedBatch.Builder builder) {
    long jobEpoch = getJobEpoch();
    boolean isFrozen =
        switch (builder.getChangeKind()) {
          case CHANGE_KIND_FREEZE -> true;
          case CHANGE_KIND_UNFREEZE -> false;
          default -> isFrozen();
        };
    builder
        .setJobEpoch(
            switch (builder.getChangeKind()) {
              case CHANGE_KIND_JOB_UPDATE, CHANGE_KIND_PROMOTION -> jobEpoch + 1;
              default -> jobEpoch;
            })
        .setIsFrozen(isFrozen)
        .setLabelledCount(isFrozen ? 0 : builder.getLabelledCount());
    OrderedBatch batch = builder.setBatch(getNextBatch()).setFirstOffset(getNextOffset()).build();
    retainSpan(new BatchSpan(batch));
    return batch;
  }

  /**
   * Appends a micro-batch of consecutive rows to the span of the last entry, which is of the same
   * run. Returns false if it needs {@link #appendBatch} instead.
   */
  public boolean tryExtendLastSpan(
      int firstRow, int eventCount, int labelledCount, long resultBytes) {
    return spans
        .getLast()
        .tryAppendBatch(firstRow, eventCount, isFrozen() ? 0 : labelledCount, resultBytes);
  }

  /** Changes whole runs, since {@code end_batch} was the end of the proposer's order. */
  public Outcome addHolder(String nodeId, AddHolder command) {
    int endIndex = splitSpanAt(command.getEndBatch());
    for (int index = 0; index < endIndex; index++) {
      OrderedBatch first = spans.get(index).getFirst();
      if (first.hasRecord()
          && first.getRecord().getHolderIdsList().equals(command.getExpectedHolderIdsList())) {
        RecordReference record = first.getRecord().toBuilder().addHolderIds(nodeId).build();
        retainedRecords.put(record.getId(), record);
        holderAdditionCount += spans.get(index).getBatchCount();
        spans.set(index, spans.get(index).withFirst(first.toBuilder().setRecord(record).build()));
      }
    }
    Arrays.fill(cachedBatches, null);
    return Outcome.APPLIED;
  }

  /** Sets the {@link OrderedBatch#getSkip} of retained entries, which then need no input. */
  public void markEntries(MarkedEntries marked) {
    int firstIndex = splitSpanAt(marked.getFirstBatch());
    int endIndex = splitSpanAt(marked.getEndBatch());
    for (int index = firstIndex; index < endIndex; index++) {
      OrderedBatch.Builder builder =
          spans.get(index).getFirst().toBuilder().setSkip(marked.getSkip()).clearLabelledCount();
      if (builder.hasRecord()) {
        builder.getRecordBuilder().clearHolderIds();
      }
      OrderedBatch first = builder.build();
      spans.set(index, spans.get(index).withFirst(first));
      if (first.hasRecord() && isLastOfRun(index)) {
        retainedRecords.put(first.getRecord().getId(), first.getRecord());
      }
    }
    Arrays.fill(cachedBatches, null);
    holderAdditionCount++;
  }

  /** Releases every entry before {@code candidate}, if that is newer than the checkpoint. */
  public void advanceCheckpoint(Checkpoint candidate) {
    if (candidate.getNextBatch() <= checkpoint.getNextBatch()) {
      return;
    }
    Preconditions.checkArgument(
        candidate.getNextBatch() <= getNextBatch(),
        "a checkpoint has next_batch %s, but the order ends at %s",
        candidate.getNextBatch(),
        getNextBatch());
    int releasedCount = splitSpanAt(candidate.getNextBatch());
    for (int index = 0; index < releasedCount; index++) {
      OrderedBatch first = spans.get(index).getFirst();
      if (isLastOfRun(index)) {
        retainedRecords.remove(first.getRecord().getId());
        firstBatchesByRecord.remove(first.getRecord().getId());
        chargedBytes -= BacklogCharge.computeRecordCharge(first.getRecord().getPayloadBytes());
      }
      importBytes -= countImportBytes(first);
      rowRangeCount -= first.getAcceptedRowsCount();
    }
    spans.subList(0, releasedCount).clear();
    checkpoint = candidate.toBuilder().clearChangeModels().build();
  }

  private void retainSpan(BatchSpan span) {
    spans.add(span);
    OrderedBatch first = span.getFirst();
    importBytes += countImportBytes(first);
    rowRangeCount += first.getAcceptedRowsCount();
    if (first.hasRecord()) {
      firstBatchesByRecord.putIfAbsent(first.getRecord().getId(), first.getBatch());
    }
    if (!first.hasRecord()
        || retainedRecords.put(first.getRecord().getId(), first.getRecord()) == null) {
      chargedBytes += BacklogCharge.computeRecordCharge(first.getRecord().getPayloadBytes());
    }
  }

  /** Returns the number of spans that end at or before {@code batchNumber}. */
  private int findSpanIndex(long batchNumber) {
    int index =
        Collections.binarySearch(Lists.transform(spans, BatchSpan::getEndBatch), batchNumber);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Splits a span that crosses {@code batchNumber}, and returns the number of earlier spans. */
  private int splitSpanAt(long batchNumber) {
    int index = findSpanIndex(batchNumber);
    if (index == spans.size() || spans.get(index).getFirst().getBatch() >= batchNumber) {
      return index;
    }
    BatchSpan span = spans.get(index);
    BatchSpan second = span.createSubspan(batchNumber, span.getEndBatch());
    spans.set(index, span.createSubspan(span.getFirst().getBatch(), batchNumber));
    spans.add(index + 1, second);
    rowRangeCount += second.getFirst().getAcceptedRowsCount();
    return index + 1;
  }

  /** A change counts as a run of its own. */
  private boolean isLastOfRun(int spanIndex) {
    OrderedBatch first = spans.get(spanIndex).getFirst();
    return !first.hasRecord()
        || spanIndex + 1 == spans.size()
        || !spans
            .get(spanIndex + 1)
            .getFirst()
            .getRecord()
            .getId()
            .equals(first.getRecord().getId());
  }
}
