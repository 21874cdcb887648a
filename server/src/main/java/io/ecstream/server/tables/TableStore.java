package io.ecstream.server.tables;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.storage.Scrubber;
import io.ecstream.server.wire.TablePart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The snapshots of tables on this node's disk, each as some records of a {@link RecordLog}. */
final class TableStore {

  private final RecordLog log;
  private final int partBytes;
  private final Scrubber scrubber;

  /** Only complete tables, each with its records in order. */
  private final NavigableMap<Long, List<StoredRecord>> recordsById = new TreeMap<>();

  /** The records of incomplete tables. They stay too, because a later start may read the others. */
  private final ListMultimap<Long, StoredRecord> fragmentsById =
      MultimapBuilder.treeKeys().arrayListValues().build();

  /** They stay until they are replaced, because a later read may succeed. */
  private final Set<Long> unreadableIds = new HashSet<>();

  TableStore(RecordLog log, int partBytes) {
    this.log = log;
    this.partBytes = partBytes;
    scrubber = new Scrubber(log, this::startScrubPass);
    recoverTables(log.takeRecoveredRecords());
  }

  List<Long> listIds() {
    return List.copyOf(Sets.union(recordsById.keySet(), fragmentsById.keySet()));
  }

  /** Returns whether the disk has all of the table, readable or not. */
  boolean containsTable(long id) {
    return recordsById.containsKey(id);
  }

  boolean isEmpty() {
    return recordsById.isEmpty() && fragmentsById.isEmpty();
  }

  /** Returns whether the table counts as a copy. */
  boolean isSynced(long id) {
    List<StoredRecord> records = recordsById.get(id);
    return records != null
        && !unreadableIds.contains(id)
        && records.stream().allMatch(StoredRecord::isRecoverable);
  }

  boolean isWritable() {
    return log.isWritable();
  }

  /** {@code completion} gets whether all of {@code snapshot} is synced. */
  void writeTable(long id, ByteString snapshot, Consumer<Boolean> completion) {
    appendParts(id, TableParts.listRecords(id, snapshot, partBytes), new ArrayList<>(), completion);
  }

  /** Appends one part at a time, so that a sync of the payload never waits behind a whole table. */
  private void appendParts(
      long id,
      List<Map.Entry<ByteString, ByteString>> parts,
      List<StoredRecord> records,
      Consumer<Boolean> completion) {
    if (records.size() == parts.size()) {
      releaseTable(id);
      recordsById.put(id, records);
      completion.accept(true);
      return;
    }
    Map.Entry<ByteString, ByteString> part = parts.get(records.size());
    log.append(
        part.getKey(),
        part.getValue(),
        record -> {
          if (record.isPresent()) {
            records.add(record.get());
            appendParts(id, parts, records, completion);
          } else {
            records.forEach(log::release);
            completion.accept(false);
          }
        });
  }

  /** {@code completion} gets the snapshot, or empty if it is absent or unreadable. */
  void readTable(long id, Consumer<Optional<ByteString>> completion) {
    List<StoredRecord> records = recordsById.get(id);
    if (records == null) {
      completion.accept(Optional.empty());
    } else {
      readParts(id, records, new ArrayList<>(), completion);
    }
  }

  private void readParts(
      long id,
      List<StoredRecord> records,
      List<ByteString> values,
      Consumer<Optional<ByteString>> completion) {
    if (values.size() == records.size()) {
      unreadableIds.remove(id);
      completion.accept(Optional.of(ByteString.copyFrom(values)));
    } else if (!isCurrent(id, records)) {
      completion.accept(Optional.empty());
    } else {
      log.read(
          records.get(values.size()),
          value -> {
            if (value.isPresent()) {
              values.add(value.get());
              readParts(id, records, values, completion);
            } else {
              markUnreadable(id, records);
              completion.accept(Optional.empty());
            }
          });
    }
  }

  void releaseTable(long id) {
    fragmentsById.removeAll(id).forEach(log::release);
    unreadableIds.remove(id);
    Objects.requireNonNullElse(recordsById.remove(id), List.<StoredRecord>of())
        .forEach(log::release);
  }

  void poll(long nowNanos) {
    scrubber.poll(nowNanos);
  }

  @SuppressWarnings("ReferenceEquality") // A replacement has another list.
  private boolean isCurrent(long id, List<StoredRecord> records) {
    return recordsById.get(id) == records;
  }

  private void markUnreadable(long id, List<StoredRecord> records) {
    if (isCurrent(id, records)) {
      unreadableIds.add(id);
    }
  }

  private Iterator<Scrubber.Target> startScrubPass() {
    record Part(long id, List<StoredRecord> records, StoredRecord record) {}
    List<Part> parts = new ArrayList<>();
    recordsById.forEach(
        (id, records) -> records.forEach(record -> parts.add(new Part(id, records, record))));
    return parts.stream()
        .filter(part -> isCurrent(part.id(), part.records()))
        .map(
            part ->
                new Scrubber.Target(part.record(), () -> markUnreadable(part.id(), part.records())))
        .iterator();
  }

  /** Selects one record for each part of a complete table. The others are fragments. */
  private void recoverTables(List<StoredRecord> recovered) {
    Map<Long, Map<Integer, StoredRecord>> partsById = new TreeMap<>();
    for (StoredRecord record : recovered) {
      TablePart key = parseKey(record);
      partsById.computeIfAbsent(key.getId(), _ -> new HashMap<>()).put(key.getOffset(), record);
    }
    Set<StoredRecord> keptRecords = Sets.newIdentityHashSet();
    partsById.forEach(
        (id, partsByOffset) -> {
          List<StoredRecord> records = new ArrayList<>();
          int offset = 0;
          while (partsByOffset.containsKey(offset)) {
            records.add(partsByOffset.get(offset));
            offset += records.getLast().getValueBytes();
          }
          if (!records.isEmpty() && offset == parseKey(records.getFirst()).getTotalBytes()) {
            recordsById.put(id, records);
            keptRecords.addAll(records);
          }
        });
    recovered.stream()
        .filter(record -> !keptRecords.contains(record))
        .forEach(record -> fragmentsById.put(parseKey(record).getId(), record));
  }

  private static TablePart parseKey(StoredRecord record) {
    return Protobufs.parseMessage(TablePart.parser(), record.getKey());
  }
}
