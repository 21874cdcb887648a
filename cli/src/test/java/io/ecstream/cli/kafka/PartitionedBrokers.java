package io.ecstream.cli.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.ecstream.server.transport.PartitionProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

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
    brokers.fenceProducer(topic); // Creates the transaction log on the first broker.
    closer.register(
        new KafkaBroker(brokers.first.process(), stopped.address(), proxy.getAddress(), directory)
                .startSecondBroker(Files.createDirectory(directory.resolve("second")))
            ::close);
    try (Admin admin = brokers.createAdmin()) {
      await().atMost(KafkaFixture.TIMEOUT).until(() -> brokers.countBrokers() == 2);
      NewTopic definition =
          new NewTopic(topic, Map.of(0, List.of(2, 1)))
              .configs(Map.of("cleanup.policy", cleanupPolicy));
      admin.createTopics(List.of(definition)).all().get();
    }
    // The controller answers before the second broker serves the partition.
    KafkaFixture.readRecords(brokers.first, List.of(new TopicPartition(topic, 0)));
    return brokers;
  }

  /** Makes the first broker the leader. The second one does not learn of that. */
  void replaceLeader() throws Exception {
    proxy.close();
    await().atMost(KafkaFixture.TIMEOUT).until(() -> countBrokers() == 1);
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

  private int countBrokers() throws Exception {
    try (Admin admin = createAdmin()) {
      return admin.describeCluster().nodes().get().size();
    }
  }
}
