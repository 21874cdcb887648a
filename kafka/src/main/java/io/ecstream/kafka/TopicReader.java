package io.ecstream.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Reads every partition of a topic from a {@link TopicPosition}, and never skips silently. */
final class TopicReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final Consumer<byte[], byte[]> consumer;
  private final ImportOptions options;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private final LossReporter losses;
  private final Map<TopicPartition, Long> initialEndOffsets;
  private long discoveryNanos;

  /** Null until a gap in the offsets needs it, and again after each discovery interval. */
  private @Nullable String cleanupPolicy;

  TopicReader(
      Admin admin,
      Consumer<byte[], byte[]> consumer,
      ImportOptions options,
      TopicPosition position,
      ConnectorListener listener)
      throws InterruptedException {
    this.admin = admin;
    this.consumer = consumer;
    this.options = options;
    this.position = position;
    this.listener = listener;
    this.losses = new LossReporter(options, listener);
    assignPartitions();
    this.initialEndOffsets = KafkaClients.fetchHighWatermarks(admin, consumer.assignment());
  }

  /**
   * Checks the position against each partition's log. A poll does so too, but none is needed to
   * reach the initial end if the log was truncated.
   */
  void validatePosition() throws InterruptedException {
    for (Map.Entry<TopicPartition, Long> end : initialEndOffsets.entrySet()) {
      long nextOffset = awaitValidatedOffset(end.getKey());
      if (nextOffset > end.getValue()) {
        throw losses.createTruncationException(end.getKey().partition(), nextOffset);
      }
    }
  }

  /** Tells the listener of each transaction that must end before the initial end is reached. */
  void reportOpenTransactions() {
    consumer
        .endOffsets(initialEndOffsets.keySet())
        .forEach(
            (partition, lastStableOffset) -> {
              if (lastStableOffset < initialEndOffsets.getOrDefault(partition, 0L)) {
                listener.onWarning(
                    "topic '%s', partition %d has an open transaction at offset %d; the import waits until it ends"
                        .formatted(options.topic(), partition.partition(), lastStableOffset));
              }
            });
  }

  /** Returns whether the position has passed the records that the topic had at the start. */
  boolean hasReachedInitialEnd() {
    return initialEndOffsets.entrySet().stream()
        .allMatch(
            end -> position.getNextOffset(end.getKey().partition()).offset() >= end.getValue());
  }

  /**
   * Returns further records, converted by {@code decoder}. The caller advances the position past
   * them before the next call, and calls {@link #checkGap} before each step.
   */
  <T> T pollRecords(Function<ConsumerRecords<byte[], byte[]>, T> decoder)
      throws InterruptedException {
    if (System.nanoTime() - discoveryNanos > DISCOVERY_INTERVAL.toNanos()) {
      cleanupPolicy = null;
      assignPartitions();
    }
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      if (records.nextOffsets().isEmpty()) {
        return decoder.apply(records);
      }
      // The consumer follows the name to a new topic, and its records carry no topic id. So the id
      // is requested after each poll, while the records are decoded.
      DescribeTopicsResult request = requestDescription();
      T decoded = decoder.apply(records);
      awaitSameTopic(request);
      return decoded;
    } catch (OffsetOutOfRangeException e) {
      handleMissingOffsets(e);
      return decoder.apply(ConsumerRecords.empty());
    }
  }

  /**
   * Checks the offsets from the position to {@code endOffset}, for which the consumer returned no
   * record. Without compaction they are transaction markers and aborted records. With it they can
   * also be removed events, which the consumer does not distinguish from those.
   */
  void checkGap(int partition, long endOffset) throws InterruptedException {
    long nextOffset = position.getNextOffset(partition).offset();
    if (nextOffset == endOffset) {
      return;
    }
    if (cleanupPolicy == null) {
      cleanupPolicy = KafkaClients.fetchCleanupPolicy(admin, options.topic());
    }
    if (cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      losses.reportCompaction(partition, nextOffset, endOffset);
    }
  }

  private DescribeTopicsResult requestDescription() {
    return admin.describeTopics(List.of(options.topic()));
  }

  /** Throws if the described topic's id is not that of the position. */
  private TopicDescription awaitSameTopic(DescribeTopicsResult request)
      throws InterruptedException {
    TopicDescription topic = KafkaClients.awaitDescription(request, options.topic());
    if (!topic.topicId().equals(position.getTopicId())) {
      throw new KafkaException(
          "topic '%s' was deleted and created again; import it under a new --producer-id"
              .formatted(options.topic()));
    }
    return topic;
  }

  /** Adds the partitions that are new to the consumer. */
  private void assignPartitions() throws InterruptedException {
    int partitionCount =
        Math.max(
            awaitSameTopic(requestDescription()).partitions().size(), position.getPartitionCount());
    discoveryNanos = System.nanoTime();
    if (partitionCount > TopicPosition.MAX_PARTITION_COUNT) {
      throw new KafkaException(
          "topic '%s' has %d partitions, the limit is %d"
              .formatted(options.topic(), partitionCount, TopicPosition.MAX_PARTITION_COUNT));
    }
    int assignedCount = consumer.assignment().size();
    if (assignedCount == partitionCount) {
      return;
    }
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(options.topic(), index))
            .toList();
    consumer.assign(partitions);
    List<TopicPartition> newPartitions = partitions.subList(assignedCount, partitionCount);
    // This also loads the leaders, without which seek defers the validation of an epoch to a poll.
    Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(newPartitions);
    boolean isFirstImport = position.getPartitionCount() == 0;
    for (TopicPartition partition : newPartitions) {
      if (partition.partition() == position.getPartitionCount()) {
        // Every record of a partition that is newer than the first import must be imported.
        position.addPartition(
            isFirstImport ? Objects.requireNonNull(firstOffsets.get(partition)) : 0);
      }
      consumer.seek(partition, position.getNextOffset(partition.partition()));
    }
  }

  private long awaitValidatedOffset(TopicPartition partition) throws InterruptedException {
    while (true) {
      try {
        return consumer.position(partition);
      } catch (LogTruncationException e) {
        handleMissingOffsets(e);
      }
    }
  }

  private void handleMissingOffsets(OffsetOutOfRangeException failure) throws InterruptedException {
    awaitSameTopic(requestDescription());
    failure
        .offsetOutOfRangePartitions()
        .forEach(
            (partition, offset) -> {
              OffsetAndMetadata next =
                  failure instanceof LogTruncationException truncation
                      ? handleTruncation(partition, offset, truncation)
                      : handleOffsetOutOfRange(partition, offset);
              consumer.seek(partition, next);
              position.setNextOffset(partition.partition(), next);
            });
  }

  private OffsetAndMetadata handleTruncation(
      TopicPartition partition, long offset, LogTruncationException truncation) {
    OffsetAndMetadata divergence = truncation.divergentOffsets().get(partition);
    if (divergence == null) {
      throw losses.createTruncationException(partition.partition(), offset);
    }
    losses.reportTruncation(partition.partition(), divergence.offset(), offset);
    return divergence;
  }

  private OffsetAndMetadata handleOffsetOutOfRange(TopicPartition partition, long offset) {
    long firstOffset =
        Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    if (offset >= firstOffset) {
      throw losses.createTruncationException(partition.partition(), offset);
    }
    losses.reportDeletion(partition.partition(), offset, firstOffset);
    return new OffsetAndMetadata(firstOffset);
  }
}
