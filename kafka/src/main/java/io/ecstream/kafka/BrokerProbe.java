package io.ecstream.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this process reaches the brokers that its work needs. A partition without a leader
 * does not count, since no other process could use it either. For one thread.
 */
public final class BrokerProbe {
  /**
   * At one probe per second, exceeds the 9 s after which Kafka replaces a failed leader, so that
   * this moves no shards.
   */
  private static final int TIMEOUT_PROBE_COUNT = 10;

  private static final int EXIT_PROBE_COUNT = 60;

  /** A request fails with its cause well before {@link #EXIT_PROBE_COUNT} is reached. */
  private static final int OFFSET_TIMEOUT_MILLIS = 30_000;

  private final Admin admin;
  private final List<String> topics;
  private final Map<String, Map<Integer, Node>> leadersByTopic = new ConcurrentHashMap<>();
  private final Map<String, Target> targetsByName = new HashMap<>();

  public BrokerProbe(Admin admin, List<String> topics) {
    this.admin = admin;
    this.topics = topics;
  }

  /**
   * Sends a request to each leader of the topics, and to the coordinator of each of {@code
   * transactionalIds}. Returns whether all have answered a recent call's request.
   *
   * @throws TimeoutException if one of them, or every broker, has not answered for a minute
   */
  public boolean probeBrokers(List<String> transactionalIds) throws InterruptedException {
    topics.forEach(this::requestLeaders);
    KafkaClients.checkConnection(admin);
    boolean hasMetadata = leadersByTopic.keySet().containsAll(topics);
    Map<String, KafkaFuture<?>> requests = sendRequests(transactionalIds);
    targetsByName.keySet().retainAll(requests.keySet());
    requests.forEach(
        (name, request) ->
            targetsByName.computeIfAbsent(name, _ -> new Target()).addRequest(name, request));
    return hasMetadata && targetsByName.values().stream().allMatch(Target::isReachable);
  }

  private void requestLeaders(String topic) {
    for (var description : admin.describeTopics(List.of(topic)).topicNameValues().values()) {
      var _ =
          description.thenApply(
              value -> leadersByTopic.put(topic, KafkaClients.findLeaders(value)));
    }
  }

  private Map<String, KafkaFuture<?>> sendRequests(List<String> transactionalIds) {
    Map<String, KafkaFuture<?>> requests = new HashMap<>();
    for (String topic : topics) {
      for (Map.Entry<Integer, Node> leader :
          leadersByTopic.getOrDefault(topic, Map.of()).entrySet()) {
        TopicPartition partition = new TopicPartition(topic, leader.getKey());
        requests.computeIfAbsent(
            "broker %s:%d".formatted(leader.getValue().host(), leader.getValue().port()),
            _ ->
                admin
                    .listOffsets(
                        Map.of(partition, OffsetSpec.latest()),
                        new ListOffsetsOptions().timeoutMs(OFFSET_TIMEOUT_MILLIS))
                    .partitionResult(partition));
      }
    }
    for (String id : transactionalIds) {
      requests.put(
          "the coordinator of '%s'".formatted(id),
          admin.describeTransactions(List.of(id)).description(id));
    }
    return requests;
  }

  /** Counts requests and reads no clock, so a pause of this process makes no broker look failed. */
  private static final class Target {
    private final AtomicInteger unansweredCount = new AtomicInteger();
    private volatile boolean hasAnswered;
    private volatile @Nullable Throwable lastFailure;

    void addRequest(String name, KafkaFuture<?> request) {
      if (unansweredCount.incrementAndGet() > EXIT_PROBE_COUNT) {
        // The leader itself has then answered.
        if (lastFailure instanceof UnverifiedOffsetException unverified) {
          throw unverified;
        }
        throw new TimeoutException(
            "%s has not answered for a minute; check that this host can reach every Kafka broker"
                .formatted(name));
      }
      var _ =
          request.whenComplete(
              (_, failure) -> {
                Throwable cause =
                    failure instanceof CompletionException ? failure.getCause() : failure;
                lastFailure = cause;
                // A refusal, such as that of an unused transactional id, is an answer too.
                if (!(cause instanceof RetriableException)) {
                  unansweredCount.set(0);
                  hasAnswered = true;
                }
              });
    }

    boolean isReachable() {
      return hasAnswered && unansweredCount.get() <= TIMEOUT_PROBE_COUNT;
    }
  }
}
