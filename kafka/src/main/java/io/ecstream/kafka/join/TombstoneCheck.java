package io.ecstream.kafka.join;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * Detects a local store that has missed tombstones, because Kafka removed them from the changelog
 * before the store was restored (KAFKA-19943). Such a store holds events that were already written.
 *
 * <p>The store has one sentinel key, which is replaced before a transaction's first deletion. Kafka
 * removes tombstones in the order of their offsets, so a store that missed any has also missed that
 * of its sentinel, and holds two. The age of its directory would not show this: after a kill, a
 * store returns to its last flush, which can be days older.
 */
final class TombstoneCheck {
  /** No id starts with this byte, which does not occur in UTF-8. */
  private static final byte SENTINEL_PREFIX = (byte) 0xff;

  private final KeyValueStore<byte[], byte[]> store;
  private final TaskId task;
  private final List<byte[]> sentinelKeys = new ArrayList<>();

  TombstoneCheck(KeyValueStore<byte[], byte[]> store, TaskId task) {
    this.store = store;
    this.task = task;
    try (KeyValueIterator<byte[], byte[]> range =
        store.range(createKey(0), createKey(Long.MAX_VALUE))) {
      range.forEachRemaining(pair -> sentinelKeys.add(pair.key));
    }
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
    sentinelKeys.add(createKey(uniqueNumber));
    store.put(sentinelKeys.getFirst(), new byte[] {JoinEntry.FORMAT});
  }

  private static byte[] createKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(SENTINEL_PREFIX).putLong(number).array();
  }
}
