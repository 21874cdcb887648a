package io.ecstream.kafka.export;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Range;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.transaction.TransactionInspector;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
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

  /** {@code sample} must follow the fencing of the earlier writers. */
  void rewriteResults(TransactionWriter writer, TopicSample sample) throws InterruptedException {
    Table<TopicPartition, Integer, Range<Long>> ranges = findUnverifiedRanges(sample);
    if (ranges.isEmpty()) {
      return;
    }
    waitForOpenTransactions(ranges.rowKeySet());
    SortedMap<Long, ConsumerRecord<byte[], byte[]>> results = new TreeMap<>();
    try {
      long[] committedOffsets = readCommittedOffsets(ranges);
      scanResults(
          services.kafka().createUncommittedConsumer(),
          ranges,
          (offset, record) -> {
            if (Arrays.binarySearch(committedOffsets, offset) < 0) {
              results.put(offset, record);
            }
          });
    } catch (TopicAuthorizationException e) {
      throw new KafkaException(
          "the partitions %s have had another leader, so the export must check that Kafka has kept its last commits; grant it Read on topic '%s' again"
              .formatted(ranges.rowKeySet(), check.topic()),
          e);
    }
    writeResults(writer, results.values());
  }

  /**
   * For a position without stable offsets, whose results may lack {@link
   * PositionOwner#CLUSTER_HEADER}. Writes the lost results, and then throws if others may be lost.
   */
  void rewriteResultsOfWholeTopic(TransactionWriter writer) throws InterruptedException {
    List<TopicPartition> partitions =
        KafkaClients.describeTopic(services.admin(), check.topic()).partitions().stream()
            .map(info -> new TopicPartition(check.topic(), info.partition()))
            .toList();
    waitForOpenTransactions(Set.copyOf(partitions));
    AbortedResultSearch.Findings findings =
        new AbortedResultSearch(
                services.kafka(), partitions, record -> isBelowPosition(record, true))
            .searchTopic();
    writeResults(
        writer,
        findings.lostResults().stream()
            .sorted(Comparator.comparingLong(record -> ResultJson.decodeOffset(record.value())))
            .toList());
    if (!findings.uncertainResults().isEmpty()) {
      ConsumerRecord<byte[], byte[]> first = findings.uncertainResults().getFirst();
      throw new IllegalArgumentException(
          "topic '%s' has %d aborted results without a committed copy, such as in partition %d at offset %d. Their events may have other results, as after a restore, or Kafka may have deleted the copies, so --migrate cannot write them again. A consumer with isolation.level=read_uncommitted can read them. To continue without them, run the export once with --reconcile instead"
              .formatted(
                  check.topic(),
                  findings.uncertainResults().size(),
                  first.partition(),
                  first.offset()));
    }
  }

  private void writeResults(
      TransactionWriter writer, Collection<ConsumerRecord<byte[], byte[]>> results) {
    if (results.isEmpty()) {
      return;
    }
    writer.writeRecords(
        results.stream()
            .map(
                record ->
                    new ProducerRecord<>(
                        record.topic(),
                        record.partition(),
                        record.key(),
                        record.value(),
                        record.headers()))
            .toList());
    services
        .listener()
        .onWarning(
            "Kafka lost a commit marker in topic '%s' and aborted %d results; the export has written them again"
                .formatted(check.topic(), results.size()));
  }

  /**
   * Throws if a transaction stays open, which would block the scan for ever. Kafka replaces a
   * writer's producer id after 32,767 transactions, and {@link TransactionRepair} cannot end a
   * transaction of the former id.
   */
  private void waitForOpenTransactions(Set<TopicPartition> partitions) throws InterruptedException {
    Duration timeout = services.kafka().getMarkerTimeout();
    List<TopicPartition> blocked =
        TransactionInspector.inspectTopic(services.admin(), check.topic())
            .findBlockedPartitions(partitions, timeout);
    if (!blocked.isEmpty()) {
      throw new KafkaException(
          "the partitions %s have had an open transaction for %d s that this export cannot end, as when Kafka loses a marker and then replaces the producer id. End it with 'kafka-transactions.sh find-hanging' and 'abort'; the export then writes its aborted results again"
              .formatted(blocked, timeout.toSeconds()));
    }
  }

  /**
   * Returns the sorted offsets of the committed results, whose records need not fit into the heap.
   * This scan precedes the uncommitted one, so a result that Kafka deletes meanwhile is not
   * repeated.
   */
  private long[] readCommittedOffsets(Table<TopicPartition, Integer, Range<Long>> ranges) {
    LongStream.Builder offsets = LongStream.builder();
    scanResults(services.kafka().createConsumer(), ranges, (offset, _) -> offsets.add(offset));
    return offsets.build().sorted().toArray();
  }

  /**
   * Returns a range by partition and shard. An aborted result below its own shard's range can have
   * its committed copy in another partition, if the partition count has grown.
   */
  private Table<TopicPartition, Integer, Range<Long>> findUnverifiedRanges(TopicSample sample) {
    TopicPosition ends = TopicPosition.decodeCursor(sample.endOffsets());
    Table<TopicPartition, Integer, Range<Long>> ranges = HashBasedTable.create();
    for (int shard : share.listShards(ExportPosition.SHARD_COUNT).toArray()) {
      ByteString cursor = check.position().getRecord(shard).history().sample().stableOffsets();
      TopicPosition stableOffsets = new TopicPosition(ends.getTopicId());
      if (!stableOffsets.loadCursor(cursor)) {
        continue;
      }
      for (int partition = 0; partition < ends.getPartitionCount(); partition++) {
        // The producer can find an added partition before the sample has it.
        if (partition == stableOffsets.getPartitionCount()) {
          stableOffsets.addPartition(0);
        }
        OffsetAndMetadata stable = stableOffsets.getNextOffset(partition);
        OffsetAndMetadata end = ends.getNextOffset(partition);
        if (TopicPosition.getEpoch(end) > TopicPosition.getEpoch(stable)
            && end.offset() > stable.offset()) {
          ranges.put(
              new TopicPartition(check.topic(), partition),
              shard,
              Range.closedOpen(stable.offset(), end.offset()));
        }
      }
    }
    return ranges;
  }

  /** Passes each exported result in {@code ranges} with its offset, and closes {@code consumer}. */
  private void scanResults(
      Consumer<byte[], byte[]> consumer,
      Table<TopicPartition, Integer, Range<Long>> ranges,
      BiConsumer<Long, ConsumerRecord<byte[], byte[]>> action) {
    Map<TopicPartition, Range<Long>> spans = new HashMap<>();
    ranges.cellSet().forEach(cell -> spans.merge(cell.getRowKey(), cell.getValue(), Range::span));
    try {
      consumer.assign(spans.keySet());
      Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(spans.keySet());
      spans.forEach(
          (partition, span) ->
              consumer.seek(
                  partition,
                  Math.max(
                      span.lowerEndpoint(), Objects.requireNonNull(firstOffsets.get(partition)))));
      while (spans.entrySet().stream()
          .anyMatch(span -> consumer.position(span.getKey()) < span.getValue().upperEndpoint())) {
        for (var record : KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          if (isExportedResult(record, ranges)) {
            action.accept(ResultJson.decodeOffset(record.value()), record);
          }
        }
      }
    } finally {
      KafkaClients.closeConsumer(consumer);
    }
  }

  private boolean isExportedResult(
      ConsumerRecord<byte[], byte[]> record, Table<TopicPartition, Integer, Range<Long>> ranges) {
    if (record.key() == null || !ResultJson.isResult(record.value())) {
      return false;
    }
    int shard = ExportPosition.computeShard(record.key());
    Range<Long> range = ranges.get(new TopicPartition(record.topic(), record.partition()), shard);
    // A writer whose position names its owner marks each result.
    return range != null && range.contains(record.offset()) && isBelowPosition(record, false);
  }

  /** Returns whether the result {@code record} is of this export, and below its position. */
  private boolean isBelowPosition(ConsumerRecord<byte[], byte[]> record, boolean includesUnmarked) {
    int shard = ExportPosition.computeShard(record.key());
    return ResultJson.decodeOffset(record.value()) < check.position().getNextOffset(shard)
        && services.positionTopic().isNamedBy(record.headers(), !check.hasStreamFilter())
        && check.owner().isOwnResult(record.headers()).orElse(includesUnmarked);
  }
}
