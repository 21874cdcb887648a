package io.ecstream.server.results;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.order.SkipHistory;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.storage.Scrubber;
import io.ecstream.server.wire.SurveyAnswer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The retained results by offset, possibly with gaps. Results can be recomputed until their payload
 * is released, so they are served from memory at once, and written only if subscribers have not
 * consumed them within {@code writeDelayNanos}.
 *
 * <p>The store holds the results of one sink pair. Another pair's micro-batch is a placeholder with
 * only an {@code omitted_count}, which is stored, synced and repaired like results. So a gap is
 * always a result that is missing.
 */
public final class ResultStore {

  static final int MAX_READ_BYTES = 1 << 20;

  /** The heap of a tree node, its key, a ResultEntry and a StoredRecord, also during recovery. */
  public static final int INDEX_BYTES_PER_BATCH = 256;

  /** About 1 ms. The commit of a lagging subscription releases results on both sinks at once. */
  static final int MAX_RELEASES_PER_POLL = 2048;

  private static final int UNSYNCED_PER_PREFETCHED_BYTES = 8;

  private final ResultReader reader;
  private final ResultWriter writer;
  private final UnreadableResults unreadableResults;
  private final Scrubber scrubber;
  private final MemoryBudget indexBudget;
  private final TreeMap<Long, ResultEntry> entries = new TreeMap<>();

  private ObjLongConsumer<ResultBatch> resultListener = (_, _) -> {};

  private SkipHistory skips = SkipHistory.EMPTY;
  private long startOffset;
  private long orderedOffset;
  private long retainedOffset;
  private long completeOffset;
  private long syncedOffset;

  /** The entries that are charged to {@link #indexBudget}, which the stores of all pairs share. */
  private int chargedCount;

  /** {@code getSinkPair} returns the pair of {@code recoveredRecords} and of all later results. */
  public ResultStore(
      RecordLog log,
      IntSupplier getSinkPair,
      List<StoredRecord> recoveredRecords,
      long maxUnsyncedBytes,
      MemoryAccount memory,
      long writeDelayNanos) {
    indexBudget = memory.getBudget(MemoryUse.RESULT_INDEX);
    reader =
        new ResultReader(log, this::handleValue, maxUnsyncedBytes / UNSYNCED_PER_PREFETCHED_BYTES);
    unreadableResults = new UnreadableResults(log, this::tryAddRecord);
    scrubber = new Scrubber(log, this::startScrubPass);
    writer =
        new ResultWriter(
            log,
            getSinkPair,
            maxUnsyncedBytes,
            memory.getBudget(MemoryUse.UNSYNCED_RESULTS),
            writeDelayNanos,
            entry -> unreadableResults.releaseRecord(entry.endOffset));
    for (StoredRecord stored : recoveredRecords) {
      if (!tryAddRecord(stored)) {
        log.release(stored);
      }
    }
  }

  /**
   * The pair has no results below {@code newStartOffset}. This node's replica of the order ends at
   * {@code newOrderedOffset}.
   */
  public void setOffsetRange(long newStartOffset, long newOrderedOffset) {
    startOffset = newStartOffset;
    orderedOffset = newOrderedOffset;
  }

  long getStartOffset() {
    return startOffset;
  }

  /**
   * Returns the end of what a subscriber at {@code offset} may read. Results can arrive before
   * their commit does, and with it the change of the sink pairs that a subscriber must learn first.
   * Skipped events have placeholders, which a subscriber must not pass unaware.
   */
  long findReadEndOffset(long offset) {
    OffsetRange skipped = skips.findNextRange(offset);
    return skipped == null ? orderedOffset : skipped.getFirstOffset();
  }

  boolean isOffsetReadable(long offset) {
    return offset < findReadEndOffset(offset) && containsOffset(offset);
  }

  SkipHistory getSkips() {
    return skips;
  }

