package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.storage.RecordLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Writes the results that have not been consumed within a delay, or that fill half of their memory.
 */
final class ResultWriter {
  private static final int MAX_WRITING_BYTES = 8 << 20;

  private final RecordLog log;
  private final IntSupplier getSinkPair;
  private final long maxUnsyncedBytes;
  private final MemoryBudget budget;
  private final long writeDelayNanos;
  private final Consumer<ResultEntry> syncListener;
  private final Deque<ResultEntry> queue = new ArrayDeque<>();
  private long unsyncedBytes;
  private long writingBytes;

  ResultWriter(
      RecordLog log,
      IntSupplier getSinkPair,
      long maxUnsyncedBytes,
      MemoryBudget budget,
      long writeDelayNanos,
      Consumer<ResultEntry> syncListener) {
    this.log = log;
    this.getSinkPair = getSinkPair;
    this.maxUnsyncedBytes = maxUnsyncedBytes;
    this.budget = budget;
    this.writeDelayNanos = writeDelayNanos;
    this.syncListener = syncListener;
  }

  boolean hasCapacity() {
    return unsyncedBytes < getLimitBytes();
  }

  private long getLimitBytes() {
    return Math.min(maxUnsyncedBytes, budget.getLimitBytes());
  }

  private void addUnsyncedBytes(long byteCount) {
    unsyncedBytes += byteCount;
    budget.addBytes(byteCount);
  }

  /** Returns whether the queued results below {@code offset} fill less than half of the memory. */
  boolean hasCapacityBelow(long offset) {
    return queue.stream()
                .filter(entry -> entry.unsynced != null && entry.firstOffset < offset)
                .mapToLong(entry -> entry.chargedBytes)
                .sum()
            + writingBytes
        < maxUnsyncedBytes / 2;
  }

  void queueEntry(ResultEntry entry, ResultBatch batch, long nowNanos) {
    entry.unsynced = batch;
    entry.queuedNanos = nowNanos;
    addUnsyncedBytes(entry.chargedBytes);
    queue.addLast(entry);
  }

  /** Releases the record of {@code entry}, or its memory if it is not synced. */
  void releaseEntry(ResultEntry entry) {
    if (entry.stored != null) {
      log.release(entry.stored);
    } else {
      addUnsyncedBytes(-entry.chargedBytes);
    }
    entry.stored = null;
    entry.unsynced = null;
  }

  void writeDueEntries(long nowNanos) {
    while (!queue.isEmpty()) {
      ResultEntry entry = queue.getFirst();
      if (entry.unsynced != null) {
        boolean isDue =
            nowNanos - entry.queuedNanos >= writeDelayNanos || unsyncedBytes > getLimitBytes() / 2;
        if (!isDue || writingBytes > MAX_WRITING_BYTES || !log.isWritable()) {
          return;
        }
        writeEntry(entry, entry.unsynced.toByteString());
      }
      queue.removeFirst();
    }
  }

  private void writeEntry(ResultEntry entry, ByteString value) {
    writingBytes += entry.chargedBytes;
    log.append(
        new ResultKey(entry.firstOffset, entry.endOffset, getSinkPair.getAsInt(), entry.skipCount)
            .toBytes(),
        value,
        stored -> {
          writingBytes -= entry.chargedBytes;
          if (entry.unsynced == null) {
            stored.ifPresent(log::release);
          } else if (stored.isEmpty()) {
            queue.addFirst(entry);
          } else {
            entry.stored = stored.get();
            entry.unsynced = null;
            addUnsyncedBytes(-entry.chargedBytes);
            syncListener.accept(entry);
          }
        });
  }
}
