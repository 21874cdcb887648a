package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/**
 * Writes again the results of {@code share} that are below the position, but aborted in the topic.
 *
 * <p>If Kafka has omitted a commit marker (see {@link TransactionRepair}), and the writer's next
 * transaction on that partition is aborted, then so are the committed results. The partition has
 * then had a new leader epoch since the position's stable offset, and the results follow that
 * offset.
 */
record AbortedResults(ExportServices services, PositionCheck check, Assignment share) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private record OffsetRange(long startOffset, long endOffset) {}

  /** {@code sample} must follow the fencing of the earlier writers. */
  void rewriteResults(TransactionWriter writer, TopicSample sample) throws InterruptedException {
    Map<TopicPartition, OffsetRange> ranges = findUnverifiedRanges(sample);
    if (ranges.isEmpty()) {
      return;
    }
    ConnectorListener listener = services.selector().listener();
    SortedMap<Long, ProducerRecord<byte[], byte[]>> results = new TreeMap<>();
    try {
      long[] committedOffsets = readCommittedOffsets(ranges);
      scanResults(
          services.kafka().createUncommittedConsumer(),
          ranges,
          (offset, record) -> {
            if (Arrays.binarySearch(committedOffsets, offset) < 0) {
              results.put(
                  offset,
                  new ProducerRecord<>(
                      record.topic(),
                      record.partition(),
                      record.key(),
                      record.value(),
                      record.headers()));
            }
          });
    } catch (TopicAuthorizationException _) {
      listener.onWarning(
          "the partitions %s have had another leader; without Read on the topic, the export cannot check that Kafka has kept its last commits"
              .formatted(ranges.keySet()));
      return;
    }
    if (!results.isEmpty()) {
      writer.writeRecords(List.copyOf(results.values()));
      listener.onWarning(
          "Kafka lost a commit marker in topic '%s' and aborted %d results; the export has written them again"
              .formatted(check.topic(), results.size()));
    }
  }

  /**
   * Returns the sorted offsets of the committed results, whose records need not fit into the heap.
   * This scan precedes the uncommitted one, so a result that Kafka deletes meanwhile is not
   * repeated.
   */
  private long[] readCommittedOffsets(Map<TopicPartition, OffsetRange> ranges) {
    LongStream.Builder offsets = LongStream.builder();
    scanResults(services.kafka().createConsumer(), ranges, (offset, _) -> offsets.add(offset));
    return offsets.build().sorted().toArray();
  }

  private Map<TopicPartition, OffsetRange> findUnverifiedRanges(TopicSample sample) {
    TopicPosition ends = TopicPosition.decodeCursor(sample.endOffsets());
    Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
    for (int shard : share.listShards(ExportPosition.SHARD_COUNT).toArray()) {
      ByteString cursor = check.position().getRecord(shard).history().sample().stableOffsets();
      TopicPosition stableOffsets = new TopicPosition(ends.getTopicId());
      stableOffsets.loadCursor(cursor);
      for (int partition = 0; partition < stableOffsets.getPartitionCount(); partition++) {
        OffsetAndMetadata stable = stableOffsets.getNextOffset(partition);
        OffsetAndMetadata end = ends.getNextOffset(partition);
        if (TopicPosition.getEpoch(end) > TopicPosition.getEpoch(stable)
            && end.offset() > stable.offset()) {
          ranges.merge(
              new TopicPartition(check.topic(), partition),
              new OffsetRange(stable.offset(), end.offset()),
              (first, second) -> first.startOffset < second.startOffset ? first : second);
        }
      }
    }
    return ranges;
  }

  /** Passes each exported result of the share with its offset, and closes {@code consumer}. */
  private void scanResults(
      Consumer<byte[], byte[]> consumer,
      Map<TopicPartition, OffsetRange> ranges,
      BiConsumer<Long, ConsumerRecord<byte[], byte[]>> action) {
    try {
      consumer.assign(ranges.keySet());
      Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(ranges.keySet());
      ranges.forEach(
          (partition, range) ->
              consumer.seek(
                  partition,
                  Math.max(
                      range.startOffset, Objects.requireNonNull(firstOffsets.get(partition)))));
      while (ranges.entrySet().stream()
          .anyMatch(range -> consumer.position(range.getKey()) < range.getValue().endOffset)) {
        for (var record : KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          if (isExportedResult(record)) {
            action.accept(ResultJson.decodeOffset(record.value()), record);
          }
        }
      }
    } finally {
      KafkaClients.closeConsumer(consumer);
    }
  }

  private boolean isExportedResult(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null || !ResultJson.isResult(record.value())) {
      return false;
    }
    int shard = ExportPosition.computeShard(record.key());
    long offset = ResultJson.decodeOffset(record.value());
    return share.includesShard(shard)
        && offset < check.position().getNextOffset(shard)
        && services.positionTopic().isNamedBy(record.headers(), !check.hasStreamFilter())
        && check.owner().isOwnResult(record.headers(), offset);
  }
}
