package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Payload records by id: on disk, and the newest also in memory. A record's key in the log is a
 * {@link RecordReference} with its id and checksum.
 */
final class PayloadStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadStore.class);

  private static final class Entry {
    final int checksum;
    final List<Consumer<Boolean>> syncWaiters = new ArrayList<>(1);
    @Nullable StoredRecord stored;
    @Nullable ByteString cachedPayload;

    Entry(int checksum) {
      this.checksum = checksum;
    }
  }

  private final RecordLog log;
  private final long maxQueueBytes;
  private final Consumer<RecordId> lossListener;
  private final Map<RecordId, Entry> entries = new LinkedHashMap<>();
  private final Deque<Entry> cacheOrder = new ArrayDeque<>();
  private long cachedBytes;
  private long unsyncedBytes;

  /** {@code lossListener} learns of records that failed to sync or turned out to be damaged. */
  PayloadStore(RecordLog log, long maxQueueBytes, Consumer<RecordId> lossListener) {
    this.log = log;
    this.maxQueueBytes = maxQueueBytes;
    this.lossListener = lossListener;
    for (StoredRecord stored : log.takeRecoveredRecords()) {
      RecordReference key = Protobufs.parseMessage(RecordReference.parser(), stored.getKey());
      Entry entry = new Entry(key.getChecksum());
      entry.stored = stored;
      if (entries.putIfAbsent(key.getId(), entry) != null) {
        log.release(stored);
      }
    }
  }

  Set<RecordId> getRecordIds() {
    return entries.keySet();
  }

  /** Returns whether the record is synced or being synced. */
  boolean containsRecord(RecordReference reference) {
    return findEntry(reference.getId(), reference.getChecksum()) != null;
  }

  /** Stores a record; {@code completion}, which may run at once, learns whether it is synced. */
  void storeRecord(StoreRecord record, Consumer<Boolean> completion) {
    Entry existing = findEntry(record.getId(), record.getChecksum());
    if (existing != null && existing.stored != null) {
      completion.accept(true);
    } else if (existing != null) {
      existing.syncWaiters.add(completion);
    } else if (unsyncedBytes > maxQueueBytes) {
      completion.accept(false);
    } else {
      appendRecord(record, completion);
    }
  }

  /** Loads a payload; {@code completion}, which may run at once, gets empty if it is not here. */
  void loadPayload(RecordReference reference, Consumer<Optional<ByteString>> completion) {
    RecordId id = reference.getId();
    Entry entry = findEntry(id, reference.getChecksum());
    if (entry == null || entry.cachedPayload != null || entry.stored == null) {
      completion.accept(Optional.ofNullable(entry == null ? null : entry.cachedPayload));
      return;
    }
    log.read(
        entry.stored,
        payload -> {
          if (payload.isEmpty() && entries.get(id) == entry) {
            LOGGER.error(
                "Payload record {}/{}/{} is damaged on this disk; fetching the other copy",
                id.getSourceId(),
                id.getIncarnation(),
                id.getIndex());
            removeRecord(id);
            lossListener.accept(id);
          }
          completion.accept(payload);
        });
  }

  void removeRecord(RecordId id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      evictPayload(entry);
      trimCache();
      if (entry.stored != null) {
        log.release(entry.stored);
      }
    }
  }

  private @Nullable Entry findEntry(RecordId id, int checksum) {
    Entry entry = entries.get(id);
    return entry != null && entry.checksum == checksum ? entry : null;
  }

  private void appendRecord(StoreRecord record, Consumer<Boolean> completion) {
    RecordId id = record.getId();
    int payloadBytes = record.getPayload().size();
    removeRecord(id);
    Entry entry = new Entry(record.getChecksum());
    entry.syncWaiters.add(completion);
    entry.cachedPayload = record.getPayload();
    entries.put(id, entry);
    cacheOrder.addLast(entry);
    cachedBytes += payloadBytes;
    unsyncedBytes += payloadBytes;
    trimCache();
    RecordReference key =
        RecordReference.newBuilder().setId(id).setChecksum(record.getChecksum()).build();
    log.append(
        key.toByteString(),
        record.getPayload(),
        stored -> {
          unsyncedBytes -= payloadBytes;
          finishAppend(id, entry, stored);
        });
  }

  private void finishAppend(RecordId id, Entry entry, Optional<StoredRecord> stored) {
    if (entries.get(id) != entry) {
      stored.ifPresent(log::release);
    } else if (stored.isPresent()) {
      entry.stored = stored.get();
    } else {
      removeRecord(id);
      lossListener.accept(id);
    }
    List<Consumer<Boolean>> waiters = List.copyOf(entry.syncWaiters);
    entry.syncWaiters.clear();
    waiters.forEach(waiter -> waiter.accept(entry.stored != null));
  }

  private void trimCache() {
    while (!cacheOrder.isEmpty()
        && (cachedBytes > maxQueueBytes || cacheOrder.getFirst().cachedPayload == null)) {
      evictPayload(cacheOrder.removeFirst());
    }
  }

  private void evictPayload(Entry entry) {
    if (entry.cachedPayload != null) {
      cachedBytes -= entry.cachedPayload.size();
      entry.cachedPayload = null;
    }
  }
}
