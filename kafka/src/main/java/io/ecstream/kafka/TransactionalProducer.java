package io.ecstream.kafka;

import com.google.common.base.Throwables;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A producer that reports a failed transaction as a fencing, unless the failure's type shows a
 * cause that a new producer would have too. After a fencing, each connector closes its producer and
 * resumes at the committed position, which is correct for either outcome of the transaction.
 */
public class TransactionalProducer extends KafkaProducer<byte[], byte[]> {
  /** A failure is permanent once more producers of an id than this have had one in a row. */
  static final int MAX_RESTART_COUNT = 10;

  protected final String transactionalId;
  private final Multiset<String> failureCounts;

  /** Only a producer's first failure counts, since its later calls repeat it. */
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** {@code failureCounts} is thread-safe, and has an id for each consecutive failed producer. */
  protected TransactionalProducer(Map<String, Object> settings, Multiset<String> failureCounts) {
    super(settings, new ByteArraySerializer(), new ByteArraySerializer());
    this.transactionalId = String.valueOf(settings.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG));
    this.failureCounts = failureCounts;
  }

  @Override
  public void initTransactions() {
    runCall(super::initTransactions);
  }

  @Override
  public void beginTransaction() {
    runCall(super::beginTransaction);
  }

  @Override
  public Future<RecordMetadata> send(
      ProducerRecord<byte[], byte[]> record, @Nullable Callback callback) {
    try {
      return super.send(
          record,
          callback == null
              ? null
              : (metadata, failure) ->
                  callback.onCompletion(
                      metadata, failure instanceof KafkaException e ? convertFailure(e) : failure));
    } catch (KafkaException e) {
      // Kafka Streams expects the fencing of a send as the cause.
      throw convertFailure(e) instanceof ProducerFencedException fencing
          ? new KafkaException(fencing)
          : e;
    }
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    runCall(() -> super.sendOffsetsToTransaction(offsets, group));
  }

  @Override
  public void commitTransaction() {
    runCall(super::commitTransaction);
    failureCounts.setCount(transactionalId, 0);
  }

  @Override
  public void abortTransaction() {
    runCall(super::abortTransaction);
  }

  private void runCall(Runnable call) {
    try {
      call.run();
    } catch (KafkaException e) {
      throw convertFailure(e);
    }
  }

  /**
   * Kafka's client has no specific type for an error code that it does not expect, as brokers send
   * during a fencing and for an expired id.
   */
  KafkaException convertFailure(KafkaException failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof ProducerFencedException) {
      failureCounts.setCount(transactionalId, 0);
    }
    boolean isRecoverable =
        cause.getClass() == KafkaException.class
            || cause instanceof InvalidPidMappingException
            || cause instanceof InvalidTxnStateException
            || cause instanceof TransactionAbortableException;
    if (isRecoverable && !hasFailed.getAndSet(true)) {
      failureCounts.add(transactionalId);
    }
    if (!isRecoverable || failureCounts.count(transactionalId) > MAX_RESTART_COUNT) {
      return failure;
    }
    KafkaException fencing = new ProducerFencedException(cause.getMessage());
    fencing.initCause(failure);
    return fencing;
  }

  /**
   * Returns whether {@code failure} shows that a later writer, a timeout or the expiry of its idle
   * transactional id has fenced one.
   */
  public static boolean isFencing(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof ProducerFencedException
                    || cause instanceof InvalidProducerEpochException
                    || cause instanceof InvalidPidMappingException
                    || cause instanceof InvalidTxnStateException);
  }

  /** A send that has blocked for max.block.ms does not throw, but returns a failed future. */
  @CanIgnoreReturnValue
  public static Future<RecordMetadata> sendRecord(
      Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record) {
    Future<RecordMetadata> outcome = producer.send(record);
    // commitTransaction throws any later failure.
    if (outcome.isDone()) {
      awaitSend(outcome);
    }
    return outcome;
  }

  /** Waits until the send of {@code outcome} is complete, and throws its failure. */
  public static void awaitSend(Future<RecordMetadata> outcome) {
    try {
      KafkaClients.awaitResult(outcome);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
