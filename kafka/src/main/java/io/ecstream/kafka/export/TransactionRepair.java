package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.transaction.TransactionInspector;
import io.ecstream.kafka.transaction.TransactionInspector.OpenTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Ends the hanging transactions of an export's fenced writers, before the next writer starts.
 *
 * <p>Kafka 4.4 writes no commit or abort marker to a partition that has no leader (KAFKA-20734).
 * The next marker of the same transactional id then decides those records too, whatever their own
 * outcome was. So this class writes a marker with the outcome that the position shows.
 */
final class TransactionRepair {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private interface OutcomeLookup {
    boolean isCommitted(OpenTransaction transaction) throws InterruptedException;
  }

  private final ExportServices services;
  private final ExportOptions options;
  private final TransactionWriter writer;
  private final Map<String, Assignment> sharesById = new HashMap<>();

  /** The caller has fenced the ids of {@code otherShares}, and the earlier runs of its own id. */
  TransactionRepair(
      ExportServices services, TransactionWriter writer, List<Assignment> otherShares) {
    this.services = services;
    this.options = services.options();
    this.writer = writer;
    PositionTopic topic = services.positionTopic();
    sharesById.put(topic.getTransactionalId(writer.getShare()), writer.getShare());
    otherShares.forEach(share -> sharesById.put(topic.getTransactionalId(share), share));
  }

  /** Nothing shows the outcome of a hanging position. A reconciliation replaces the position. */
  void repairPositionTopic() throws InterruptedException {
    repairTopic(
        services.positionTopic().getPartition().topic(),
        1,
        transaction -> {
          if (!options.reconciles()) {
            throw createUnknownOutcomeException(transaction);
          }
          return false;
        });
  }

  /** A reconciliation skips the results that the topic has, so committing them is always safe. */
  void repairResultTopic() throws InterruptedException {
    repairTopic(
        options.topic(),
        describeResultTopic().partitions().size(),
        transaction -> options.reconciles() || isBelowPosition(transaction));
  }

  private void repairTopic(String topic, int partitionCount, OutcomeLookup lookup)
      throws InterruptedException {
    TransactionInspector inspector =
        new TransactionInspector(services.admin(), topic, partitionCount);
    boolean describesProducers = true;
    while (true) {
      List<TopicPartition> partitions = inspector.fetchBlockedPartitions();
      if (partitions.isEmpty()) {
        return;
      }
      List<OpenTransaction> transactions = List.of();
      try {
        if (describesProducers) {
          transactions = inspector.fetchOpenTransactions(partitions, sharesById.keySet());
          if (transactions.isEmpty()) {
            return;
          }
        }
      } catch (TopicAuthorizationException | UnsupportedVersionException _) {
        // Any open transaction may then be a hanging one, until it has ended.
        describesProducers = false;
      }
      for (OpenTransaction transaction : transactions) {
        if (transaction.isHanging()) {
          endTransaction(transaction, lookup);
        }
      }
      inspector.waitBeforeRetry(partitions, services.kafka().getMarkerTimeout());
    }
  }

  /** Of the current writers, only the first ends the transactions of the fenced ids. */
  private void endTransaction(OpenTransaction transaction, OutcomeLookup lookup)
      throws InterruptedException {
    Assignment share = getShare(transaction);
    if (share.equals(writer.getShare())) {
      writeMarker(writer, transaction, lookup);
    } else if (writer.getShare().rank() == 0) {
      try (TransactionWriter otherWriter =
          new TransactionWriter(
              services.kafka(), describeResultTopic(), share, services.positionTopic())) {
        otherWriter.fenceEarlierWriters();
        writeMarker(otherWriter, transaction, lookup);
      }
    }
  }

  private void writeMarker(
      TransactionWriter markerWriter, OpenTransaction transaction, OutcomeLookup lookup)
      throws InterruptedException {
    boolean isCommitted = lookup.isCommitted(transaction);
    markerWriter.writeMarker(transaction.partition(), isCommitted);
    services
        .listener()
        .onWarning(
            "%s; the export has %s it"
                .formatted(describeProblem(transaction), isCommitted ? "committed" : "aborted"));
  }

  /** Throws if only some of the results are, because several markers in a row were lost. */
  private boolean isBelowPosition(OpenTransaction transaction) throws InterruptedException {
    ExportPosition position = services.positionReader().readFinalPosition();
    if (position.isEmpty()) {
      return false;
    }
    TopicPartition partition = transaction.partition();
    boolean hasCommittedResult = false;
    Header nameHeader = null;
    try (Consumer<byte[], byte[]> consumer = services.kafka().createUncommittedConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, transaction.startOffset());
      while (consumer.position(partition) < transaction.endOffset()) {
        for (var record : KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          if (record.offset() == transaction.startOffset()) {
            nameHeader = record.headers().lastHeader(PositionTopic.NAME_HEADER);
          }
          if (!mayBelongTo(transaction, record, nameHeader)) {
            continue;
          }
          if (ResultJson.decodeOffset(record.value())
              < position.getNextOffset(ExportPosition.computeShard(record.key()))) {
            hasCommittedResult = true;
          } else if (hasCommittedResult) {
            throw createUnknownOutcomeException(transaction);
          } else {
            return false;
          }
        }
      }
    }
    return hasCommittedResult;
  }

  /**
   * A consumer does not get a record's producer id. {@code nameHeader} is that of the transaction's
   * first record.
   */
  private boolean mayBelongTo(
      OpenTransaction transaction,
      ConsumerRecord<byte[], byte[]> record,
      @Nullable Header nameHeader) {
    String clusterId = PositionOwner.findHeader(record.headers(), PositionOwner.CLUSTER_HEADER);
    return record.offset() < transaction.endOffset()
        && record.key() != null
        && ResultJson.isResult(record.value())
        && getShare(transaction).includesShard(ExportPosition.computeShard(record.key()))
        && (record.offset() == transaction.startOffset()
            || (Objects.equals(record.headers().lastHeader(PositionTopic.NAME_HEADER), nameHeader)
                && (clusterId == null || clusterId.equals(services.owner().clusterId()))));
  }

  private Assignment getShare(OpenTransaction transaction) {
    return Objects.requireNonNull(sharesById.get(transaction.transactionalId()));
  }

  private TopicDescription describeResultTopic() throws InterruptedException {
    return KafkaClients.describeTopic(services.admin(), options.topic());
  }

  private static KafkaException createUnknownOutcomeException(OpenTransaction transaction) {
    return new KafkaException(
        describeProblem(transaction)
            + ", and its outcome is unknown; run the export with --reconcile until that succeeds");
  }

  private static String describeProblem(OpenTransaction transaction) {
    return "Kafka lost the marker of the transaction at offset %d of topic '%s', partition %d"
        .formatted(
            transaction.startOffset(),
            transaction.partition().topic(),
            transaction.partition().partition());
  }
}
