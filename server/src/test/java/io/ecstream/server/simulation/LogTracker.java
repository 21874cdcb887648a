package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.verify.check.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What one log of one node has synced, released and lost, across restarts. It watches the {@link
 * RecordLog} interface, so it does not depend on what the role believes.
 *
 * @param <K> the decoded key of a record
 */
final class LogTracker<K> {
  private final Function<ByteString, K> keyDecoder;
  private final Map<K, Integer> heldCounts = new HashMap<>();
  private final Set<K> lostKeys = new HashSet<>();
  private Consumer<K> releaseListener = key -> {};
  private BiConsumer<ByteString, ByteString> appendListener = (key, value) -> {};

  LogTracker(Function<ByteString, K> keyDecoder) {
    this.keyDecoder = keyDecoder;
  }

  /** {@code listener} learns when the node releases its last copy of a record, readable or not. */
  void setReleaseListener(Consumer<K> listener) {
    releaseListener = listener;
  }

  /** {@code listener} gets the key and the value of each append. */
  void setAppendListener(BiConsumer<ByteString, ByteString> listener) {
    appendListener = listener;
  }

  boolean isHeld(K key) {
    return heldCounts.containsKey(key);
  }

  /** Returns whether the node synced the record and has not released it, even if a fault hit it. */
  boolean isHeldOrLost(K key) {
    return isHeld(key) || lostKeys.contains(key);
  }

  Set<K> getHeldKeys() {
    return heldCounts.keySet();
  }

  boolean isEmpty() {
    return heldCounts.isEmpty();
  }

  /** Returns the records that a disk fault destroyed and that were not stored again. */
  Set<K> getLostKeys() {
    return lostKeys;
  }

  /** Returns a view of a freshly recovered log that keeps this tracker current. */
  RecordLog observeLog(RecordLog log, boolean isDiskDamaged) {
    Set<K> missingKeys = new HashSet<>(heldCounts.keySet());
    heldCounts.clear();
    List<StoredRecord> recoveredRecords = log.takeRecoveredRecords();
    recoveredRecords.forEach(this::addRecord);
    missingKeys.removeAll(heldCounts.keySet());
    Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
        isDiskDamaged || missingKeys.isEmpty(),
        () -> "recovery lost the synced records " + missingKeys);
    lostKeys.addAll(missingKeys);
    return new ObservedLog(log, recoveredRecords);
  }

  private void addRecord(StoredRecord record) {
    K key = keyDecoder.apply(record.getKey());
    heldCounts.merge(key, 1, Integer::sum);
    lostKeys.remove(key);
  }

  /** Returns the key of {@code record}, which no longer counts as held. */
  private K removeRecord(StoredRecord record) {
    K key = keyDecoder.apply(record.getKey());
    heldCounts.computeIfPresent(key, (_, count) -> count > 1 ? count - 1 : null);
    return key;
  }

  private final class ObservedLog implements RecordLog {
    private final RecordLog log;
    private final List<StoredRecord> recoveredRecords;

    /** For each unreleased record, false if its last read failed. */
    private final IdentityHashMap<StoredRecord, Boolean> readabilityByRecord =
        new IdentityHashMap<>();

    ObservedLog(RecordLog log, List<StoredRecord> recoveredRecords) {
      this.log = log;
      this.recoveredRecords = recoveredRecords;
      recoveredRecords.forEach(record -> readabilityByRecord.put(record, true));
    }

    @Override
    public List<StoredRecord> takeRecoveredRecords() {
      return recoveredRecords;
    }

    @Override
    public void append(
        ByteString key, ByteString value, Consumer<Optional<StoredRecord>> completion) {
      appendListener.accept(key, value);
      log.append(
          key,
          value,
          record -> {
            record.ifPresent(LogTracker.this::addRecord);
            record.ifPresent(stored -> readabilityByRecord.put(stored, true));
            completion.accept(record);
          });
    }

    @Override
    public void read(StoredRecord record, Consumer<Optional<ByteString>> completion) {
      readAll(List.of(new Read(record, completion)));
    }

    @Override
    public void readAll(List<Read> reads) {
      log.readAll(reads.stream().map(this::trackRead).toList());
    }

    private Read trackRead(Read read) {
      StoredRecord record = read.record();
      return new Read(
          record,
          value -> {
            if (value.isPresent() && readabilityByRecord.replace(record, false, true)) {
              addRecord(record);
            } else if (value.isEmpty() && readabilityByRecord.replace(record, true, false)) {
              K key = removeRecord(record);
              if (!isHeld(key)) {
                lostKeys.add(key);
              }
            }
            read.completion().accept(value);
          });
    }

    @Override
    public void release(StoredRecord record) {
      log.release(record);
      if (Objects.requireNonNull(readabilityByRecord.remove(record))) {
        removeRecord(record);
      }
      K key = keyDecoder.apply(record.getKey());
      if (!isHeld(key)) {
        releaseListener.accept(key);
      }
    }

    @Override
    public boolean isWritable() {
      return log.isWritable();
    }

    @Override
    public void poll() {
      log.poll();
    }
  }
}