  /**
   * Removes the results that a skip has changed. Only a disk that was absent during that skip has
   * any. Call before any other method whenever the replica may have applied a skip.
   */
  public void followSkips(SkipHistory newSkips) {
    if (newSkips.getCount() == skips.getCount()) {
      return;
    }
    skips = newSkips;
    for (ResultEntry entry : entries.values().stream().filter(this::isOutdated).toList()) {
      entries.remove(entry.firstOffset);
      writer.releaseEntry(entry);
      completeOffset = Math.min(completeOffset, entry.firstOffset);
      syncedOffset = Math.min(syncedOffset, entry.firstOffset);
    }
  }

  /** Adds the stored offsets from {@code firstOffset} on, as those of {@code sinkPair}. */
  public void describeResults(SurveyAnswer.Builder answer, int sinkPair, long firstOffset) {
    OffsetRange.Builder range = null;
    for (ResultEntry entry : entries.tailMap(firstOffset).values()) {
      if (range == null || range.getEndOffset() != entry.firstOffset) {
        range =
            answer
                .addResultsBuilder()
                .setSinkPair(sinkPair)
                .getRangeBuilder()
                .setFirstOffset(entry.firstOffset);
      }
      range.setEndOffset(entry.endOffset);
    }
  }

  /** {@code listener} also gets placeholders. */
  public void setResultListener(ObjLongConsumer<ResultBatch> listener) {
    resultListener = listener;
  }

  public static long getEndOffset(ResultBatch batch) {
    return batch.getFirstOffset()
        + (isPlaceholder(batch) ? batch.getOmittedCount() : Columns.countResults(batch));
  }

  static boolean isPlaceholder(ResultBatch batch) {
    return batch.getOmittedCount() > 0;
  }

  /** Returns false while the disk is too far behind for more results. */
  public boolean hasCapacity() {
    return writer.hasCapacity();
  }

  /**
   * Returns whether results may be added at {@code offset} even without {@link #hasCapacity}. Later
   * results are released only after those, so they must not occupy all the memory.
   */
  boolean hasCapacityBelow(long offset) {
    return writer.hasCapacityBelow(offset);
  }

  /** Returns the first retained offset that is not here. */
  public long getCompleteOffset() {
    completeOffset = findGap(completeOffset);
    return completeOffset;
  }

  /** Returns the first retained offset that is not synced here. */
  public long getSyncedOffset() {
    syncedOffset = findUnsyncedOffset(syncedOffset);
    return syncedOffset;
  }

  /** Returns the first retained offset from {@code offset} on that is not synced here. */
  long findUnsyncedOffset(long offset) {
    return skipEntries(offset, entry -> entry.stored != null && entry.stored.isRecoverable());
  }

  /**
   * Returns the first retained offset from {@code offset} on that is not here. It visits no entry
   * below the last {@link #getCompleteOffset}, so its time does not grow with a subscriber's lag.
   */
  public long findGap(long offset) {
    return skipEntries(Math.max(offset, completeOffset), entry -> true);
  }

  /** Like {@link #findGap}, but stops at a micro-batch whose first offset fails the test. */
  long skipBatches(long offset, LongPredicate isSkipped) {
    return skipEntries(offset, entry -> isSkipped.test(entry.firstOffset));
  }

  /** Returns the end of the gap at {@code offset}; Long.MAX_VALUE if nothing follows. */
  public long findGapEnd(long offset) {
    return Objects.requireNonNullElse(entries.higherKey(offset), Long.MAX_VALUE);
  }

  public boolean containsOffset(long offset) {
    return findEntry(offset) != null;
  }

  /** Returns whether {@code offset} is retained and not here. */
  public boolean isOffsetMissing(long offset) {
    return offset >= retainedOffset && !containsOffset(offset);
  }

