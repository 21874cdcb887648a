package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.MAX_FETCH_TIMEOUT_NANOS;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.TableSnapshot;
import io.ecstream.core.model.WeightTable;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.FetchTable;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.TablePart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the tables that this node has in memory or on disk, for itself and for the nodes that
 * fetch them. It keeps the bytes for the further parts of a fetch.
 */
final class TableSupplier {
  /** Bounds the memory for fetches. Requested tables do not count. */
  private static final int MAX_UNPINNED_COUNT = 3;

  /** With a {@code baseId} of 0, the bytes are a snapshot, and otherwise the changes since then. */
  private record Key(long id, long baseId) {}

  private static final class Encoding {
    final List<Consumer<Optional<ByteString>>> waiters = new ArrayList<>();
    @Nullable ByteString bytes;
    long useNanos;
  }

  private final Environment environment;
  private final TableStore store;
  private final TableCache cache;
  private final int partBytes;

  /** The least recently used is first. */
  private final SequencedMap<Key, Encoding> encodings = new LinkedHashMap<>();

  /** The nodes whose request waits for an encoding, so that its repeats get no second answer. */
  private final Set<Map.Entry<String, FetchTable>> waitingRequests = new HashSet<>();

  TableSupplier(Environment environment, TableStore store, TableCache cache) {
    this.environment = environment;
    this.store = store;
    this.cache = cache;
    partBytes = TableParts.selectPartBytes(environment);
  }

  /** Returns whether {@link #readSnapshot} is expected to succeed. */
  boolean hasTable(long id) {
    return encodings.containsKey(new Key(id, 0))
        || cache.findTable(id) != null
        || store.isSynced(id);
  }

  /** {@code completion} gets empty if this node lacks the table, and may run within this call. */
  void readSnapshot(long id, Consumer<Optional<ByteString>> completion) {
    WeightTable table = cache.findTable(id);
    readEncoding(
        new Key(id, 0),
        table == null
            ? consumer -> store.readTable(id, consumer)
            : consumer -> environment.compute(() -> Optional.of(encodeSnapshot(table)), consumer),
        completion);
  }

  /**
   * Keeps {@code snapshot}, which this node has fetched and verified, like one that it has read.
   */
  void addSnapshot(long id, ByteString snapshot) {
    readEncoding(new Key(id, 0), consumer -> consumer.accept(Optional.of(snapshot)), _ -> {});
  }

  void handleFetch(String senderId, FetchTable request) {
    Map.Entry<String, FetchTable> waiter = Map.entry(senderId, request);
    if (!waitingRequests.add(waiter)) {
      return;
    }
    BiConsumer<Long, Optional<ByteString>> responder =
        (baseId, bytes) -> {
          waitingRequests.remove(waiter);
          TablePart part = createPart(request, baseId, bytes);
          environment
              .getNetwork()
              .send(senderId, NodeMessage.newBuilder().setTablePart(part).build());
        };
    readChanges(
        request,
        changes -> {
          if (changes.isPresent() || (request.getBaseId() != 0 && request.getOffset() != 0)) {
            responder.accept(request.getBaseId(), changes);
          } else {
            readSnapshot(request.getId(), snapshot -> responder.accept(0L, snapshot));
          }
        });
  }

  /** Drops the bytes that no fetch has used recently, except the snapshots of {@code isPinned}. */
  void evictEncodings(LongPredicate isPinned, long nowNanos) {
    int unpinnedCount = 0;
    for (var entries = encodings.reversed().entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Key, Encoding> entry = entries.next();
      if (entry.getValue().bytes != null
          && !(entry.getKey().baseId() == 0 && isPinned.test(entry.getKey().id()))
          && (++unpinnedCount > MAX_UNPINNED_COUNT
              || nowNanos - entry.getValue().useNanos > MAX_FETCH_TIMEOUT_NANOS)) {
        entries.remove();
      }
    }
    chargeEncodings();
  }

  private void chargeEncodings() {
    environment
        .getMemory()
        .getBudget(MemoryUse.TABLE_SNAPSHOTS)
        .setBytes(
            encodings.values().stream()
                .mapToLong(encoding -> encoding.bytes == null ? 0 : encoding.bytes.size())
                .sum());
  }

  private TablePart createPart(FetchTable request, long baseId, Optional<ByteString> bytes) {
    return bytes
        .filter(content -> request.getOffset() >= 0 && request.getOffset() <= content.size())
        .map(
            content ->
                TableParts.createPart(request.getId(), content, request.getOffset(), partBytes))
        .orElseGet(() -> TablePart.newBuilder().setId(request.getId()).setIsMissing(true))
        .setBaseId(baseId)
        .build();
  }

  private void readChanges(FetchTable request, Consumer<Optional<ByteString>> completion) {
    if (request.getBaseId() == 0) {
      completion.accept(Optional.empty());
      return;
    }
    WeightTable table = cache.findTable(request.getId());
    WeightTable base = cache.findTable(request.getBaseId());
    readEncoding(
        new Key(request.getId(), request.getBaseId()),
        table == null || base == null
            ? consumer -> consumer.accept(Optional.empty())
            : consumer ->
                environment.compute(
                    () ->
                        Optional.ofNullable(table.encodeChangesSince(base))
                            .map(UnsafeByteOperations::unsafeWrap),
                    consumer),
        completion);
  }

  /** Runs {@code encoder} unless the bytes of {@code key} exist or are being produced. */
  private void readEncoding(
      Key key,
      Consumer<Consumer<Optional<ByteString>>> encoder,
      Consumer<Optional<ByteString>> completion) {
    Encoding existing = encodings.get(key);
    Encoding encoding = Objects.requireNonNullElseGet(existing, Encoding::new);
    encodings.putLast(key, encoding);
    encoding.useNanos = environment.getNanoTime();
    if (encoding.bytes != null) {
      completion.accept(Optional.of(encoding.bytes));
      return;
    }
    encoding.waiters.add(completion);
    if (existing == null) {
      encoder.accept(bytes -> finishEncoding(key, encoding, bytes));
    }
  }

  private void finishEncoding(Key key, Encoding encoding, Optional<ByteString> bytes) {
    encoding.bytes = bytes.orElse(null);
    encoding.useNanos = environment.getNanoTime();
    if (bytes.isEmpty()) {
      encodings.remove(key);
    }
    chargeEncodings();
    encoding.waiters.forEach(waiter -> waiter.accept(bytes));
    encoding.waiters.clear();
  }

  private static ByteString encodeSnapshot(WeightTable table) {
    ByteString snapshot = UnsafeByteOperations.unsafeWrap(TableSnapshot.encodeTable(table));
    Preconditions.checkState(
        TableParts.isSnapshotOf(table.getReference().id(), snapshot),
        "the hashed weights in memory do not have their digest: %s",
        table.getReference());
    return snapshot;
  }
}
