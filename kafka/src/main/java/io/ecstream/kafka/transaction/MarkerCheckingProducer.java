package io.ecstream.kafka.transaction;

import com.google.common.collect.Multiset;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.SharedCall;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.transaction.TransactionInspector.TransactionStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * <p>Kafka can omit a marker (see {@code TransactionRepair}). With this rule, only the last
 * transaction of an id can lack one, and the id's coordinator still has that transaction's outcome.
 * A repair erases it there, so the outcome is in the {@link TransactionOutcomes} meanwhile. A
 * repair never guesses: an unknown outcome, or a commit whose repair was aborted, is reported as a
 * loss.
 */
public final class MarkerCheckingProducer extends TransactionalProducer {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final long NO_PRODUCER_ID = -1;
  private static final String ABORTED_REPAIR =
      "its repair was interrupted, which has aborted committed records";

  /** No id, stream name or key of a state store is this byte alone. */
  private static final byte TOMBSTONE_KEY = (byte) 0xff;

  /** The locations at which the last transaction lacks its marker. */
  private record MissingMarkers(List<TopicPartition> partitions, boolean includesOffsets) {
    static final MissingMarkers NONE = new MissingMarkers(List.of(), false);
  }

  private final Admin admin;
  private final WrittenTopics topics;
  private final OffsetMarkerCheck offsetCheck;
  private final TransactionOutcomes outcomes;

  /** The partitions that may lack a marker of the last transaction. */
  private final Set<TopicPartition> uncheckedPartitions = ConcurrentHashMap.newKeySet();

  /** Whether Kafka's offsets topic may lack a marker of the last transaction. */
  private boolean hasUncheckedOffsets = true;

  /** Null if the outcome of the last transaction is unknown. */
  private @Nullable Boolean isLastCommitted;

  /** The value of this id in {@link #outcomes}. */
  private @Nullable Boolean storedOutcome;

  /**
   * The producer id of the last transaction, as in {@link #outcomes}. Kafka replaces it when its
   * epoch is exhausted.
   */
  private long lastProducerId = NO_PRODUCER_ID;

  private boolean isInitialized;

  public MarkerCheckingProducer(
      Map<String, Object> settings,
      Admin admin,
      WrittenTopics topics,
      OffsetMarkerCheck offsetCheck,
      TransactionOutcomes outcomes,
      Multiset<String> failureCounts) {
    super(settings, failureCounts);
    this.admin = admin;
    this.topics = topics;
    this.offsetCheck = offsetCheck;
    this.outcomes = outcomes;
  }

  /** Returns a record that changes no state store. */
  public static ProducerRecord<byte[], byte[]> createTombstone(TopicPartition partition) {
    return new ProducerRecord<>(
        partition.topic(), partition.partition(), new byte[] {TOMBSTONE_KEY}, null);
  }

