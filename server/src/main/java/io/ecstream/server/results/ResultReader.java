package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.storage.RecordLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of a {@link ResultStore}: from memory, from an earlier prefetch or from disk.
 */
final class ResultReader {
  /** Frees the memory of a subscriber that has stopped reading. */
  private static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Gets the outcome of every disk read, and returns null if it has failed. */
  interface ValueHandler {
    @Nullable ResultBatch handleValue(ResultEntry entry, Optional<ByteString> value);
  }

  private static final class Prefetch {
    final long startNanos;
    boolean isDone;
    @Nullable ResultBatch batch;
    Consumer<@Nullable ResultBatch> completion = _ -> {};

    Prefetch(long startNanos) {
      this.startNanos = startNanos;
    }

    void finishRead(@Nullable ResultBatch readBatch) {
      isDone = true;
      batch = readBatch;
      completion.accept(readBatch);
    }
  }

  private final RecordLog log;
  private final ValueHandler valueHandler;
  private final long maxPrefetchedBytes;

  /** Oldest first. A read takes its entry out. */
  private final LinkedHashMap<ResultEntry, Prefetch> prefetches = new LinkedHashMap<>();

  private long prefetchedBytes;

  ResultReader(RecordLog log, ValueHandler valueHandler, long maxPrefetchedBytes) {
    this.log = log;
    this.valueHandler = valueHandler;
    this.maxPrefetchedBytes = maxPrefetchedBytes;
  }

  /**
   * {@code completion}, which may run at once, gets the batches before the first unreadable one.
   */
  void readEntries(List<ResultEntry> entries, Consumer<List<ResultBatch>> completion) {
    if (entries.isEmpty()) {
      completion.accept(List.of());
      return;
    }
    @Nullable ResultBatch[] batches = new ResultBatch[entries.size()];
    int[] remainingCount = {batches.length};
    List<RecordLog.Read> diskReads = new ArrayList<>();
    for (int index = 0; index < batches.length; index++) {
      int batchIndex = index;
      readEntry(
          entries.get(index),
          diskReads,
          batch -> {
            batches[batchIndex] = batch;
            if (--remainingCount[0] == 0) {
              completion.accept(Arrays.stream(batches).takeWhile(Objects::nonNull).toList());
            }
          });
    }
    log.readAll(diskReads);
  }

  /** Returns the size of the entries that {@link #prefetchEntries} may take. */
  long getFreePrefetchBytes() {
    return maxPrefetchedBytes - prefetchedBytes;
  }

  /** Starts to read {@code entries}, which are on disk, for one later {@link #readEntries} each. */
  void prefetchEntries(List<ResultEntry> entries, long nowNanos) {
    List<RecordLog.Read> diskReads = new ArrayList<>();
    for (ResultEntry entry : entries) {
      Prefetch prefetch = new Prefetch(nowNanos);
      if (prefetches.putIfAbsent(entry, prefetch) == null) {
        prefetchedBytes += entry.chargedBytes;
        diskReads.add(createRead(entry, prefetch::finishRead));
      }
    }
    log.readAll(diskReads);
  }

  /** Reads {@code entry} if it is on disk, so that the {@link ValueHandler} learns its state. */
  void verifyEntry(ResultEntry entry) {
    if (entry.stored != null) {
      log.readAll(List.of(createRead(entry, _ -> {})));
    }
  }

  void poll(long nowNanos) {
    while (!prefetches.isEmpty()
        && nowNanos - prefetches.firstEntry().getValue().startNanos > PREFETCH_TIMEOUT_NANOS) {
      prefetchedBytes -= prefetches.pollFirstEntry().getKey().chargedBytes;
    }
  }

  private void readEntry(
      ResultEntry entry,
      List<RecordLog.Read> diskReads,
      Consumer<@Nullable ResultBatch> completion) {
    if (entry.stored == null) {
      completion.accept(entry.unsynced);
      return;
    }
    Prefetch prefetch = prefetches.remove(entry);
    if (prefetch == null) {
      diskReads.add(createRead(entry, completion));
      return;
    }
    prefetchedBytes -= entry.chargedBytes;
    if (prefetch.isDone) {
      completion.accept(prefetch.batch);
    } else {
      prefetch.completion = completion;
    }
  }

  private RecordLog.Read createRead(ResultEntry entry, Consumer<@Nullable ResultBatch> completion) {
    return new RecordLog.Read(
        Objects.requireNonNull(entry.stored),
        value -> completion.accept(valueHandler.handleValue(entry, value)));
  }
}
