package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Writes a subscription's results to a topic, exactly once for {@code read_committed} consumers.
 * Each transaction also writes its last result to the {@link PositionTopic}. The subscription is
 * committed afterwards, so after a kill it is at or before the position in Kafka.
 */
public final class KafkaExporter {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final String topic;
  private final String subscription;
  private final PositionTopic positionTopic;
  private final ConnectorListener listener;

  /** The last result that Kafka has committed, and the offset after it. */
  private byte @Nullable [] lastResult;

  private long nextOffset;

  public KafkaExporter(String topic, String subscription, ConnectorListener listener) {
    this.topic = topic;
    this.subscription = subscription;
    this.positionTopic = new PositionTopic(topic, subscription);
    this.listener = listener;
  }

  /**
   * Fences earlier exporters, and returns once the results below {@code endOffset} are in Kafka.
   */
  public void exportResults(KafkaClients kafka, ClientConfig cluster, long endOffset)
      throws IOException, InterruptedException {
    try (Producer<byte[], byte[]> producer =
        kafka.createTransactionalProducer("ecstream-export:" + topic + ":" + subscription)) {
      try (Admin admin = kafka.createAdmin()) {
        KafkaClients.describeTopic(admin, topic);
        positionTopic.createIfAbsent(admin);
        producer.initTransactions();
        lastResult = positionTopic.readLastResult(kafka, admin);
      }
      try (Subscriber subscriber = Subscriber.open(cluster, subscription)) {
        long position = subscriber.getNextOffset();
        nextOffset = lastResult == null ? position : ResultJson.decodeOffset(lastResult) + 1;
        checkPosition(cluster, position);
        copyResults(subscriber, producer, endOffset);
      }
    }
  }

  private void checkPosition(ClientConfig cluster, long position) throws InterruptedException {
    if (position > nextOffset) {
      throw createMismatchException(
          "another consumer has advanced the subscription to offset " + position);
    }
    try (AdminClient admin = new AdminClient(cluster)) {
      long resultCount = admin.listSubscriptions().getNextOffset();
      if (resultCount < nextOffset) {
        throw createMismatchException("the cluster has only " + resultCount + " results");
      }
    }
  }

  // A lost commit of the subscription only delays the release of results until the next one.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyResults(Subscriber subscriber, Producer<byte[], byte[]> producer, long endOffset)
      throws IOException, InterruptedException {
    while (subscriber.getNextOffset() < Math.max(endOffset, nextOffset)) {
      List<ResultColumns> batches = subscriber.poll(POLL_TIMEOUT);
      writeTransaction(producer, batches, endOffset);
      if (!batches.isEmpty() && subscriber.getNextOffset() >= nextOffset) {
        subscriber.commitAsync(nextOffset);
      }
    }
    subscriber.commit(nextOffset);
  }

  // commitTransaction throws the failure of any send.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void writeTransaction(
      Producer<byte[], byte[]> producer, List<ResultColumns> batches, long endOffset)
      throws IOException {
    byte[] value = null;
    int recordCount = 0;
    for (ResultColumns batch : batches) {
      for (Result result : batch) {
        if (result.offset() < nextOffset) {
          checkExportedResult(result);
        } else if (result.offset() < endOffset) {
          if (recordCount++ == 0) {
            producer.beginTransaction();
          }
          value = ResultJson.encodeResult(result);
          producer.send(new ProducerRecord<>(topic, result.stream().getBytes(UTF_8), value));
        }
      }
    }
    if (value != null) {
      producer.send(positionTopic.createRecord(value));
      producer.commitTransaction();
      lastResult = value;
      nextOffset += recordCount;
      listener.onCommit(recordCount);
    }
  }

  private void checkExportedResult(Result result) throws IOException {
    if (result.offset() == nextOffset - 1
        && !Arrays.equals(ResultJson.encodeResult(result), lastResult)) {
      throw createMismatchException("that result differs from the cluster's");
    }
  }

  private IllegalArgumentException createMismatchException(String reason) {
    return new IllegalArgumentException(
        "topic '%s' has the results of subscription '%s' through offset %d, but %s; export to a new topic, or from a new subscription"
            .formatted(topic, subscription, nextOffset - 1, reason));
  }
}
