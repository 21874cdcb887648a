package io.ecstream.kafka.join;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TopicPropagation;
import io.ecstream.kafka.loss.UncleanElectionCheck;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Detects the situations that Kafka Streams reports obscurely or not at all. */
record StartCheck(KafkaClients kafka, Admin admin, String applicationId, JoinOptions options) {
  /** Returns whether the application has neither offsets nor state. */
  boolean checkTopics() throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> nextOffsets =
        KafkaClients.awaitResult(
            admin.listConsumerGroupOffsets(applicationId).partitionsToOffsetAndMetadata());
    String topic = JoinTopology.getRepartitionTopic(applicationId);
    if (KafkaClients.awaitResult(admin.listTopics().names()).contains(topic)) {
      TopicPropagation.waitForTopic(kafka, topic); // Another process can have created it just now.
      checkRepartitionTopic(topic, !nextOffsets.isEmpty());
      return false;
    }
    return nextOffsets.isEmpty();
  }

  /** Applies the {@link UncleanElectionCheck} to every topic of the join that exists. */
  void checkUncleanElection(@Nullable String deadLetterTopic) throws InterruptedException {
    for (String topic : options.topics().listInputs()) {
      KafkaClients.describeTopic(admin, topic); // Names a topic that does not exist.
    }
    UncleanElectionCheck.checkTopics(admin, options.topics().listInputs());
    List<String> topics = new ArrayList<>(JoinTopology.listInternalTopics(applicationId));
    topics.add(GroupInputsTopic.getPartition(applicationId).topic());
    topics.retainAll(KafkaClients.awaitResult(admin.listTopics().names()));
    for (String topic : topics) {
      TopicPropagation.waitForTopic(kafka, topic); // Another process can have created it just now.
    }
    topics.addFirst(options.topics().output());
    if (deadLetterTopic != null) {
      topics.add(deadLetterTopic);
    }
    UncleanElectionCheck.checkWrittenTopics(admin, topics);
  }

  private void checkRepartitionTopic(String topic, boolean hasGroupOffsets)
      throws InterruptedException {
    List<Long> firstOffsets = fetchFirstOffsets(topic);
    if (firstOffsets.size() != options.partitionCount()) {
      throw new IllegalArgumentException(
          "the state of join '%s' has %d partitions; pass --partitions %2$d"
              .formatted(applicationId, firstOffsets.size()));
    }
    // Kafka Streams deletes this topic's records only after it has committed offsets.
    if (!hasGroupOffsets && firstOffsets.stream().anyMatch(offset -> offset > 0)) {
      throw new KafkaException(
          "the offsets of consumer group '%s' have expired or were deleted, so the join would repeat labelled events; set them with kafka-consumer-groups.sh --reset-offsets"
              .formatted(applicationId));
    }
  }

  private List<Long> fetchFirstOffsets(String topic) throws InterruptedException {
    int partitionCount = KafkaClients.describeTopic(admin, topic).partitions().size();
    return KafkaClients.fetchOffsets(
        admin, topic, partitionCount, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
  }
}
