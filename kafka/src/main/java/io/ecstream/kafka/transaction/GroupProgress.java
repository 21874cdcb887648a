package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.SharedCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Waits for a consumer group to commit the records of its inputs. For one thread. */
public final class GroupProgress implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final Admin admin;
  private final String groupId;
  private final GroupInputs inputs;
  private final Consumer<byte[], byte[]> consumer;

  /** The offsets up to which a partition has only transaction markers and aborted records. */
  private final Map<TopicPartition, Gap> gaps = new HashMap<>();

  private record Gap(long firstOffset, long endOffset) {}

  public GroupProgress(KafkaClients kafka, Admin admin, String groupId, GroupInputs inputs) {
    this.admin = admin;
    this.groupId = groupId;
    this.inputs = inputs;
    this.consumer = kafka.createConsumer();
  }

  /** Returns when the group has committed every record that its inputs hold now. */
  public void waitUntilConsumed() throws InterruptedException {
    waitForEndOffsets(() -> inputs.fetchOffsets(OffsetSpec.latest()));
  }

  /** Like {@link #waitUntilConsumed}, for a further {@code topic} that the group reads. */
  public void waitUntilTopicConsumed(String topic) throws InterruptedException {
    var descriptions =
        KafkaClients.awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).values();
    waitForEndOffsets(() -> inputs.fetchOffsets(descriptions, OffsetSpec.latest()));
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void waitForEndOffsets(SharedCall.Call<Map<TopicPartition, Long>> endOffsetCall)
      throws InterruptedException {
    Map<TopicPartition, Long> endOffsets = endOffsetCall.fetchValue();
    while (hasUnconsumedRecord(endOffsets)) {
      Thread.sleep(CHECK_INTERVAL);
      // A truncation lowers an end offset.
      Map<TopicPartition, Long> currentOffsets = endOffsetCall.fetchValue();
      endOffsets.replaceAll(
          (partition, offset) -> Math.min(offset, currentOffsets.getOrDefault(partition, offset)));
    }
  }

  private boolean hasUnconsumedRecord(Map<TopicPartition, Long> endOffsets)
      throws InterruptedException {
    var committedOffsets =
        KafkaClients.awaitResult(
            admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata());
    for (Map.Entry<TopicPartition, Long> end : endOffsets.entrySet()) {
      var committed = committedOffsets.get(end.getKey());
      if (hasRecord(end.getKey(), committed == null ? 0 : committed.offset(), end.getValue())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Kafka Streams commits no offset for a partition in which it finds no record, so a committed
   * offset can stay below the end. Also returns true if a poll does not answer the question.
   */
  private boolean hasRecord(TopicPartition partition, long firstOffset, long endOffset) {
    Gap gap = gaps.get(partition);
    long offset = gap != null && gap.firstOffset == firstOffset ? gap.endOffset : firstOffset;
    if (offset >= endOffset) {
      return false;
    }
    consumer.assign(List.of(partition));
    consumer.seek(partition, offset);
    try {
      List<ConsumerRecord<byte[], byte[]>> records =
          consumer.poll(CHECK_INTERVAL).records(partition);
      offset = records.isEmpty() ? consumer.position(partition) : records.getFirst().offset();
    } catch (OffsetOutOfRangeException _) {
      // The group's own consumer reports the deletion, unless the group started after it.
      offset = Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    }
    gaps.put(partition, new Gap(firstOffset, offset));
    return offset < endOffset;
  }
}
