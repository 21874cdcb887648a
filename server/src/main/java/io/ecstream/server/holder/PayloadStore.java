package io.ecstream.server.holder;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.ecstream.server.dispatch.PayloadSource;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.storage.Scrubber;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Payload records by id: on disk, and some also in a {@link PayloadCache}. A record's key in the
 * log is a {@link RecordReference} with its id and checksum.
 */
final class PayloadStore implements PayloadSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadStore.class);

  private static final class Entry {
    final int checksum;
    final List<Consumer<Boolean>> syncWaiters = new ArrayList<>(1);
    @Nullable StoredRecord stored;

    /** Not empty while {@code stored} is being read. */
    final List<Consumer<Optional<ByteString>>> readWaiters = new ArrayList<>(1);

    /**
     * Whether the last read of {@code stored} failed, or found it not recoverable. That may be
     * transient, so the record is still read on demand, and released only when its replacement is
     * synced.
     */
    boolean hasFailedRead;

    /** Whether the last read of {@code stored} returned no payload. */
    boolean isUnreadable;

    Entry(int checksum) {
      this.checksum = checksum;
    }

    boolean isSynced() {
      return stored != null && !hasFailedRead;
    }

    boolean isSyncing() {
      return !syncWaiters.isEmpty();
    }

    boolean matchesChecksum(ByteString payload) {
      return Checksums.computeCrc32c(payload) == checksum;
    }
  }

  private final RecordLog log;
  private final MemoryBudget unsyncedBudget;
  private final Consumer<RecordId> changeListener;
  private final Map<RecordId, Entry> entries = new LinkedHashMap<>();
  private final PayloadCache cache;
  private final Scrubber scrubber;

  /** {@code changeListener} learns when an append completes, or a read changes a record's state. */
  PayloadStore(RecordLog log, MemoryAccount memory, Consumer<RecordId> changeListener) {
    this.log = log;
    unsyncedBudget = memory.getBudget(MemoryUse.UNSYNCED_PAYLOADS);
    this.changeListener = changeListener;
    cache = new PayloadCache(memory.getBudget(MemoryUse.PAYLOAD_CACHE));
    scrubber = new Scrubber(log, this::startScrubPass);
    for (StoredRecord stored : log.takeRecoveredRecords()) {
      RecordReference key = Protobufs.parseMessage(RecordReference.parser(), stored.getKey());
      Entry entry = new Entry(key.getChecksum());
      entry.stored = stored;
      if (entries.putIfAbsent(key.getId(), entry) != null) {
        log.release(stored);
      }
    }
  }

  static String formatId(RecordId id) {
    return id.getSourceId() + "/" + id.getIncarnation() + "/" + id.getIndex();
  }

  /** Returns the payload size of each record. Call before the first append. */
  Map<RecordId, Integer> getRecoveredSizes() {
    return Maps.transformValues(
        entries, entry -> Objects.requireNonNull(entry.stored).getValueBytes());
  }

  /** Returns the id and checksum of the record that is here under {@code id}, if there is one. */
  @Nullable RecordReference findReference(RecordId id) {
    Entry entry = entries.get(id);
    return entry == null
        ? null
        : RecordReference.newBuilder().setId(id).setChecksum(entry.checksum).build();
  }

  /** Returns whether the record is synced and not known to be unreadable. */
  boolean isRecordSynced(RecordReference reference) {
    Entry entry = findEntry(reference.getId(), reference.getChecksum());
    return entry != null && entry.isSynced();
  }

  /** Returns whether the record is being synced, or synced and not known to be unreadable. */
  boolean containsRecord(RecordReference reference) {
    Entry entry = findEntry(reference.getId(), reference.getChecksum());
    return entry != null && (entry.isSynced() || entry.isSyncing());
  }

  /** Returns whether the record is here in any state, unless its last read returned nothing. */
  boolean canSupplyRecord(RecordReference reference) {
    Entry entry = findEntry(reference.getId(), reference.getChecksum());
    return entry != null && (!entry.isUnreadable || entry.isSyncing());
  }

  /**
   * Stores a record whose checksum the caller has computed or verified; {@code completion}, which
   * may run at once, learns whether it is synced.
   *
   * @param isDue whether this node expects to dispatch it
   */
  void storeRecord(StoreRecord record, boolean isDue, Consumer<Boolean> completion) {
    Entry existing = findEntry(record.getId(), record.getChecksum());
    if (existing != null && existing.isSynced()) {
      completion.accept(true);
    } else if (existing != null && existing.isSyncing()) {
      existing.syncWaiters.add(completion);
    } else if (unsyncedBudget.getFreeBytes() < 0) {
      completion.accept(false);
    } else {
      appendRecord(
          record, existing != null ? existing : new Entry(record.getChecksum()), completion);
      cache.addPayload(record.getId(), record.getPayload(), isDue && cache.canAddNewRecord());
    }
  }

  @Override
  public void loadPayload(RecordReference reference, Consumer<Optional<ByteString>> completion) {
    Entry entry = findEntry(reference.getId(), reference.getChecksum());
    ByteString cached = cache.findPayload(reference.getId());
    if (entry != null && cached != null) {
      cache.addPayload(reference.getId(), cached, false);
      completion.accept(Optional.of(cached));
    } else if (entry != null && entry.stored != null) {
      readPayload(reference.getId(), entry, entry.stored, false, completion);
    } else {
      completion.accept(Optional.empty());
    }
  }

  @Override
  public void prefetchPayload(RecordReference reference) {
    Entry entry = findEntry(reference.getId(), reference.getChecksum());
    if (entry != null
        && entry.stored != null
        && !entry.hasFailedRead
        && entry.readWaiters.isEmpty()
        && cache.canReadAhead()
        && cache.findPayload(reference.getId()) == null) {
      readPayload(reference.getId(), entry, entry.stored, true, _ -> {});
    }
  }

  @Override
  public void releasePayload(RecordReference reference) {
    ByteString cached = cache.findPayload(reference.getId());
    if (cached != null) {
      cache.addPayload(reference.getId(), cached, false);
    }
  }

  void removeRecord(RecordId id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      cache.removePayload(id);
      if (entry.stored != null) {
        log.release(entry.stored);
      }
    }
  }

  void poll(long nowNanos) {
    scrubber.poll(nowNanos);
  }

  private Iterator<Scrubber.Target> startScrubPass() {
    return List.copyOf(entries.keySet()).stream()
        .<Scrubber.Target>mapMulti(
            (id, targets) -> {
              Entry entry = entries.get(id);
              if (entry != null && entry.stored != null && !entry.hasFailedRead) {
                targets.accept(new Scrubber.Target(entry.stored, () -> verifyRecord(id)));
              }
            })
        .iterator();
  }

  /** Reads the record from the disk, which starts its repair if the read fails. */
  private void verifyRecord(RecordId id) {
    Entry entry = entries.get(id);
    if (entry != null && entry.stored != null) {
      readPayload(id, entry, entry.stored, false, _ -> {});
    }
  }

  private @Nullable Entry findEntry(RecordId id, int checksum) {
    Entry entry = entries.get(id);
    return entry != null && entry.checksum == checksum ? entry : null;
  }

  private void readPayload(
      RecordId id,
      Entry entry,
      StoredRecord stored,
      boolean isReadAhead,
      Consumer<Optional<ByteString>> completion) {
    entry.readWaiters.add(completion);
    if (entry.readWaiters.size() > 1) {
      return;
    }
    log.read(
        stored,
        value -> {
          Optional<ByteString> payload = value.filter(entry::matchesChecksum);
          boolean isCurrent = entries.get(id) == entry && stored.equals(entry.stored);
          boolean hasFailed = payload.isEmpty() || !stored.isRecoverable();
          if (isCurrent) {
            entry.isUnreadable = payload.isEmpty();
          }
          if (isCurrent && entry.hasFailedRead != hasFailed) {
            entry.hasFailedRead = hasFailed;
            if (entry.hasFailedRead) {
              LOGGER.error(
                  "Payload record {} ({}) is damaged or unreadable; fetching the other copy",
                  formatId(id),
                  stored);
            }
            changeListener.accept(id);
          }
          List<Consumer<Optional<ByteString>>> waiters = List.copyOf(entry.readWaiters);
          entry.readWaiters.clear();
          if (isCurrent && payload.isPresent()) {
            cache.addPayload(id, payload.get(), isReadAhead && waiters.size() == 1);
          }
          waiters.forEach(waiter -> waiter.accept(payload));
        });
  }

  private void appendRecord(StoreRecord record, Entry entry, Consumer<Boolean> completion) {
    RecordId id = record.getId();
    int payloadBytes = record.getPayload().size();
    if (entries.get(id) != entry) {
      removeRecord(id);
    }
    entry.syncWaiters.add(completion);
    entries.put(id, entry);
    unsyncedBudget.addBytes(payloadBytes);
    RecordReference key =
        RecordReference.newBuilder().setId(id).setChecksum(record.getChecksum()).build();
    log.append(
        key.toByteString(),
        record.getPayload(),
        stored -> {
          unsyncedBudget.addBytes(-payloadBytes);
          int syncedBytes = stored.map(StoredRecord::getValueBytes).orElse(payloadBytes);
          Preconditions.checkState(
              syncedBytes == payloadBytes,
              "the log has synced %s bytes of a payload of %s",
              syncedBytes,
              payloadBytes);
          finishAppend(id, entry, stored);
        });
  }

  private void finishAppend(RecordId id, Entry entry, Optional<StoredRecord> stored) {
    List<Consumer<Boolean>> waiters = List.copyOf(entry.syncWaiters);
    entry.syncWaiters.clear();
    if (entries.get(id) != entry) {
      stored.ifPresent(log::release);
    } else if (stored.isPresent()) {
      if (entry.stored != null) {
        log.release(entry.stored);
      }
      entry.stored = stored.get();
      entry.hasFailedRead = false;
      entry.isUnreadable = false;
      changeListener.accept(id);
    } else {
      if (entry.stored == null) {
        removeRecord(id);
      }
      cache.removePayload(id);
      changeListener.accept(id);
    }
    waiters.forEach(waiter -> waiter.accept(entry.isSynced()));
  }
}
