package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.LossReporter;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Verifies that an end offset is that of the partition's current leader. A former leader that
 * cannot reach Kafka's controller still answers reads, but its end offset cannot advance.
 */
final class LeaderCheck {
  private LeaderCheck() {}

  /**
   * Returns an offset above every record that was acknowledged before the call, and seeks {@code
   * consumer} to it. It aborts one transaction of {@code writer}, which must have no hanging one on
   * {@code partition}.
   */
  static long seekToVerifiedEnd(
      Admin admin, TransactionWriter writer, Consumer<?, ?> consumer, TopicPartition partition)
      throws InterruptedException {
    long previousOffset = fetchEndOffset(admin, partition).offset();
    writer.writeMarker(partition, false);
    ListOffsetsResultInfo end = fetchEndOffset(admin, partition);
    if (end.offset() <= previousOffset) {
      throw LossReporter.createFormerLeaderException(
          partition, "its end offset %d omits an acknowledged write".formatted(end.offset()));
    }
    // Each client has its own metadata, so the consumer can have another leader than admin.
    KafkaClients.loadLeaders(consumer, List.of(partition));
    consumer.seek(partition, new OffsetAndMetadata(end.offset(), end.leaderEpoch(), ""));
    try {
      return consumer.position(partition);
    } catch (LogTruncationException _) {
      throw LossReporter.createFormerLeaderException(
          partition, "it lacks end offset " + end.offset());
    }
  }

  private static ListOffsetsResultInfo fetchEndOffset(Admin admin, TopicPartition partition)
      throws InterruptedException {
    return KafkaClients.awaitResult(
        admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition));
  }
}
