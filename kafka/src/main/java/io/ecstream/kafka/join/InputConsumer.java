package io.ecstream.kafka.join;

import io.ecstream.kafka.JobTracker;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.transaction.GroupInputs;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The main consumer of Kafka Streams. It reports deleted, compacted and truncated records, and a
 * topic that was created again, which Kafka Streams would pass silently. That needs a reset policy
 * in the topology, with which Kafka Streams sets {@code auto.offset.reset=none}.
 */
final class InputConsumer extends KafkaConsumer<byte[], byte[]> {
  private static final long UNKNOWN_OFFSET = -1;

  private final GroupInputs inputs;
  private final JobTracker jobs;
  private final Function<String, LossReporter> lossesByTopic;
  private final Map<String, GroupLossDetector> detectorsByTopic;
  private final Consumer<Set<TopicPartition>> onAssignment;

  /** The position after the last poll. A rebalance or an aborted transaction makes it stale. */
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();

  /** Like {@link #nextOffsets}, with the leader epoch of the last record. */
  private final Map<TopicPartition, OffsetAndMetadata> readPositions = new HashMap<>();

  InputConsumer(
      Map<String, Object> settings,
      GroupInputs inputs,
      JobTracker jobs,
      Function<String, LossReporter> lossesByTopic,
      Map<String, GroupLossDetector> detectorsByTopic,
      Consumer<Set<TopicPartition>> onAssignment) {
    super(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    this.inputs = inputs;
    this.onAssignment = onAssignment;
    this.jobs = jobs;
    this.lossesByTopic = lossesByTopic;
    this.detectorsByTopic = detectorsByTopic;
  }

  @Override
  public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    try {
      return pollAndCheck(timeout);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** Kafka Streams calls this for partitions without a committed offset. */
  @Override
  public void seekToBeginning(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      if (inputs.containsTopic(partition.topic())) {
        seek(partition, inputs.getStartOffset(partition));
      } else {
        super.seekToBeginning(List.of(partition));
      }
    }
  }

  private ConsumerRecords<byte[], byte[]> pollAndCheck(Duration timeout)
      throws InterruptedException {
    try {
      ConsumerRecords<byte[], byte[]> records = super.poll(timeout);
      onAssignment.accept(assignment());
      checkTopicIds(records.nextOffsets().keySet());
      checkEpochs(records);
      checkGaps(records);
      // A record that was written after a job update must be decoded with the new job. Likewise
      // for the matches that a barrier releases, also in a process without an input partition.
      if (!records.isEmpty()) {
        jobs.refreshFormat();
      }
      return records;
    } catch (OffsetOutOfRangeException e) {
      checkTopicIds(e.partitions());
      for (TopicPartition partition : e.partitions()) {
        OffsetAndMetadata next =
            lossesByTopic.apply(partition.topic()).reportMissingOffset(this, partition, e);
        seek(partition, next);
        nextOffsets.put(partition, next.offset());
        readPositions.put(partition, new OffsetAndMetadata(next.offset()));
      }
      return ConsumerRecords.empty();
    }
  }

  /** The consumer would continue in a new topic at the offsets of the former one. */
  private void checkTopicIds(Set<TopicPartition> partitions) throws InterruptedException {
    List<String> topics =
        partitions.stream()
            .map(TopicPartition::topic)
            .distinct()
            .filter(inputs::containsTopic)
            .toList();
    while (!topics.isEmpty()) {
      try {
        inputs.describeSameTopics(topics);
        return;
      } catch (RetriableException _) {
        // The request timed out. The join waits for the brokers, as Kafka Streams does.
      }
    }
  }

  private void checkEpochs(ConsumerRecords<byte[], byte[]> records) throws InterruptedException {
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next :
        KafkaClients.findReadOffsets(records).entrySet()) {
      TopicPartition partition = next.getKey();
      GroupLossDetector detector = detectorsByTopic.get(partition.topic());
      while (detector != null) {
        try {
          OffsetAndMetadata previous = readPositions.get(partition);
          if (previous == null) {
            previous = committed(Set.of(partition)).get(partition);
          }
          if (previous != null) {
            detector.checkEpoch(partition.partition(), previous, next.getValue());
          }
          readPositions.put(partition, next.getValue());
          break;
        } catch (RetriableException _) {
          // Kafka Streams would continue after the records of this poll.
        }
      }
    }
  }

  private void checkGaps(ConsumerRecords<byte[], byte[]> records) throws InterruptedException {
    nextOffsets.keySet().retainAll(assignment());
    for (Map.Entry<TopicPartition, OffsetAndMetadata> end : records.nextOffsets().entrySet()) {
      checkPartitionGaps(end.getKey(), records.records(end.getKey()), end.getValue().offset());
      nextOffsets.put(end.getKey(), end.getValue().offset());
    }
  }

  private void checkPartitionGaps(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long endOffset)
      throws InterruptedException {
    long nextOffset = nextOffsets.getOrDefault(partition, UNKNOWN_OFFSET);
    boolean hasRewound = nextOffset > (records.isEmpty() ? endOffset : records.getFirst().offset());
    // The repartition topic has no detector.
    GroupLossDetector detector = detectorsByTopic.get(partition.topic());
    while (detector != null) {
      try {
        detector.checkGaps(
            partition.partition(),
            hasRewound ? UNKNOWN_OFFSET : nextOffset,
            () -> fetchStartOffset(partition),
            records,
            endOffset);
        return;
      } catch (RetriableException _) {
        // Kafka Streams would continue after the records of this poll.
      }
    }
  }

  /** Returns the offset at which the group resumes {@code partition}. */
  private long fetchStartOffset(TopicPartition partition) {
    OffsetAndMetadata committed = committed(Set.of(partition)).get(partition);
    return committed != null ? committed.offset() : inputs.getStartOffset(partition);
  }
}
