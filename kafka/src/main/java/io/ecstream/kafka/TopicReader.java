package io.ecstream.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads every partition of a topic from a {@link TopicPosition}, and never skips silently. */
final class TopicReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final Consumer<byte[], byte[]> consumer;
  private final ImportOptions options;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private final Map<TopicPartition, Long> initialEndOffsets;
  private long discoveryNanos;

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
    assignPartitions();
    this.initialEndOffsets = consumer.endOffsets(consumer.assignment());
  }

  /** Returns whether the position has passed the records that the topic had at the start. */
  boolean hasReachedInitialEnd() {
    return initialEndOffsets.entrySet().stream()
        .allMatch(end -> position.getNextOffset(end.getKey().partition()) >= end.getValue());
  }

  /** Returns further records. The caller advances the position past them before the next call. */
  ConsumerRecords<byte[], byte[]> pollRecords() throws InterruptedException {
    if (System.nanoTime() - discoveryNanos > DISCOVERY_INTERVAL.toNanos()) {
      assignPartitions();
    }
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      e.offsetOutOfRangePartitions().forEach(this::handleMissingOffset);
      return ConsumerRecords.empty();
    }
  }

  /** Adds the partitions that are new to the consumer. */
  private void assignPartitions() throws InterruptedException {
    TopicDescription topic = KafkaClients.describeTopic(admin, options.topic());
    discoveryNanos = System.nanoTime();
    if (!topic.topicId().equals(position.getTopicId())) {
      throw new KafkaException(
          "topic '%s' was deleted and created again; import it under a new --producer-id"
              .formatted(options.topic()));
    }
    int partitionCount = Math.max(topic.partitions().size(), position.getPartitionCount());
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
    for (TopicPartition partition : partitions.subList(assignedCount, partitionCount)) {
      if (partition.partition() == position.getPartitionCount()) {
        position.addPartition(fetchFirstOffset(partition));
      }
      consumer.seek(partition, position.getNextOffset(partition.partition()));
    }
  }

  private void handleMissingOffset(TopicPartition partition, long offset) {
    long firstOffset = fetchFirstOffset(partition);
    String location = "topic '%s', partition %d".formatted(options.topic(), partition.partition());
    if (offset >= firstOffset) {
      throw new KafkaException(
          "%s ends before offset %d, which was imported: Kafka has lost records; import the topic under a new --producer-id"
              .formatted(location, offset));
    }
    String problem =
        "%s: Kafka deleted offsets %d to %d before they were imported"
            .formatted(location, offset, firstOffset - 1);
    if (!options.skipsDeletedRecords()) {
      throw new KafkaException(problem + "; pass --skip-deleted to continue without them");
    }
    listener.onSkip(problem);
    consumer.seek(partition, firstOffset);
    position.setNextOffset(partition.partition(), firstOffset);
  }

  private long fetchFirstOffset(TopicPartition partition) {
    return Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
  }
}
