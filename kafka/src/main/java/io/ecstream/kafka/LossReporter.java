package io.ecstream.kafka;

import org.apache.kafka.common.KafkaException;

/** Throws for records that Kafka has removed, or tells the listener if the options allow that. */
final class LossReporter {
  private final ImportOptions options;
  private final ConnectorListener listener;

  LossReporter(ImportOptions options, ConnectorListener listener) {
    this.options = options;
    this.listener = listener;
  }

  void reportDeletion(int partition, long firstOffset, long endOffset) {
    reportLoss(
        partition,
        "Kafka deleted offsets %d to %d before they were imported"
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
    if (!options.skipsDeletedRecords()) {
      throw new KafkaException(message + "; pass --skip-deleted to continue " + continuation);
    }
    listener.onSkip(message);
  }

  private String describeProblem(int partition, String problem) {
    return "topic '%s', partition %d: %s".formatted(options.topic(), partition, problem);
  }
}
