package io.ecstream.kafka.loss;

import io.ecstream.kafka.KafkaClients;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Detects a truncation of unread records. A consumer validates only its own position against a new
 * leader's log, so this validates the last known end of the partition too.
 */
public record BacklogCheck(
    KafkaClients kafka, TopicInspector topic, TopicPosition position, LossReporter losses) {

  /**
   * Validates and removes the backlog end of {@code partition} if {@code observed} has a later
   * leader epoch.
   */
  public void checkBacklog(int partition, OffsetAndMetadata observed) throws InterruptedException {
    OffsetAndMetadata end = position.getBacklogEnd(partition);
    if (end != null && TopicPosition.getEpoch(observed) > TopicPosition.getEpoch(end)) {
      findDivergence(kafka, topic, partition, end, position.getNextOffset(partition))
          .ifPresent(
              divergence ->
                  losses.reportBacklogTruncation(partition, divergence.offset(), end.offset()));
      position.removeBacklogEnd(partition);
    }
  }

  /** Returns the offset below {@code end} to which the log was truncated, if it was. */
  public static Optional<OffsetAndMetadata> findDivergence(
      KafkaClients kafka,
      TopicInspector topic,
      int partitionIndex,
      OffsetAndMetadata end,
      OffsetAndMetadata defaultOffset)
      throws InterruptedException {
    TopicPartition partition = new TopicPartition(topic.getName(), partitionIndex);
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
      consumer.assign(List.of(partition));
      KafkaClients.loadLeaders(consumer, List.of(partition));
      consumer.seek(partition, end);
      consumer.position(partition);
      return Optional.empty();
    } catch (LogTruncationException e) {
      // Kafka gives no offset if it does not know the epoch.
      return Optional.of(
          Objects.requireNonNullElse(e.divergentOffsets().get(partition), defaultOffset));
    }
  }
}
