package io.ecstream.kafka.loss;

import io.ecstream.kafka.KafkaClients;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Detects a leader whose log lacks the epoch of the last record that was read. Kafka's consumer
 * then compares its position with the end of an earlier epoch, and accepts a log that is long
 * enough. Two unclean elections in a row can cause that.
 */
public record EpochCheck(KafkaClients kafka, TopicInspector topic, LossReporter losses) {
  /**
   * Checks a poll from {@code previous} to {@code next}. The epoch of {@code previous} must be that
   * of a record, since a log omits the epochs without one.
   */
  public void checkEpoch(int partition, OffsetAndMetadata previous, OffsetAndMetadata next)
      throws InterruptedException {
    int epoch = TopicPosition.getEpoch(previous);
    if (epoch < 0 || epoch == TopicPosition.getEpoch(next)) {
      return;
    }
    // The leader answers with the end of its last epoch up to the requested one.
    OffsetAndMetadata epochEnd =
        BacklogCheck.findDivergence(
                kafka,
                topic,
                partition,
                new OffsetAndMetadata(Long.MAX_VALUE, previous.leaderEpoch(), ""),
                previous)
            .orElse(previous);
    // Compaction can remove every record of an epoch before a replica copies them.
    if (TopicPosition.getEpoch(epochEnd) < epoch && !topic.isCompacted()) {
      losses.reportReplacement(partition, previous.offset());
    }
  }
}
