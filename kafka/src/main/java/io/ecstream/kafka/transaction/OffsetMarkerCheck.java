package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Detects a missing transaction marker in the partition of Kafka's offsets topic that stores {@code
 * groupId}, without a permission on that topic.
 *
 * <p>Each transactional id has its own sentinel group in that partition. A transaction commits an
 * offset of that group before those of {@code groupId}, and one marker decides both. Kafka reports
 * the sentinel offset as unstable until then.
 */
public record OffsetMarkerCheck(Admin admin, String groupId) {
  /** The multiplier of {@link String#hashCode}. */
  private static final int HASH_RADIX = 31;

  /** Seven digits of {@link #HASH_RADIX} represent every 32-bit value. */
  private static final String ZERO_SUFFIX = "AAAAAAA";

  /** Kafka selects a group's partition by the hash code of its id, so both ids have the same. */
  static String computeSentinelGroupId(String groupId, String transactionalId) {
    StringBuilder sentinelId = new StringBuilder(transactionalId + ":marker-" + ZERO_SUFFIX);
    long difference = Integer.toUnsignedLong(groupId.hashCode() - sentinelId.toString().hashCode());
    for (int index = sentinelId.length() - 1; difference > 0; index--) {
      sentinelId.setCharAt(index, (char) (sentinelId.charAt(index) + difference % HASH_RADIX));
      difference /= HASH_RADIX;
    }
    return sentinelId.toString();
  }

  /** Only a member could get this from a consumer, and the sentinel group has none. */
  @SuppressWarnings("removal")
  ConsumerGroupMetadata createSentinelGroup(String transactionalId) {
    return new ConsumerGroupMetadata(computeSentinelGroupId(groupId, transactionalId));
  }

  Map<TopicPartition, OffsetAndMetadata> createSentinelOffsets() {
    return Map.of(getSentinelPartition(), new OffsetAndMetadata(0));
  }

  /**
   * Returns whether offsets of {@code transactionalId} lack a marker. Waits for the coordinator.
   */
  boolean hasPendingOffsets(String transactionalId) throws InterruptedException {
    String sentinelGroupId = computeSentinelGroupId(groupId, transactionalId);
    if (isOffsetListed(sentinelGroupId, true)) {
      return false;
    }
    if (!isOffsetListed(sentinelGroupId, false)) {
      throw new KafkaException(
          "Kafka returns an error for the offset of %s in group '%s'; check that the topic exists, and grant Describe on it"
              .formatted(getSentinelPartition(), sentinelGroupId));
    }
    return true;
  }

  /**
   * Kafka's client has null for an absent offset, and omits a partition with any error. An unstable
   * offset is an error only if {@code requiresStable}.
   */
  private boolean isOffsetListed(String sentinelGroupId, boolean requiresStable)
      throws InterruptedException {
    var request =
        Map.of(
            sentinelGroupId,
            new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(getSentinelPartition())));
    var options = new ListConsumerGroupOffsetsOptions().requireStable(requiresStable);
    return KafkaClients.awaitResult(
            admin.listConsumerGroupOffsets(request, options).partitionsToOffsetAndMetadata())
        .containsKey(getSentinelPartition());
  }

  /** Kafka accepts only an offset of an existing partition that the join may read. */
  private TopicPartition getSentinelPartition() {
    return GroupInputsTopic.getPartition(groupId);
  }
}
