package io.ecstream.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Verifies that no broker has seen a partition without a leader during a transaction.
 *
 * <p>A transaction's coordinator omits a marker only if its own metadata has no leader for the
 * partition, and the loss of a leader raises the epoch. So a transaction has all its markers if
 * each broker has the same epochs before its begin and after its completion. Another thread may
 * close it.
 */
final class LeaderChangeDetector implements AutoCloseable {
  private final List<String> bootstrapAddresses;
  private final BrokerPoller poller;
  private List<String> topics = List.of();

  /** By the address of each live broker. Empty if the sample was incomplete. */
  private Map<String, Map<TopicPartition, Integer>> initialEpochs = Map.of();

  LeaderChangeDetector(KafkaClients kafka) {
    this.bootstrapAddresses = kafka.listBootstrapAddresses();
    this.poller = new BrokerPoller(kafka);
  }

  /** Call it before the transaction begins. It sends no request for empty {@code sampledTopics}. */
  void sampleLeaders(List<String> sampledTopics) throws InterruptedException {
    topics = sampledTopics;
    initialEpochs = Map.of();
    if (!topics.isEmpty()) {
      initialEpochs = fetchEpochs();
    }
  }

  /** Returns the sampled topics if all their partitions have kept their leaders, or else none. */
  List<String> fetchUnchangedTopics() throws InterruptedException {
    return !initialEpochs.isEmpty() && initialEpochs.equals(fetchEpochs()) ? topics : List.of();
  }

  @Override
  public void close() {
    poller.close();
  }

  /** Returns an empty map unless each live broker responds with a leader for every partition. */
  private Map<String, Map<TopicPartition, Integer>> fetchEpochs() throws InterruptedException {
    Map<String, MetadataResponse> responses;
    try {
      responses = poller.fetchMetadata(bootstrapAddresses, List.of(), topics);
    } catch (DisconnectException _) {
      return Map.of(); // The poller is closed.
    }
    Set<String> liveAddresses =
        responses.values().stream()
            .flatMap(response -> BrokerPoller.listAddresses(response).stream())
            .collect(Collectors.toSet());
    Map<String, Map<TopicPartition, Integer>> epochsByAddress = new HashMap<>();
    for (String address : liveAddresses) {
      MetadataResponse response = responses.get(address);
      if (response == null || !response.errors().isEmpty()) {
        return Map.of();
      }
      Map<TopicPartition, Integer> epochs = new HashMap<>();
      for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
        for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
          if (partition.leaderId.isEmpty() || partition.leaderEpoch.isEmpty()) {
            return Map.of();
          }
          epochs.put(partition.topicPartition, partition.leaderEpoch.get());
        }
      }
      epochsByAddress.put(address, epochs);
    }
    return epochsByAddress;
  }
}
