package io.ecstream.kafka.loss;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Throws for records that Kafka has removed, or reports them if {@code skipsDeletedRecords}. */
public final class LossReporter {
  private final String topic;
  private final boolean skipsDeletedRecords;
  private final Consumer<String> onSkip;

  public LossReporter(String topic, boolean skipsDeletedRecords, Consumer<String> onSkip) {
    this.topic = topic;
    this.skipsDeletedRecords = skipsDeletedRecords;
    this.onSkip = onSkip;
  }

  /**
   * Reports the loss that {@code failure} shows in {@code partition}, and returns the offset to
   * continue at.
   */
  public OffsetAndMetadata reportMissingOffset(
      org.apache.kafka.clients.consumer.Consumer<?, ?> consumer,
      TopicPartition partition,
      OffsetOutOfRangeException failure) {
    long offset = Objects.requireNonNull(failure.offsetOutOfRangePartitions().get(partition));
    if (failure instanceof LogTruncationException truncation) {
      OffsetAndMetadata divergence = truncation.divergentOffsets().get(partition);
      // A broker gives no offset for a leader epoch above its own.
      if (divergence == null) {
        throw createUnknownEpochException(
            partition,
            "it lacks the leader epoch in which offset %d was reached".formatted(offset));
      }
      reportTruncation(partition.partition(), divergence.offset(), offset);
      return divergence;
    }
    long firstOffset =
        Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    if (offset >= firstOffset) {
      throw createTruncationException(partition.partition(), offset);
    }
    reportDeletion(partition.partition(), offset, firstOffset);
    return new OffsetAndMetadata(firstOffset);
  }

  private void reportDeletion(int partition, long firstOffset, long endOffset) {
    reportLoss(
        partition,
        "Kafka deleted offsets %d to %d before they were read"
            .formatted(firstOffset, endOffset - 1),
        "without them");
  }

  public void reportCompaction(int partition, long firstOffset, long endOffset) {
    reportLoss(
        partition,
        "offsets %d to %d hold no committed record, and Kafka has removed records there, as it does while cleanup.policy includes 'compact'"
            .formatted(firstOffset, endOffset - 1),
        "without them");
  }

  private void reportTruncation(int partition, long divergentOffset, long nextOffset) {
    reportLoss(
        partition,
        "Kafka truncated the log to offset %d, as an unclean leader election does; the former records through offset %d were read, and any after them are lost"
            .formatted(divergentOffset, nextOffset - 1),
        "with the new records from offset " + divergentOffset);
  }

  void reportBacklogTruncation(int partition, long divergentOffset, long endOffset) {
    reportLoss(
        partition,
        "Kafka truncated the log to offset %d, as an unclean leader election does; the unread records through at least offset %d are lost"
            .formatted(divergentOffset, endOffset - 1),
        "without them");
  }

  public void reportReplacement(int partition, long nextOffset) {
    reportLoss(
        partition,
        "Kafka replaced records below offset %d, which had been reached, as unclean leader elections and a restore of Kafka do; the new ones were not read"
            .formatted(nextOffset),
        "without them");
  }

  public void reportUnverifiedPosition(int partition, long nextOffset) {
    reportLoss(
        partition,
        "Kafka has removed the last record that was read, as it does while cleanup.policy includes 'compact', so nothing shows that the records below offset %d are those that were read. If Kafka was restored from a backup, use a new --producer-id"
            .formatted(nextOffset),
        "at that offset");
  }

  /** For a truncation to an unknown offset, after which no offset is safe to continue at. */
  public KafkaException createTruncationException(int partition, long nextOffset) {
    return new KafkaException(
        describeProblem(
            partition,
            "Kafka truncated the log below offset %d, which had been reached; read the topic again under a new --producer-id, or for kafka join a new --application-id"
                .formatted(nextOffset)));
  }

  private void reportLoss(int partition, String problem, String continuation) {
    String message = describeProblem(partition, problem);
    if (!skipsDeletedRecords) {
      throw new KafkaException(message + "; pass --skip-deleted to continue " + continuation);
    }
    onSkip.accept(message);
  }

  private String describeProblem(int partition, String problem) {
    return "topic '%s', partition %d: %s".formatted(topic, partition, problem);
  }

  /** For a stored leader epoch above the broker's, which a restore of Kafka also causes. */
  public static KafkaException createUnknownEpochException(
      TopicPartition partition, String evidence) {
    return new KafkaException(
        createFormerLeaderException(partition, evidence).getMessage()
            + ". If instead Kafka was restored from a backup, its log is truncated; see "
            + "docs/reference/kafka-recovery.md");
  }

  public static KafkaException createFormerLeaderException(
      TopicPartition partition, String evidence) {
    return new KafkaException(
        "topic '%s', partition %d: a broker has answered as the leader, but %s, as after Kafka has replaced a leader that cannot reach the controller; stop or reconnect that broker, and run the command again"
            .formatted(partition.topic(), partition.partition(), evidence));
  }
}
