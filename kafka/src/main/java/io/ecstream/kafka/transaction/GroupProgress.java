package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Checks whether a consumer group has committed the records of its inputs. For one thread. */
public final class GroupProgress implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final Admin admin;
  private final String groupId;
  private final GroupInputs inputs;
  private final Consumer<byte[], byte[]> consumer;

  /** The offsets up to which a partition has only transaction markers and aborted records. */
  private final Map<TopicPartition, Gap> gaps = new HashMap<>();

  private record Gap(long firstOffset, long endOffset) {}

  public GroupProgress(KafkaClients kafka, Admin admin, String groupId, GroupInputs inputs) {
    this(kafka.createSeekingConsumer(), admin, groupId, inputs);
  }

  GroupProgress(
      Consumer<byte[], byte[]> consumer, Admin admin, String groupId, GroupInputs inputs) {
    this.admin = admin;
    this.groupId = groupId;
    this.inputs = inputs;
    this.consumer = consumer;
  }

  public Map<TopicPartition, Long> fetchInputEndOffsets() throws InterruptedException {
    return inputs.fetchOffsets(OffsetSpec.latest());
  }

  /** For a further {@code topic} that the group reads. */
  public Map<TopicPartition, Long> fetchTopicEndOffsets(String topic) throws InterruptedException {
    var descriptions =
        KafkaClients.awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).values();
    return inputs.fetchOffsets(descriptions, OffsetSpec.latest());
  }

  @Override
  public void close() {
    consumer.close();
  }

  /**
   * Returns false only if the group has committed every record below {@code endOffsets}. A fetch
   * can span calls, but a call with other partitions discards it.
   */
  public boolean hasUnconsumedRecord(Map<TopicPartition, Long> endOffsets)
      throws InterruptedException {
    var committedOffsets =
        KafkaClients.awaitResult(
            admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata());
    Set<TopicPartition> partitions = new HashSet<>();
    endOffsets.forEach(
        (partition, endOffset) -> {
          var committed = committedOffsets.get(partition);
          long firstOffset = committed == null ? 0 : committed.offset();
          Gap gap = gaps.get(partition);
          if (gap == null || gap.firstOffset != firstOffset) {
            gaps.put(partition, new Gap(firstOffset, firstOffset));
          }
          if (getGap(partition).endOffset < endOffset) {
            partitions.add(partition);
          }
        });
    return hasRecord(partitions, endOffsets);
  }

  /**
   * Kafka Streams commits no offset for a partition in which it finds no record, so a committed
   * offset can stay below the end. This extends the gaps of all {@code partitions} in the same
   * fetches, and removes those that reach their end. Also returns true if a poll extends none.
   */
  private boolean hasRecord(Set<TopicPartition> partitions, Map<TopicPartition, Long> endOffsets) {
    while (!partitions.isEmpty()) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, getGap(partition).endOffset));
      ConsumerRecords<byte[], byte[]> polled = pollRecords();
      boolean hasExtendedGap = false;
      for (TopicPartition partition : partitions) {
        List<ConsumerRecord<byte[], byte[]>> records = polled.records(partition);
        long offset =
            records.isEmpty() ? consumer.position(partition) : records.getFirst().offset();
        Gap gap = getGap(partition);
        hasExtendedGap |= offset > gap.endOffset;
        gaps.put(partition, new Gap(gap.firstOffset, offset));
      }
      partitions.removeIf(
          partition ->
              getGap(partition).endOffset >= Objects.requireNonNull(endOffsets.get(partition)));
      if (!hasExtendedGap || !Collections.disjoint(partitions, polled.partitions())) {
        return true;
      }
    }
    return false;
  }

  private ConsumerRecords<byte[], byte[]> pollRecords() {
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      // The group's own consumer reports the deletion, unless the group started after it.
      consumer.beginningOffsets(e.partitions()).forEach(consumer::seek);
      return ConsumerRecords.empty();
    }
  }

  private Gap getGap(TopicPartition partition) {
    return Objects.requireNonNull(gaps.get(partition));
  }
}
