package io.ecstream.kafka;

import io.ecstream.kafka.TransactionInspector.TransactionStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Finds the open transactions in the topics that a join writes. Thread-safe. */
public final class WrittenTopics {
  private final Admin admin;
  private final Set<String> topics = ConcurrentHashMap.newKeySet();
  private final Set<String> unreadableTopics = ConcurrentHashMap.newKeySet();
  private final Duration markerTimeout;
  private final Consumer<String> onSkip;

  /** The {@code topics} need not exist yet. */
  public WrittenTopics(
      Admin admin, Collection<String> topics, Duration markerTimeout, Consumer<String> onSkip) {
    this.admin = admin;
    this.topics.addAll(topics);
    this.markerTimeout = markerTimeout;
    this.onSkip = onSkip;
  }

  List<String> listUnreadableTopics() {
    return List.copyOf(unreadableTopics);
  }

  List<TopicPartition> fetchPartitions() throws InterruptedException {
    List<String> names =
        KafkaClients.awaitResult(admin.listTopics().names()).stream()
            .filter(topics::contains)
            .toList();
    List<TopicPartition> partitions = new ArrayList<>();
    for (var topic :
        KafkaClients.awaitResult(admin.describeTopics(names).allTopicNames()).values()) {
      topic
          .partitions()
          .forEach(info -> partitions.add(new TopicPartition(topic.name(), info.partition())));
    }
    return partitions;
  }

  /**
   * Waits for the leaders of {@code partitions}. A topic that the join may not read does not show
   * its producers, so this waits until its transactions have ended, and throws if one hangs.
   */
  List<TransactionStart> fetchOpenTransactions(Collection<TopicPartition> partitions)
      throws InterruptedException {
    List<TopicPartition> readable = new ArrayList<>();
    Set<String> awaitedTopics = new HashSet<>();
    for (TopicPartition partition : partitions) {
      if (unreadableTopics.contains(partition.topic())) {
        awaitedTopics.add(partition.topic());
      } else if (topics.contains(partition.topic())) {
        readable.add(partition);
      }
    }
    for (String topic : awaitedTopics) {
      TransactionInspector.inspectTopic(admin, topic).waitForMarkers(markerTimeout);
    }
    try {
      return TransactionInspector.fetchTransactionStarts(admin, readable);
    } catch (TopicAuthorizationException e) {
      unreadableTopics.addAll(e.unauthorizedTopics());
    } catch (UnsupportedVersionException _) {
      omitAllTopics();
    }
    return fetchOpenTransactions(readable);
  }

  /** For brokers that describe no producers or transactions. */
  void omitAllTopics() {
    for (String name : List.copyOf(topics)) {
      if (topics.remove(name)) {
        onSkip.accept(
            "the check for lost transaction markers in topic '%s', which needs the requests DescribeProducers and DescribeTransactions"
                .formatted(name));
      }
    }
  }
}
