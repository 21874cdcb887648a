package io.ecstream.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Applies the import's checks for compaction and for a truncated backlog to a topic that a consumer
 * group reads. The backlog ends are stored as the offsets of a second group. Thread-safe.
 */
public final class GroupLossDetector {
  public static final Duration REFRESH_INTERVAL = TopicInspector.REFRESH_INTERVAL;

  private final KafkaClients kafka;
  private final Admin admin;
  private final String groupId;
  private final String topic;
  private final Uuid topicId;
  private final TopicInspector inspector;
  private final LossReporter losses;

  public GroupLossDetector(
      KafkaClients kafka, Admin admin, String groupId, String topic, LossReporter losses)
      throws InterruptedException {
    this.kafka = kafka;
    this.admin = admin;
    this.groupId = groupId;
    this.topic = topic;
    this.topicId = KafkaClients.describeTopic(admin, topic).topicId();
    this.inspector = new TopicInspector(admin, topic, topicId);
    this.losses = losses;
  }

  /**
   * Checks the offsets below {@code endOffset} for which the consumer returned no record. Calls
   * {@code fetchFirstOffset} only for a compacted topic.
   */
  public void checkGap(int partition, LongSupplier fetchFirstOffset, long endOffset)
      throws InterruptedException {
    if (inspector.isCompacted()) {
      long firstOffset = fetchFirstOffset.getAsLong();
      if (firstOffset < endOffset) {
        losses.reportCompaction(partition, firstOffset, endOffset);
      }
    }
  }

  /** Checks a poll from the group's position {@code previous} to {@code next}. */
  public void checkEpoch(int partition, OffsetAndMetadata previous, OffsetAndMetadata next)
      throws InterruptedException {
    new EpochCheck(kafka, inspector, losses).checkEpoch(partition, previous, next);
  }

  /** Validates the stored backlog ends, and then replaces them with the current end offsets. */
  public void refreshBacklogEnds() throws InterruptedException {
    // A topic name has no colon, so this is not the default group id of another topic.
    String backlogGroupId = groupId + ":backlog-ends";
    int partitionCount = KafkaClients.describeTopic(admin, topic).partitions().size();
    TopicPosition position = new TopicPosition(topicId);
    while (position.getPartitionCount() < partitionCount) {
      position.addPartition(0);
    }
    fetchGroupOffsets(groupId, partitionCount).forEach(position::setNextOffset);
    fetchGroupOffsets(backlogGroupId, partitionCount).forEach(position::setBacklogEnd);
    Map<Integer, OffsetAndMetadata> endOffsets =
        KafkaClients.awaitResult(inspector.requestEndOffsets(IntStream.range(0, partitionCount)));
    endOffsets.forEach(new BacklogCheck(kafka, topic, position, losses)::checkBacklog);
    Map<TopicPartition, OffsetAndMetadata> update = new HashMap<>();
    endOffsets.forEach((partition, end) -> update.put(new TopicPartition(topic, partition), end));
    KafkaClients.awaitResult(admin.alterConsumerGroupOffsets(backlogGroupId, update).all());
  }

  private Map<Integer, OffsetAndMetadata> fetchGroupOffsets(String group, int partitionCount)
      throws InterruptedException {
    Map<Integer, OffsetAndMetadata> offsets = new HashMap<>();
    KafkaClients.awaitResult(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .forEach(
            (partition, offset) -> {
              if (offset != null
                  && partition.topic().equals(topic)
                  && partition.partition() < partitionCount) {
                offsets.put(partition.partition(), offset);
              }
            });
    return offsets;
  }
}
