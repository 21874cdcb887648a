package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The offsets from which reconciliations have continued a topic with another history of its
 * cluster. A reconciliation compares no record below its first offset, which is right only if the
 * cluster has each of these histories that starts below it. They are stored in the {@link
 * PositionTopic}.
 */
final class EarlierReconciliations {
  private final TopicPartition partition;

  /** The first offset follows. No subscription's name starts so. */
  private final String keyPrefix;

  private final NavigableMap<Long, ConsumerRecord<byte[], byte[]>> recordsByOffset =
      new TreeMap<>();

  EarlierReconciliations(PositionOwner owner, PositionTopic topic) {
    this.partition = topic.getPartition();
    this.keyPrefix = "\0reconciled/" + owner.clusterId() + "/" + topic.getName() + "\0";
  }

  /** Applies the next record of the position topic. */
  void applyRecord(ConsumerRecord<byte[], byte[]> record) {
    String key = record.key() == null ? "" : new String(record.key(), UTF_8);
    if (key.startsWith(keyPrefix)) {
      long offset = Long.parseLong(key.substring(keyPrefix.length()));
      recordsByOffset.tailMap(offset).clear(); // It has compared the records of those histories.
      recordsByOffset.put(offset, record);
    }
  }

  /** Returns the offset from which the topic has another history, at most {@code firstOffset}. */
  long findDivergence(MatchedRecords history, long firstOffset) throws InterruptedException {
    for (var entry : recordsByOffset.headMap(firstOffset).entrySet()) {
      ConsumerRecord<byte[], byte[]> record = entry.getValue();
      if (!history.isCurrentHistory(
          firstOffset, new String(record.value(), UTF_8), record.headers())) {
        return entry.getKey();
      }
    }
    return firstOffset;
  }

  void storeReconciliation(
      TransactionWriter writer, long offset, String historyToken, ReconciliationMarker marker) {
    writer.writeRecords(
        List.of(
            new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                (keyPrefix + offset).getBytes(UTF_8),
                historyToken.getBytes(UTF_8),
                marker.encodeHeaders())));
  }
}