  /** Adds results, unless they are already here or no longer retained. */
  public void addResults(ResultBatch batch, long nowNanos) {
    resultListener.accept(batch, nowNanos);
    ResultEntry entry =
        new ResultEntry(
            batch.getFirstOffset(),
            getEndOffset(batch),
            batch.getSerializedSize(),
            skips.getCount());
    if (entry.endOffset <= retainedOffset) {
      return;
    }
    ResultEntry existing = entries.putIfAbsent(entry.firstOffset, entry);
    if (existing == null) {
      writer.queueEntry(entry, batch, nowNanos);
    } else {
      Preconditions.checkState(
          existing.endOffset == entry.endOffset,
          "two micro-batches start at the same offset, but end at %s and %s",
          existing.endOffset,
          entry.endOffset);
    }
  }

  /**
   * Reads about 1 MiB of consecutive micro-batches, from the one that holds {@code offset} up to
   * {@code endOffset} or a gap. {@code completion} may run at once.
   */
  public void readResults(long offset, long endOffset, Consumer<List<ResultBatch>> completion) {
    readResults(offset, endOffset, _ -> true, MAX_READ_BYTES, completion);
  }

  /**
   * Reads only the micro-batches whose first offset passes {@code isNeeded}, and ends with the one
   * at which it reaches {@code maxBytes}.
   */
  void readResults(
      long offset,
      long endOffset,
      LongPredicate isNeeded,
      int maxBytes,
      Consumer<List<ResultBatch>> completion) {
    readEntries(selectEntries(offset, endOffset, isNeeded, maxBytes), completion);
  }

  /** {@code entries} are from {@link #selectEntries}, in the same task of the role thread. */
  void readEntries(List<ResultEntry> entries, Consumer<List<ResultBatch>> completion) {
    reader.readEntries(entries, completion);
  }

  /** Returns the micro-batches that {@link #readResults} would read. */
  List<ResultEntry> selectEntries(
      long offset, long endOffset, LongPredicate isNeeded, int maxBytes) {
    List<ResultEntry> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (ResultEntry entry = findEntry(offset);
        entry != null && entry.firstOffset < endOffset && selectedBytes < maxBytes;
        entry = entries.get(entry.endOffset)) {
      if (isNeeded.test(entry.firstOffset)) {
        selected.add(entry);
        selectedBytes += entry.chargedBytes;
      }
    }
    return selected;
  }

  /**
   * Starts to read from disk the micro-batches from {@code offset} up to {@code endOffset} whose
   * first offset passes {@code isNeeded}. Returns the offset at which to continue, which is lower
   * at a gap, at results that are in memory, or at the limit on prefetched bytes.
   */
  long prefetchResults(long offset, long endOffset, LongPredicate isNeeded, long nowNanos) {
    List<ResultEntry> selected = new ArrayList<>();
    long freeBytes = reader.getFreePrefetchBytes();
    long nextOffset = offset;
    for (ResultEntry entry = findEntry(offset);
        entry != null && entry.stored != null && nextOffset < endOffset && freeBytes > 0;
        entry = entries.get(nextOffset)) {
      if (isNeeded.test(entry.firstOffset)) {
        selected.add(entry);
        freeBytes -= entry.chargedBytes;
      }
      nextOffset = entry.endOffset;
    }
    reader.prefetchEntries(selected, nowNanos);
    return nextOffset;
  }

  /** Releases what lies below {@code newRetainedOffset}, and writes what is due. */
  public void poll(long newRetainedOffset, long nowNanos) {
    retainedOffset = Math.max(startOffset, newRetainedOffset);
    for (int count = 0; count < MAX_RELEASES_PER_POLL && hasReleasableEntries(); count++) {
      writer.releaseEntry(entries.pollFirstEntry().getValue());
    }
    unreadableResults.poll(retainedOffset, nowNanos);
    indexBudget.addBytes((long) (entries.size() - chargedCount) * INDEX_BYTES_PER_BATCH);
    chargedCount = entries.size();
    reader.poll(nowNanos);
    writer.writeDueEntries(nowNanos);
    scrubber.poll(nowNanos);
  }

