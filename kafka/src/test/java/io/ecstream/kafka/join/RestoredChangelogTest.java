package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.api.Test;

/**
 * A store has an event that Kafka's backup lacks. After the restore, another process writes to the
 * changelog, and Kafka Streams applies its records from the store's offset on. That needs a process
 * that outlives the restore, since each start deletes the stores.
 */
class RestoredChangelogTest extends TopologyFixture {
  private static final long OTHER_SENTINEL_KEY = -Long.MAX_VALUE;

  @Test
  void discardsAStoreWithALostTick() {
    long backupSentinelKey = sendEventsAroundBackup(Duration.ofMillis(250));
    applySentinelReplacement(backupSentinelKey);

    assertThatThrownBy(this::checkStore).isInstanceOf(TaskCorruptedException.class);
  }

  /** Returns the key of the backup's sentinel. The lost event follows after {@code delay}. */
  private long sendEventsAroundBackup(Duration delay) {
    startJoin(1, false);
    sendEvent("a", "saved", 1);
    long sentinelKey;
    try (var sentinels = getStore().range(Long.MIN_VALUE, -1L)) {
      sentinelKey = sentinels.next().key;
    }
    driver.advanceWallClockTime(delay);
    sendEvent("a", "lost", 2);
    return sentinelKey;
  }

  private void applySentinelReplacement(long previousKey) {
    getStore().put(previousKey, null);
    getStore().put(OTHER_SENTINEL_KEY, new byte[] {RecordCodec.FORMAT});
  }

  private void checkStore() {
    TombstoneCheck.inspectArrivals(getStore(), new TaskId(1, 0)).requireCompleteStore();
  }

  private KeyValueStore<Long, byte[]> getStore() {
    return driver.getKeyValueStore("arrivals");
  }
}