  @Override
  public void initTransactions() {
    if (!isInitialized) {
      recoverOutcome();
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

  /**
   * Finds the outcome of the id's last transaction, and stores it if a marker is missing. An
   * ongoing transaction has none yet, since its commit can be in flight.
   */
  private void recoverOutcome() {
    // The initialization aborts an ongoing transaction, which loses no marker once every partition
    // has a leader.
    uncheckedPartitions.addAll(retryCall(topics::fetchPartitions));
    var _ = retryCall(this::fetchOpenTransactions);
    var _ = retryCall(() -> offsetCheck.hasPendingOffsets(transactionalId));
    lastProducerId =
        retryCall(outcomes::readProducerIds).getOrDefault(transactionalId, NO_PRODUCER_ID);
    Optional<TransactionDescription> last;
    MissingMarkers missing;
    do {
      last = retryCall(this::fetchSettledTransaction);
      missing = retryCall(this::fetchMissingMarkers);
    } while (!last.equals(retryCall(this::fetchSettledTransaction)));
    TransactionState state = getState(last);
    storedOutcome = fetchStoredOutcome();
    if (Boolean.TRUE.equals(storedOutcome)
        && (state == TransactionState.ONGOING || state == TransactionState.COMPLETE_ABORT)) {
      outcomes.reportLoss(transactionalId, ABORTED_REPAIR);
      storeOutcome(null);
    }
    if (state == TransactionState.COMPLETE_COMMIT || state == TransactionState.COMPLETE_ABORT) {
      storeOutcome(
          missing.equals(MissingMarkers.NONE) ? null : state == TransactionState.COMPLETE_COMMIT);
    }
    isLastCommitted = storedOutcome;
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
      if (isLastCommitted == null) {
        outcomes.reportLoss(transactionalId, "its outcome is unknown");
        isLastCommitted = false;
      }
      storeOutcome(isLastCommitted);
      super.beginTransaction();
      for (TopicPartition partition : missing.partitions) {
        TransactionalProducer.sendRecord(this, createTombstone(partition));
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
    if (storedOutcome != null) {
      finishRepair();
    }
    uncheckedPartitions.clear();
    hasUncheckedOffsets = false;
  }

  /** No marker is missing any more, so the coordinator has the outcome that the records got. */
  private void finishRepair() {
    TransactionState state = getState(retryCall(this::fetchSettledTransaction));
    if (state == TransactionState.ONGOING) {
      return; // A later producer of this id has fenced this one, and continues the repair.
    }
    if (state != TransactionState.COMPLETE_COMMIT && Boolean.TRUE.equals(fetchStoredOutcome())) {
      outcomes.reportLoss(transactionalId, ABORTED_REPAIR);
    }
    storeOutcome(null);
  }

  private @Nullable Boolean fetchStoredOutcome() {
    return retryCall(outcomes::readOutcomes).get(transactionalId);
  }

  private void storeOutcome(@Nullable Boolean isCommitted) {
    if (!Objects.equals(storedOutcome, isCommitted)) {
      var _ =
          retryCall(
              () -> {
                outcomes.writeOutcome(transactionalId, isCommitted);
                return true;
              });
      storedOutcome = isCommitted;
    }
  }

  /** An unused id has no outcome, like one that was initialized after its last transaction. */
  private static TransactionState getState(Optional<TransactionDescription> last) {
    return last.map(TransactionDescription::state).orElse(TransactionState.EMPTY);
  }

  private MissingMarkers fetchMissingMarkers() throws InterruptedException {
    Optional<TransactionDescription> last = fetchSettledTransaction();
    // An ongoing transaction is that of an earlier or a later producer with this id.
    if (last.isEmpty() || last.get().state() == TransactionState.ONGOING) {
      return MissingMarkers.NONE;
    }
    long producerId = last.get().producerId();
    MissingMarkers missing =
        new MissingMarkers(
            fetchHangingPartitions(producerId),
            hasUncheckedOffsets && offsetCheck.hasPendingOffsets(transactionalId));
    if (producerId != lastProducerId) {
      // No transaction begins before its producer id is stored, so these are the former id's.
      if (missing.includesOffsets && lastProducerId != NO_PRODUCER_ID) {
        throw TransactionOutcomes.createReplacedIdException(
            "in Kafka's offsets topic", lastProducerId);
      }
      outcomes.writeProducerId(transactionalId, producerId);
      lastProducerId = producerId;
    }
    return missing;
  }

  private List<TopicPartition> fetchHangingPartitions(long producerId) throws InterruptedException {
    List<TopicPartition> partitions = new ArrayList<>();
    for (TransactionStart start : fetchOpenTransactions()) {
      if (start.producerId() == producerId) {
        partitions.add(start.partition());
      } else if (start.producerId() == lastProducerId) {
        throw TransactionOutcomes.createReplacedIdException(
            start.describeLocation(), lastProducerId);
      }
    }
    return partitions;
  }

  private List<TransactionStart> fetchOpenTransactions() throws InterruptedException {
    try {
      return topics.fetchOpenTransactions(uncheckedPartitions);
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