  /** Returns whether further polls have entries below the retained offset to release. */
  boolean hasReleasableEntries() {
    return !entries.isEmpty() && entries.firstEntry().getValue().endOffset <= retainedOffset;
  }

  /** Ends at the current last entry, so that a pass is finite under load. */
  private Iterator<Scrubber.Target> startScrubPass() {
    long lastOffset = entries.isEmpty() ? -1 : entries.lastKey();
    return Stream.iterate(
            entries.firstEntry(),
            next -> next != null && next.getKey() <= lastOffset,
            previous -> entries.higherEntry(previous.getKey()))
        .map(Map.Entry::getValue)
        .<Scrubber.Target>mapMulti(
            (entry, targets) -> {
              if (entry.stored != null) {
                targets.accept(new Scrubber.Target(entry.stored, () -> reader.verifyEntry(entry)));
              }
            })
        .iterator();
  }

  private boolean isOutdated(ResultEntry entry) {
    return skips.changesResults(entry.skipCount, entry.endOffset);
  }

  /**
   * Returns false if the results of {@code stored} are already here, or a skip has changed them.
   */
  private boolean tryAddRecord(StoredRecord stored) {
    ResultKey key = ResultKey.parseKey(stored.getKey());
    ResultEntry entry =
        new ResultEntry(
            key.firstOffset(), key.endOffset(), stored.getValueBytes(), key.skipCount());
    entry.stored = stored;
    // A released record from before a skip can be recovered beside its replacement.
    ResultEntry existing = entries.get(entry.firstOffset);
    if (isOutdated(entry) || (existing != null && existing.skipCount >= entry.skipCount)) {
      return false;
    }
    if (existing != null) {
      writer.releaseEntry(existing);
    }
    entries.put(entry.firstOffset, entry);
    return true;
  }

  /** Removes {@code entry} if it is unreadable, and rewrites it if the next start may miss it. */
  private @Nullable ResultBatch handleValue(ResultEntry entry, Optional<ByteString> value) {
    if (value.isEmpty() && entry.stored != null) {
      unreadableResults.addRecord(entry.firstOffset, entry.endOffset, entry.stored);
      entries.remove(entry.firstOffset);
      entry.stored = null;
      completeOffset = Math.min(completeOffset, entry.firstOffset);
      syncedOffset = Math.min(syncedOffset, entry.firstOffset);
    }
    ResultBatch batch =
        value.isEmpty() ? null : Protobufs.parseMessage(ResultBatch.parser(), value.get());
    if (batch != null && entry.stored != null && !entry.stored.isRecoverable()) {
      rewriteEntry(entry, entry.stored, batch);
    }
    return batch;
  }

  /** Without memory for {@code batch}, the entry stays readable, and a later read rewrites it. */
  private void rewriteEntry(ResultEntry entry, StoredRecord stored, ResultBatch batch) {
    syncedOffset = Math.min(syncedOffset, entry.firstOffset);
    if (writer.hasCapacity()) {
      unreadableResults.addRecord(entry.firstOffset, entry.endOffset, stored);
      entry.stored = null;
      writer.queueEntry(entry, batch, entry.queuedNanos);
    }
  }

  private long skipEntries(long offset, Predicate<ResultEntry> condition) {
    long nextOffset = Math.max(offset, retainedOffset);
    for (ResultEntry entry = findEntry(nextOffset);
        entry != null && condition.test(entry);
        entry = entries.get(nextOffset)) {
      nextOffset = entry.endOffset;
    }
    return nextOffset;
  }

  private @Nullable ResultEntry findEntry(long offset) {
    Map.Entry<Long, ResultEntry> floor = entries.floorEntry(offset);
    return floor != null && offset < floor.getValue().endOffset ? floor.getValue() : null;
  }
}
