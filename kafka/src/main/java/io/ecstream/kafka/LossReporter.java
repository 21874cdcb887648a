package io.ecstream.kafka;

import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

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

  public void reportDeletion(int partition, long firstOffset, long endOffset) {
    reportLoss(
        partition,
        "Kafka deleted offsets %d to %d before they were read"
            .formatted(firstOffset, endOffset - 1),
        "without them");
  }

  void reportCompaction(int partition, long firstOffset, long endOffset) {
    reportLoss(
        partition,
        "offsets %d to %d hold no committed record, and cleanup.policy includes 'compact', so Kafka may have removed events there"
            .formatted(firstOffset, endOffset - 1),
        "without them");
  }

  void reportTruncation(int partition, long divergentOffset, long nextOffset) {
    reportLoss(
        partition,
        "Kafka truncated the log to offset %d, as an unclean leader election does; the former records through offset %d were imported, and any after them are lost"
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

  /** For a truncation to an unknown offset, after which no offset is safe to continue at. */
  KafkaException createTruncationException(int partition, long nextOffset) {
    return new KafkaException(
        describeProblem(
            partition,
            "Kafka truncated the log below offset %d, which the import had reached; import the topic under a new --producer-id"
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
}
