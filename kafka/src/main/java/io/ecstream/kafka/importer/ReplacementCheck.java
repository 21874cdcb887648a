package io.ecstream.kafka.importer;

import io.ecstream.kafka.loss.GapInspector;
import io.ecstream.kafka.loss.RecordFingerprint;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Detects a log that has another record in place of the last one that was read. Kafka reuses both
 * offsets and leader epochs after it was restored from a backup, so its consumer accepts such a
 * log. A restore ends every connection, so each partition is verified once per new connection of
 * the consumer. For one thread.
 */
final class ReplacementCheck {
  /**
   * The result of a poll's check.
   *
   * @param isLastRecordReplaced the log has another record in place of the last accepted one
   * @param isLastRecordRemoved the log lacks that record, but has records that were not compared
   * @param needsRefetch the polled or still buffered records may be those of a replaced log
   */
  record Verdict(boolean isLastRecordReplaced, boolean isLastRecordRemoved, boolean needsRefetch) {}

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
   * Call it after each poll that has advanced {@code partition}. The consumer may have fetched
   * {@code records} before its new connection.
   *
   * @param nextOffset the position before the poll
   * @param isPollFull the poll has max.poll.records records, so more can remain in the buffer
   * @throws RetriableException after a delay, if the partition's leader does not serve the offset
   */
  Verdict checkPoll(
      int partition,
      long nextOffset,
      List<ConsumerRecord<byte[], ByteBuffer>> records,
      boolean isPollFull)
      throws InterruptedException {
    Object count = connectionCount.metricValue();
    if (count.equals(verifiedConnectionCounts.get(partition))) {
      return new Verdict(false, false, false);
    }
    boolean needsRefetch =
        isPollFull
            || (!records.isEmpty()
                && inspector.hasOtherRecord(
                    partition, RecordFingerprint.hashRecord(records.getLast())));
    RecordFingerprint lastRecord = lastRecords.get(partition);
    boolean isReplaced = false;
    boolean isRemoved = false;
    if (lastRecord != null) {
      Optional<RecordFingerprint> found =
          inspector.fetchFingerprint(partition, lastRecord.offset());
      isReplaced = found.isPresent() && !found.get().equals(lastRecord);
      // If the record at nextOffset is missing too, the check of the gaps reports that loss.
      isRemoved =
          found.isEmpty()
              && !(inspector.isDeleted(partition, lastRecord.offset())
                  && inspector.lacksCommittedRecordBelow(partition, nextOffset))
              && inspector.fetchFingerprint(partition, nextOffset).isPresent();
    }
    verifiedConnectionCounts.put(partition, count);
    return new Verdict(isReplaced, isRemoved, needsRefetch);
  }
}
