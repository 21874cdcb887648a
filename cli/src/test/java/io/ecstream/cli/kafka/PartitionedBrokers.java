package io.ecstream.cli.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.server.transport.PartitionProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;

/** Two brokers. {@code first} is also the controller, which the second reaches through a proxy. */
record PartitionedBrokers(KafkaBroker first, PartitionProxy proxy) {
  /** Creates {@code topic} with the second broker as its leader. {@code closer} stops both. */
  static PartitionedBrokers startBrokers(
      Closer closer, Path directory, String topic, String cleanupPolicy) throws Exception {
    // The proxy needs the controller's address, and the controller must advertise the proxy's.
    KafkaBroker stopped = KafkaBroker.start(directory);
    stopped.shutDown();
    PartitionProxy proxy = new PartitionProxy(stopped.controllerAddress());
    closer.register(proxy::close);
    Files.writeString(
        directory.resolve("server.properties"),
        "advertised.listeners=PLAINTEXT://%s,CONTROLLER://%s"
            .formatted(stopped.address(), proxy.getAddress()),
        APPEND);
    PartitionedBrokers brokers = new PartitionedBrokers(stopped.restart(), proxy);
    closer.register(brokers.first::close);
    // On a loaded machine, the start of the broker's JVM can take most of a producer's 60 s.
    await("the start of the broker in " + directory)
        .atMost(KafkaFixture.TIMEOUT)
        .ignoreExceptions()
        .until(() -> brokers.countBrokers() == 1);
    brokers.fenceProducer(topic); // Creates the transaction log on the first broker.
    try (Admin admin = brokers.createAdmin()) {
      admin.listConsumerGroupOffsets(topic).all().get(); // Creates the offsets topic there.
    }
    closer.register(
        new KafkaBroker(brokers.first.process(), stopped.address(), proxy.getAddress(), directory)
                .startSecondBroker(Files.createDirectory(directory.resolve("second")))
            ::close);
    await().atMost(KafkaFixture.TIMEOUT).until(() -> brokers.countBrokers() == 2);
    brokers.createTopic(topic, List.of(2, 1), Map.of("cleanup.policy", cleanupPolicy));
    return brokers;
  }

  /** Makes the first broker the leader. The second one does not learn of that. */
  void replaceLeader() throws Exception {
    proxy.close();
    await().atMost(KafkaFixture.TIMEOUT).until(() -> countBrokers() == 1);
  }

  /** Like {@link #replaceLeader}, but the second broker still forwards its clients' requests. */
  void replaceForwardingLeader() throws Exception {
    blackholeRequests(Set.of(ApiKeys.FETCH, ApiKeys.BROKER_HEARTBEAT));
    await().atMost(KafkaFixture.TIMEOUT).until(() -> countBrokers() == 1);
  }

  /** Drops only the second broker's requests to the controller that have one of {@code apiKeys}. */
  void blackholeRequests(Set<ApiKeys> apiKeys) {
    // A request starts with its size and its API key.
    proxy.blackholeRequests(
        request ->
            request.limit() >= Integer.BYTES + Short.BYTES
                && apiKeys.stream().anyMatch(key -> key.id == request.getShort(Integer.BYTES)));
  }

  /** Returns the address of the second broker, before {@link #replaceLeader}. */
  String fetchSecondAddress() throws Exception {
    try (Admin admin = createAdmin()) {
      Node second =
          admin.describeCluster().nodes().get().stream()
              .filter(node -> node.id() == 2)
              .findAny()
              .orElseThrow();
      return second.host() + ":" + second.port();
    }
  }

  /** Creates topics with one partition. The first of {@code replicaIds} is its leader. */
  void createTopics(List<Integer> replicaIds, String... topics) throws Exception {
    for (String topic : topics) {
      createTopic(topic, replicaIds, Map.of());
    }
  }

  /** Reassigns partition 0 of {@code topic}, and waits until only those replicas are in sync. */
  void reassignPartition(String topic, List<Integer> replicaIds) throws Exception {
    try (Admin admin = createAdmin()) {
      var reassignment = Optional.of(new NewPartitionReassignment(replicaIds));
      admin
          .alterPartitionReassignments(Map.of(new TopicPartition(topic, 0), reassignment))
          .all()
          .get();
    }
    waitForInSyncReplicas(topic, replicaIds);
  }

  void sendRecord(ProducerRecord<String, String> record) throws Exception {
    try (var writer = KafkaFixture.createProducer(Map.of("bootstrap.servers", first.address()))) {
      writer.send(record).get();
    }
  }

  void fenceProducer(String transactionalId) {
    try (var producer =
        KafkaFixture.createProducer(
            Map.of("bootstrap.servers", first.address(), "transactional.id", transactionalId))) {
      producer.initTransactions();
    }
  }

  /**
   * After {@link #replaceLeader}, an earlier client could send its requests to the second broker.
   */
  Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", first.address()));
  }

  private void createTopic(String topic, List<Integer> replicaIds, Map<String, String> settings)
      throws Exception {
    NewTopic definition = new NewTopic(topic, Map.of(0, replicaIds)).configs(settings);
    try (Admin admin = createAdmin()) {
      admin.createTopics(List.of(definition)).all().get();
    }
    waitForInSyncReplicas(topic, replicaIds);
    // A broker lists a partition before it serves it.
    KafkaFixture.readRecords(first, List.of(new TopicPartition(topic, 0)));
  }

  /** The controller confirms a change before the brokers list it, and a client asks either one. */
  private void waitForInSyncReplicas(String topic, List<Integer> replicaIds) {
    List<String> addresses = List.of(first.address());
    try (BrokerPoller poller =
        new BrokerPoller(new KafkaClients(Map.of("bootstrap.servers", first.address())))) {
      await()
          .atMost(KafkaFixture.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(poller.fetchMetadata(addresses, addresses, List.of(topic)).values())
                      .hasSize(2)
                      .allSatisfy(
                          response ->
                              assertThat(response.topicMetadata())
                                  .flatMap(TopicMetadata::partitionMetadata)
                                  .flatMap(partition -> partition.inSyncReplicaIds)
                                  .containsExactlyInAnyOrderElementsOf(replicaIds)));
    }
  }

  private int countBrokers() throws Exception {
    try (Admin admin = createAdmin()) {
      return admin.describeCluster().nodes().get().size();
    }
  }
}
