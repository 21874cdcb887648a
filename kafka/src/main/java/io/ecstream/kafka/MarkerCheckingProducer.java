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
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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

  /** The locations at which the last transaction lacks its marker. */
  private record MissingMarkers(List<TopicPartition> partitions, boolean includesOffsets) {
    static final MissingMarkers NONE = new MissingMarkers(List.of(), false);
  }

  private final Admin admin;
  private final WrittenTopics topics;
  private final OffsetMarkerCheck offsetCheck;

  /** Spares the wait for other producers in the topics that the join may not read. */
  private final LeaderChangeDetector leaderChanges;

  /** The partitions that may lack a marker of the last transaction. */
  private final Set<TopicPartition> uncheckedPartitions = ConcurrentHashMap.newKeySet();

  /** Whether Kafka's offsets topic may lack a marker of the last transaction. */
  private boolean hasUncheckedOffsets = true;

  /** Null until the coordinator was asked, which forgets the outcome at the initialization. */
  private @Nullable Boolean isLastCommitted;

  private boolean isInitialized;

  public MarkerCheckingProducer(
      Map<String, Object> settings,
      Admin admin,
      WrittenTopics topics,
      OffsetMarkerCheck offsetCheck,
      Multiset<String> failureCounts) {
    super(settings, failureCounts);
    this.admin = admin;
    this.topics = topics;
    this.offsetCheck = offsetCheck;
    this.leaderChanges = new LeaderChangeDetector(new KafkaClients(settings));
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
      var _ = retryCall(this::fetchMissingMarkers);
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
    try {
      leaderChanges.sampleLeaders(topics.listUnreadableTopics());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    super.beginTransaction();
    isLastCommitted = false;
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    if (!offsets.isEmpty()) {
      sendSentinelOffset();
    }
    super.sendOffsetsToTransaction(offsets, group);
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

  @Override
  public void close(Duration timeout) {
    try (leaderChanges) {
      super.close(timeout);
    }
  }

  private void sendSentinelOffset() {
    hasUncheckedOffsets = true;
    super.sendOffsetsToTransaction(
        offsetCheck.createSentinelOffsets(), offsetCheck.createSentinelGroup(transactionalId));
  }

  /**
   * A transaction covers only the partitions that it writes, so each gets a tombstone or the
   * sentinel offset.
   */
  private void writeMissingMarkers() {
    if (uncheckedPartitions.isEmpty() && !hasUncheckedOffsets) {
      return;
    }
    for (MissingMarkers missing = retryCall(this::fetchMissingMarkers);
        !missing.equals(MissingMarkers.NONE);
        missing = retryCall(this::fetchMissingMarkers)) {
      super.beginTransaction();
      for (TopicPartition partition : missing.partitions) {
        ParallelSender.sendRecord(this, createTombstone(partition));
      }
      flush();
      if (missing.includesOffsets) {
        sendSentinelOffset();
      }
      if (Boolean.TRUE.equals(isLastCommitted)) {
        super.commitTransaction();
      } else {
        abortTransaction();
      }
    }
    uncheckedPartitions.clear();
    hasUncheckedOffsets = false;
  }

  private MissingMarkers fetchMissingMarkers() throws InterruptedException {
    Optional<TransactionDescription> last = fetchSettledTransaction();
    // An ongoing transaction is that of an earlier or a later producer with this id.
    if (last.isEmpty() || last.get().state() == TransactionState.ONGOING) {
      return MissingMarkers.NONE;
    }
    return new MissingMarkers(
        fetchHangingPartitions(last.get().producerId()),
        hasUncheckedOffsets && offsetCheck.hasPendingOffsets(transactionalId));
  }

  private List<TopicPartition> fetchHangingPartitions(long producerId) throws InterruptedException {
    List<String> markedTopics = leaderChanges.fetchUnchangedTopics();
    uncheckedPartitions.removeIf(partition -> markedTopics.contains(partition.topic()));
    try {
      return topics.fetchOpenTransactions(uncheckedPartitions).stream()
          .filter(start -> start.producerId() == producerId)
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
