package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.transaction.TransactionInspector;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Stores the owner, the history token and the stable offsets in a position that lacks them, and
 * binds its subscription.
 *
 * <p>The abort of the previous writer's last transaction also covers a preceding commit whose
 * marker Kafka has lost. While that transaction is open, both lie above the topic's last stable
 * offsets, so those are read before the fencing. After its timeout or the fencing of an interrupted
 * migration, both lie in the {@link AbortedSuffix}. {@link AbortedResults} checks the topic from
 * the start of that suffix.
 */
final class PositionMigration {
  private final ExportServices services;
  private final boolean isReadable;
  private final TopicSample sampleBeforeFencing;

  /** Must precede the fencing of the previous writer. */
  PositionMigration(ExportServices services) throws InterruptedException {
    this.services = services;
    String topic = services.options().topic();
    Admin admin = services.admin();
    this.isReadable = KafkaClients.hasReadPermission(admin, topic);
    if (!isReadable
        && !TransactionInspector.inspectTopic(admin, topic).fetchBlockedPartitions().isEmpty()) {
      throw new IllegalArgumentException(
          "topic '%s' has an open transaction, which --migrate can only check with Read on it; grant that, or stop the topic's writers and run it again once the transaction has ended"
              .formatted(topic));
    }
    this.sampleBeforeFencing = isReadable ? sampleTopic(services) : TopicSample.EMPTY;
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
    try (TruncationMonitor monitor = new TruncationMonitor(services, ByteString.EMPTY);
        Subscriber subscriber =
            Subscriber.seekToOffset(
                check.cluster(),
                check.selectForInspection(),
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

  private static TopicSample sampleTopic(ExportServices services) throws InterruptedException {
    String topic = services.options().topic();
    TopicDescription description = KafkaClients.describeTopic(services.admin(), topic);
    int partitionCount = description.partitions().size();
    List<Long> stableOffsets =
        new TopicInspector(services.admin(), topic, description.topicId())
            .fetchStableOffsets(partitionCount);
    TopicPosition startOffsets = new TopicPosition(description.topicId());
    try (AbortedSuffix suffix = new AbortedSuffix(services.kafka(), partitionCount)) {
      for (int index = 0; index < partitionCount; index++) {
        long offset =
            suffix.findStartOffset(new TopicPartition(topic, index), stableOffsets.get(index));
        // Only a partition that still has its first leader epoch cannot have lost a marker.
        startOffsets.addPartition(new OffsetAndMetadata(offset, Optional.of(0), ""));
      }
    }
    return new TopicSample(ByteString.EMPTY, TopicSample.encodeOffsets(startOffsets));
  }
}
