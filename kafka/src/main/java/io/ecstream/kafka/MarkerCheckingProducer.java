package io.ecstream.kafka;

import com.google.common.collect.Multiset;
import io.ecstream.kafka.TransactionInspector.TransactionStart;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/**
 * A producer that begins no transaction until every marker of the previous one is written.
 *
 * <p>Kafka can omit a marker (see {@link TransactionRepair}). With this rule, only the last
 * transaction of an id can lack one, and the id's coordinator still has that transaction's outcome.
 */
public final class MarkerCheckingProducer extends TransactionalProducer {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

  /** No id, stream name or key of a state store is this byte alone. */
  private static final byte TOMBSTONE_KEY = (byte) 0xff;

  private final Admin admin;
  private final WrittenTopics topics;

  /** The partitions that may lack a marker of the last transaction. */
  private final Set<TopicPartition> uncheckedPartitions = ConcurrentHashMap.newKeySet();

  /** Null until the coordinator was asked, which forgets the outcome at the initialization. */
  private @Nullable Boolean isLastCommitted;

  private boolean isInitialized;

  public MarkerCheckingProducer(
      Map<String, Object> settings,
      Admin admin,
      WrittenTopics topics,
      Multiset<String> failureCounts) {
    super(settings, failureCounts);
    this.admin = admin;
    this.topics = topics;
  }

  /** Returns a record that changes no state store. */
  public static ProducerRecord<byte[], byte[]> createTombstone(TopicPartition partition) {
    return new ProducerRecord<>(
        partition.topic(), partition.partition(), new byte[] {TOMBSTONE_KEY}, null);
  }

  @Override
  public void initTransactions() {
    if (isLastCommitted == null) {
      // A kill after the initialization would lose the outcome, so first wait for the leaders.
      uncheckedPartitions.addAll(retryCall(topics::fetchPartitions));
      var _ = retryCall(this::fetchHangingPartitions);
      isLastCommitted =
          retryCall(this::fetchSettledTransaction)
              .filter(last -> last.state() == TransactionState.COMPLETE_COMMIT)
              .isPresent();
    }
    if (!isInitialized) {
      super.initTransactions();
      isInitialized = true;
    }
    writeMissingMarkers();
  }

  @Override
  public void beginTransaction() {
    if (Boolean.FALSE.equals(isLastCommitted)) {
      // The partition of a record whose send has failed is unknown.
      uncheckedPartitions.addAll(retryCall(topics::fetchPartitions));
    }
    writeMissingMarkers();
    super.beginTransaction();
    isLastCommitted = false;
  }

  @Override
  public Future<RecordMetadata> send(
      ProducerRecord<byte[], byte[]> record, @Nullable Callback callback) {
    return super.send(
        record,
        (metadata, failure) -> {
          if (failure == null) {
            uncheckedPartitions.add(new TopicPartition(metadata.topic(), metadata.partition()));
          }
          if (callback != null) {
            callback.onCompletion(metadata, failure);
          }
        });
  }

  @Override
  public void commitTransaction() {
    super.commitTransaction();
    isLastCommitted = true;
    writeMissingMarkers();
  }

  /** A transaction covers only the partitions that it writes, so each gets a tombstone. */
  private void writeMissingMarkers() {
    if (uncheckedPartitions.isEmpty()) {
      return;
    }
    for (List<TopicPartition> partitions = retryCall(this::fetchHangingPartitions);
        !partitions.isEmpty();
        partitions = retryCall(this::fetchHangingPartitions)) {
      super.beginTransaction();
      for (TopicPartition partition : partitions) {
        ParallelSender.sendRecord(this, createTombstone(partition));
      }
      flush();
      if (Boolean.TRUE.equals(isLastCommitted)) {
        super.commitTransaction();
      } else {
        abortTransaction();
      }
    }
    uncheckedPartitions.clear();
  }

  private List<TopicPartition> fetchHangingPartitions() throws InterruptedException {
    Optional<TransactionDescription> last = fetchSettledTransaction();
    // An ongoing transaction is that of an earlier or a later producer with this id.
    if (last.isEmpty() || last.get().state() == TransactionState.ONGOING) {
      return List.of();
    }
    try {
      return topics.fetchOpenTransactions(uncheckedPartitions).stream()
          .filter(start -> start.producerId() == last.get().producerId())
          .map(TransactionStart::partition)
          .toList();
    } catch (RetriableException e) {
      uncheckedPartitions.retainAll(topics.fetchPartitions()); // A topic may have been deleted.
      throw e;
    }
  }

  /** Waits while the coordinator writes markers. Returns empty for an unused or expired id. */
  private Optional<TransactionDescription> fetchSettledTransaction() throws InterruptedException {
    try {
      while (true) {
        TransactionDescription last =
            KafkaClients.awaitResult(
                admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
        if (last.state() == TransactionState.ONGOING
            || TransactionInspector.ENDED_STATES.contains(last.state())) {
          return Optional.of(last);
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    } catch (UnsupportedVersionException _) {
      topics.omitAllTopics();
      return Optional.empty();
    } catch (TransactionalIdNotFoundException _) {
      return Optional.empty();
    }
  }

  /** Waits for the brokers, as Kafka Streams does. */
  private static <T> T retryCall(SharedCall.Call<T> call) {
    try {
      while (true) {
        try {
          return call.fetchValue();
        } catch (RetriableException _) {
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
