package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.sharing.Assignment;

/**
 * Stores the owner, the history token and the stable offsets in a position that lacks them, and
 * binds its subscription.
 *
 * <p>Without stable offsets, any earlier abort may have covered a commit whose marker Kafka had
 * lost, and so may this migration's own fencing. So {@link AbortedResults} checks the whole topic.
 */
final class PositionMigration {
  private final ExportServices services;

  /** Must precede the fencing of the previous writer. */
  PositionMigration(ExportServices services) throws InterruptedException {
    this.services = services;
    String topic = services.options().topic();
    if (!KafkaClients.hasReadPermission(services.admin(), topic)) {
      throw new IllegalArgumentException(
          "--migrate needs Read on topic '%s', to check that Kafka has kept its committed results; grant that for this run"
              .formatted(topic));
    }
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
      new AbortedResults(services, check, Assignment.ALL).rewriteResultsOfWholeTopic(writer);
      position.replaceHeaders(
          check.owner(), new PositionHistory(subscriber.getHistoryToken(), sample, false));
      writer.writePositions(position.copyRecords(Assignment.ALL, position.getWriterLimit()));
    }
  }
}
