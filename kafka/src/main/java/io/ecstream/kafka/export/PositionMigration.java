package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.transaction.TransactionInspector;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Stores the owner, the history token and the stable offsets in a position that lacks them, and
 * binds its subscription.
 *
 * <p>Fencing aborts the previous writer's open transaction, and with it a preceding commit whose
 * marker Kafka has lost. Both lie above the topic's last stable offsets, so those are read before
 * the fencing, and {@link AbortedResults} checks the topic from there.
 */
final class PositionMigration {
  private final ExportServices services;
  private final TopicSample sampleBeforeFencing;

  /** Must precede the fencing of the previous writer. */
  PositionMigration(ExportServices services) throws InterruptedException {
    this.services = services;
    String topic = services.options().topic();
    Admin admin = services.admin();
    if (!KafkaClients.hasReadPermission(admin, topic)
        && !TransactionInspector.inspectTopic(admin, topic).fetchBlockedPartitions().isEmpty()) {
      throw new IllegalArgumentException(
          "topic '%s' has an open transaction, which --migrate can only check with Read on it; grant that, or stop the topic's writers and run it again once the transaction has ended"
              .formatted(topic));
    }
    TopicDescription description = KafkaClients.describeTopic(admin, topic);
    TopicInspector inspector = new TopicInspector(admin, topic, description.topicId());
    TopicPosition stableOffsets = new TopicPosition(description.topicId());
    for (long offset : inspector.fetchStableOffsets(description.partitions().size())) {
      // Only a partition that still has its first leader epoch cannot have lost a marker.
      stableOffsets.addPartition(new OffsetAndMetadata(offset, Optional.of(0), ""));
    }
    this.sampleBeforeFencing =
        new TopicSample(ByteString.EMPTY, TopicSample.encodeOffsets(stableOffsets));
  }

  /** {@code writer} has acquired all shards, and read the position of {@code check}. */
  void migratePosition(PositionCheck check, TransactionWriter writer) throws InterruptedException {
    ExportPosition position = check.position();
    if (position.isEmpty()) {
      throw new IllegalArgumentException(
          "--migrate: topic '%s' has no position of subscription '%s'; correct --subscription, or start a new export without --migrate"
              .formatted(check.topic(), check.owner().subscription()));
    }
    check.checkPosition(writer);
    services.binding().bindSubscription(check.subscription());
    if (!position.lacksOwner()) {
      return;
    }
    boolean isReadable = KafkaClients.hasReadPermission(services.admin(), check.topic());
    try (TruncationMonitor monitor = new TruncationMonitor(services, ByteString.EMPTY);
        Subscriber subscriber =
            Subscriber.seekToOffset(
                check.cluster(),
                check.owner().subscription(),
                position.getHighestRecord().getNextOffset())) {
      TopicSample sample = monitor.getSample();
      if (isReadable) {
        position.replaceHeaders(check.owner(), new PositionHistory("", sampleBeforeFencing, false));
        new AbortedResults(services, check, Assignment.ALL).rewriteResults(writer, sample);
      }
      position.replaceHeaders(
          check.owner(),
          new PositionHistory(
              subscriber.getHistoryToken(),
              isReadable ? sample : sample.omitStableOffsets(),
              false));
      writer.writePositions(position.copyRecords(Assignment.ALL, position.getWriterLimit()));
    }
  }
}
