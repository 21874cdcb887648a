package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;

/** Writes results to a topic in transactions, each with its record in the {@link PositionTopic}. */
final class TransactionWriter implements AutoCloseable {
  /** Bounds the abort of an open transaction, which otherwise waits for a broker indefinitely. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final PositionTopic positionTopic;
  private final TransactionLimit limit;

  TransactionWriter(
      KafkaClients kafka, String topic, String subscription, PositionTopic positionTopic) {
    this.limit = new TransactionLimit(kafka.getTransactionTimeout());
    this.producer =
        kafka.createTransactionalProducer("ecstream-export:" + topic + ":" + subscription);
    this.topic = topic;
    this.positionTopic = positionTopic;
  }

  /** Also completes or aborts their last transaction. */
  void fenceEarlierWriters() {
    producer.initTransactions();
  }

  /** Commits at least one of {@code results}, up to the size limit, and returns their count. */
  int writeTransaction(Iterator<Result> results) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    int recordCount = 0;
    long byteCount = 0;
    try {
      producer.beginTransaction();
      byte[] value;
      do {
        Result result = results.next();
        byte[] key = result.stream().getBytes(UTF_8);
        value = ResultJson.encodeResult(result);
        sendRecord(new ProducerRecord<>(topic, key, value));
        recordCount++;
        byteCount += key.length + value.length;
      } while (byteCount < limit.getMaxBytes() && results.hasNext());
      sendRecord(positionTopic.createRecord(value));
      producer.commitTransaction();
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "a transaction on topic '%s' timed out; check that the brokers are reachable and that the topic exists"
              .formatted(topic),
          e);
    }
    limit.recordTransaction(byteCount, System.nanoTime() - startNanos);
    return recordCount;
  }

  @Override
  public void close() {
    producer.close(CLOSE_TIMEOUT);
  }

  /** A send that has blocked for max.block.ms does not throw, but returns a failed future. */
  private void sendRecord(ProducerRecord<byte[], byte[]> record) throws InterruptedException {
    Future<RecordMetadata> outcome = producer.send(record);
    // commitTransaction throws any later failure.
    if (outcome.isDone()) {
      KafkaClients.awaitResult(outcome);
    }
  }
}
