package io.ecstream.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Detects a log that has another record in place of the last one that was read. Kafka reuses both
 * offsets and leader epochs after it was restored from a backup, so its consumer accepts such a
 * log. A restore ends every connection, so each partition is verified once per new connection of
 * the consumer. For one thread.
 */
final class ReplacementCheck {
  private final GapInspector inspector;
  private final Metric connectionCount;
  private final Map<Integer, RecordFingerprint> lastRecords = new HashMap<>();

  /** By partition, the value of {@link #connectionCount} before its last verification. */
  private final Map<Integer, Object> verifiedConnectionCounts = new HashMap<>();

  ReplacementCheck(Consumer<?, ?> consumer, GapInspector inspector) {
    this.inspector = inspector;
    this.connectionCount =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
  }

  void setLastRecord(int partition, RecordFingerprint record) {
    lastRecords.put(partition, record);
  }

  /** Removes the last record unless it precedes {@code nextOffset}, as after a truncation. */
  void setNextOffset(int partition, long nextOffset) {
    lastRecords.computeIfPresent(partition, (_, last) -> last.offset() < nextOffset ? last : null);
  }

  /**
   * Call it after each poll that has advanced {@code partition}.
   *
   * @throws RetriableException after a delay, if the partition's leader does not serve the offset
   */
  boolean isLastRecordReplaced(int partition) throws InterruptedException {
    Object count = connectionCount.metricValue();
    RecordFingerprint lastRecord = lastRecords.get(partition);
    boolean isReplaced =
        lastRecord != null
            && !count.equals(verifiedConnectionCounts.get(partition))
            && inspector.hasOtherRecord(partition, lastRecord);
    verifiedConnectionCounts.put(partition, count);
    return isReplaced;
  }
}
