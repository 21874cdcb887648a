package io.ecstream.kafka;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Result;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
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

  /** The last result that Kafka had committed at the start. */
  private byte @Nullable [] lastResult;

  /** The offset of the first result that Kafka has not committed. */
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
    try (Admin admin = kafka.createAdmin();
        TransactionWriter writer =
            new TransactionWriter(
                kafka, KafkaClients.describeTopic(admin, topic), subscription, positionTopic)) {
      try (Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
        positionTopic.prepareTopic(admin, listener);
        writer.fenceEarlierWriters();
        lastResult = positionTopic.readLastResult(admin, consumer);
      }
      try (Subscriber subscriber = Subscriber.open(cluster, subscription)) {
        long position = subscriber.getNextOffset();
        nextOffset = lastResult == null ? position : ResultJson.decodeOffset(lastResult) + 1;
        checkPosition(cluster);
        copyResults(subscriber, writer, endOffset);
      }
    }
  }

  private void checkPosition(ClientConfig cluster) throws InterruptedException {
    try (AdminClient admin = new AdminClient(cluster)) {
      ListSubscriptionsResponse response = admin.listSubscriptions();
      for (Subscription entry : response.getSubscriptionsList()) {
        if (entry.getName().equals(subscription)
            && entry.getPosition() - entry.getSkippedCount() > nextOffset) {
          throw createMismatchException(
              "another consumer has advanced the subscription to offset " + entry.getPosition());
        }
      }
      long resultCount = response.getNextOffset();
      if (resultCount < nextOffset) {
        throw createMismatchException("the cluster has only " + resultCount + " results");
      }
    }
  }

  // A lost commit of the subscription only delays the release of results until the next one.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyResults(Subscriber subscriber, TransactionWriter writer, long endOffset)
      throws IOException, InterruptedException {
    ResultRecords records =
        new ResultRecords(
            subscriber,
            topic,
            nextOffset,
            endOffset,
            result -> {
              checkLastResult(result);
              subscriber.commitAsync(nextOffset);
            });
    while (!records.isExhausted()) {
      if (records.pollRecords(POLL_TIMEOUT)) {
        TransactionWriter.Transaction transaction = writer.writeTransaction(records);
        nextOffset = ResultJson.decodeOffset(transaction.lastRecord().value()) + 1;
        listener.onCommit(transaction.recordCount());
        subscriber.commitAsync(nextOffset);
      }
    }
    subscriber.commit(nextOffset);
  }

  private void checkLastResult(Result result) {
    if (!Arrays.equals(ResultJson.encodeResult(result), lastResult)) {
      throw createMismatchException("that result differs from the cluster's");
    }
  }

  private IllegalArgumentException createMismatchException(String reason) {
    return new IllegalArgumentException(
        "topic '%s' has the results of subscription '%s' through offset %d, but %s; export to a new topic, or from a new subscription"
            .formatted(topic, subscription, nextOffset - 1, reason));
  }
}
