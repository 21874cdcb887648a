package io.ecstream.kafka;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Kafka's controller confirms a new topic before the brokers list it. An administrative client asks
 * any broker, and does not retry if that one lacks the topic.
 */
public final class TopicPropagation {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private TopicPropagation() {}

  /**
   * Returns once each broker that answers lists {@code topic}, which must have been created.
   *
   * @throws TimeoutException after default.api.timeout.ms
   */
  public static void waitForTopic(KafkaClients kafka, String topic) throws InterruptedException {
    Duration timeout =
        Duration.ofMillis(
            new AdminClientConfig(kafka.createSettings())
                .getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
    long startNanos = System.nanoTime();
    Set<String> laggingAddresses = new TreeSet<>();
    try (BrokerPoller poller = new BrokerPoller(kafka)) {
      while (true) {
        // A pause of this process must not end the last attempt.
        boolean isLastAttempt = System.nanoTime() - startNanos > timeout.toNanos();
        Map<String, MetadataResponse> responses =
            poller.fetchMetadata(kafka.listBootstrapAddresses(), List.of(), List.of(topic));
        laggingAddresses.removeIf(
            address -> responses.containsKey(address) || isFenced(address, responses.values()));
        laggingAddresses.addAll(
            Maps.filterValues(
                    responses,
                    response -> response.errors().containsValue(Errors.UNKNOWN_TOPIC_OR_PARTITION))
                .keySet());
        if (laggingAddresses.isEmpty()) {
          return;
        }
        if (isLastAttempt) {
          throw new TimeoutException(
              "the brokers %s have not listed topic '%s' within %d s; check that they reach Kafka's controller"
                  .formatted(laggingAddresses, topic, timeout.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static boolean isFenced(String address, Collection<MetadataResponse> responses) {
    return responses.stream()
        .anyMatch(response -> !BrokerPoller.listAddresses(response).contains(address));
  }
}
