package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.Progress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topics that a consumer group reads, as they were when it first did. A group's offsets record
 * neither a topic's id nor the offset at which an unread partition started. Thread-safe.
 */
public final class GroupInputs {
  /**
   * The origin of one input topic.
   *
   * @param startOffsets of the partitions that it had at first; any later partition starts at 0
   */
  record Input(Uuid topicId, List<Long> startOffsets) {}

  private final Admin admin;
  private final OffsetMarkerCheck offsetCheck;
  private final Map<String, Input> inputsByTopic;

  GroupInputs(Admin admin, String groupId, Map<String, Input> inputsByTopic) {
    this.admin = admin;
    this.offsetCheck = new OffsetMarkerCheck(admin, groupId);
    this.inputsByTopic = Map.copyOf(inputsByTopic);
  }

  public OffsetMarkerCheck getOffsetCheck() {
    return offsetCheck;
  }

  public boolean containsTopic(String topic) {
    return inputsByTopic.containsKey(topic);
  }

  /** Returns the offset at which to read {@code partition} if the group has committed none. */
  public long getStartOffset(TopicPartition partition) {
    List<Long> offsets = getInput(partition.topic()).startOffsets();
    return partition.partition() < offsets.size() ? offsets.get(partition.partition()) : 0;
  }

  /** Throws if one of the input {@code topics} no longer exists, or has another id. */
  public Collection<TopicDescription> describeSameTopics(Collection<String> topics)
      throws InterruptedException {
    Collection<TopicDescription> descriptions;
    try {
      descriptions =
          KafkaClients.awaitResult(admin.describeTopics(topics).allTopicNames()).values();
    } catch (UnknownTopicOrPartitionException e) {
      throw new KafkaException("one of the topics %s was deleted".formatted(topics), e);
    }
    for (TopicDescription topic : descriptions) {
      if (!topic.topicId().equals(getInput(topic.name()).topicId())) {
        throw new KafkaException(
            describeRecreation(topic.name())
                + "; start the join with --skip-deleted to continue with the new topic");
      }
    }
    return descriptions;
  }

  /** Returns how far the group {@code groupId} has committed its inputs. */
  public Progress fetchProgress(String groupId) throws InterruptedException {
    var committedOffsets =
        KafkaClients.awaitResult(
            admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata());
    long position = 0;
    long endOffset = 0;
    for (Map.Entry<TopicPartition, Long> end : fetchOffsets(OffsetSpec.latest()).entrySet()) {
      var committed = committedOffsets.get(end.getKey());
      position += committed == null ? getStartOffset(end.getKey()) : committed.offset();
      endOffset += end.getValue();
    }
    return new Progress(position, endOffset);
  }

  /** Returns an offset for each current partition, including uncommitted records. */
  Map<TopicPartition, Long> fetchOffsets(OffsetSpec specification) throws InterruptedException {
    return fetchOffsets(describeSameTopics(inputsByTopic.keySet()), specification);
  }

  Map<TopicPartition, Long> fetchOffsets(
      Collection<TopicDescription> topics, OffsetSpec specification) throws InterruptedException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (TopicDescription topic : topics) {
      for (int partition = 0; partition < topic.partitions().size(); partition++) {
        request.put(new TopicPartition(topic.name(), partition), specification);
      }
    }
    Map<TopicPartition, Long> offsets = new HashMap<>();
    KafkaClients.awaitResult(admin.listOffsets(request).all())
        .forEach((partition, result) -> offsets.put(partition, result.offset()));
    return offsets;
  }

  static String describeRecreation(String topic) {
    return "topic '%s' was deleted and created again, so any unread records of the former topic are lost"
        .formatted(topic);
  }

  private Input getInput(String topic) {
    return Objects.requireNonNull(inputsByTopic.get(topic), topic);
  }
}
