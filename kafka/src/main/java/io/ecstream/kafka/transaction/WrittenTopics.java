package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.TransactionInspector.TransactionStart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Finds the open transactions in the topics that a join writes. Thread-safe. */
public final class WrittenTopics {
  private final Admin admin;
  private final Set<String> topics = ConcurrentHashMap.newKeySet();
  private final Consumer<String> onSkip;

  /** The {@code topics} need not exist yet. */
  public WrittenTopics(Admin admin, Collection<String> topics, Consumer<String> onSkip) {
    this.admin = admin;
    this.topics.addAll(topics);
    this.onSkip = onSkip;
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

  /** Waits for the leaders of {@code partitions}. Throws if the join may not read one of them. */
  List<TransactionStart> fetchOpenTransactions(Collection<TopicPartition> partitions)
      throws InterruptedException {
    try {
      return TransactionInspector.fetchTransactionStarts(
          admin,
          partitions.stream().filter(partition -> topics.contains(partition.topic())).toList());
    } catch (TopicAuthorizationException e) {
      throw new KafkaException(
          "the join needs Read on the topics %s, to find transaction markers that Kafka has lost; grant it"
              .formatted(e.unauthorizedTopics()),
          e);
    } catch (UnsupportedVersionException _) {
      omitAllTopics();
      return List.of();
    }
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
