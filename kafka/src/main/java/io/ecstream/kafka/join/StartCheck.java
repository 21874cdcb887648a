package io.ecstream.kafka.join;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TopicPropagation;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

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
