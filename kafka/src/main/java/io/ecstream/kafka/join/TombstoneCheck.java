package io.ecstream.kafka.join;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * Detects a local store that has missed tombstones, because Kafka removed them from the changelog
 * before the store was restored (KAFKA-19943). Such a store holds events that were already written.
 *
 * <p>The store has one sentinel key, which is replaced at the first change after each tick's start,
 * and thus before a transaction's first deletion. Kafka removes tombstones in the order of their
 * offsets, so a store that missed any has also missed that of its sentinel, and holds two. The age
 * of its directory would not show this: after a kill, a store returns to its last flush, which can
 * be days older.
 *
 * <p>A store also holds two if Kafka has lost the changelog's records that it has, as in a restore
 * of Kafka, and another process has reused their offsets. That process never deletes its sentinel.
 */
final class TombstoneCheck<K> {
  /** No id starts with this byte, which does not occur in UTF-8. */
  private static final byte SENTINEL_PREFIX = (byte) 0xff;

  private final KeyValueStore<K, byte[]> store;
  private final LongFunction<K> createKey;
  private final TaskId task;
  private final List<K> sentinelKeys = new ArrayList<>();

  private TombstoneCheck(
      KeyValueStore<K, byte[]> store,
      LongFunction<K> createKey,
      K firstKey,
      K lastKey,
      TaskId task) {
    this.store = store;
    this.createKey = createKey;
    this.task = task;
    try (KeyValueIterator<K, byte[]> range = store.range(firstKey, lastKey)) {
      range.forEachRemaining(pair -> sentinelKeys.add(pair.key));
    }
  }

  static TombstoneCheck<byte[]> inspectEntries(KeyValueStore<byte[], byte[]> store, TaskId task) {
    return new TombstoneCheck<>(
        store,
        TombstoneCheck::createEntryKey,
        createEntryKey(0),
        createEntryKey(Long.MAX_VALUE),
        task);
  }

  /**
   * Negative keys follow the arrivals in the store's order. They decrease, so a scan of the
   * arrivals ends at the current sentinel, before the tombstones of the earlier ones.
   */
  static TombstoneCheck<Long> inspectArrivals(KeyValueStore<Long, byte[]> store, TaskId task) {
    return new TombstoneCheck<>(store, number -> -number, Long.MIN_VALUE, -1L, task);
  }

  /** The exception makes Kafka Streams delete the task's stores and restore them in full. */
  void requireCompleteStore() {
    if (sentinelKeys.size() > 1) {
      throw new TaskCorruptedException(Set.of(task));
    }
  }

  boolean hasSentinel() {
    return !sentinelKeys.isEmpty();
  }

  /** {@code uniqueNumber} is positive, and was never used in this partition. */
  void replaceSentinel(long uniqueNumber) {
    requireCompleteStore();
    sentinelKeys.forEach(key -> store.put(key, null));
    sentinelKeys.clear();
    sentinelKeys.add(createKey.apply(uniqueNumber));
    store.put(sentinelKeys.getFirst(), new byte[] {RecordCodec.FORMAT});
  }

  private static byte[] createEntryKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(SENTINEL_PREFIX).putLong(number).array();
  }
}
