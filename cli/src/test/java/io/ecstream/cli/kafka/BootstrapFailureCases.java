package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.kafka.KafkaClients;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker in a connector's bootstrap.servers stops, while another one has all partitions. */
abstract class BootstrapFailureCases extends KafkaFixture {
  @Test
  void createsClientsAfterTheBootstrapServerHasStopped(@TempDir Path brokerDirectory)
      throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    createTopic(deadLetterTopic);
    // These create the position topic and Kafka's internal topics on the first broker.
    exportRemainingResults();
    admin.listConsumerGroupOffsets(inputTopic).all().get();

    try (KafkaBroker bootstrapBroker = broker.startSecondBroker(brokerDirectory)) {
      await().atMost(TIMEOUT).until(() -> admin.describeCluster().nodes().get().size() == 2);
      Object[] importArguments = listImportArguments("--dead-letter-topic=" + deadLetterTopic);
      try (var importer = MonitoredProcess.startConnector(bootstrapBroker, importArguments);
          var exporter = MonitoredProcess.startConnector(bootstrapBroker, listExportArguments())) {
        sendEvent(0, 0);
        exporter.waitForMetric("position_records", Long.toString(firstOffset + 1));
        bootstrapBroker.shutDown();

        // A fenced export and the first dead letter each create a producer.
        String transactionalId = "ecstream-export:" + outputTopic + ":" + outputTopic;
        admin.fenceProducers(List.of(transactionalId)).all().get();
        producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "invalid")).get();
        sendEvent(0, 1);

        importer.waitForMetric("position_records", "3");
        exporter.waitForMetric("position_records", Long.toString(firstOffset + 2));
      }
    } finally {
      unregisterSecondBroker();
    }

    assertThat(readRecords(listPartitions(deadLetterTopic)))
        .extracting(ConsumerRecord::value)
        .containsExactly("invalid");
    assertThat(readEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void addsAStartedBrokerAndRemovesAStoppedOne(@TempDir Path brokerDirectory) throws Exception {
    BootstrapServers servers = new BootstrapServers(broker.address());
    Thread discoveryThread =
        servers.startDiscovery(
            new KafkaClients(Map.of("bootstrap.servers", servers.getAddresses())));
    try (KafkaBroker secondBroker = broker.startSecondBroker(brokerDirectory)) {
      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(servers.getAddresses()).hasSize(2));

      secondBroker.shutDown();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(servers.getAddresses()).containsExactly(broker.address()));
    } finally {
      discoveryThread.interrupt();
      unregisterSecondBroker();
    }
  }

  @Test
  void omitsAConfiguredBrokerWhileItIsFenced(@TempDir Path brokerDirectory) throws Exception {
    try (KafkaBroker secondBroker = broker.startSecondBroker(brokerDirectory)) {
      await().atMost(TIMEOUT).until(() -> admin.describeCluster().nodes().get().size() == 2);
      secondBroker.shutDown();
      var servers = new BootstrapServers(secondBroker.address() + "," + broker.address());
      Thread discoveryThread =
          servers.startDiscovery(
              new KafkaClients(Map.of("bootstrap.servers", servers.getAddresses())));
      try {
        await()
            .atMost(TIMEOUT)
            .until(() -> servers.getAddresses().equals(List.of(broker.address())));
        try (KafkaBroker restartedBroker = secondBroker.restart()) {
          await()
              .atMost(TIMEOUT)
              .until(() -> servers.getAddresses().contains(secondBroker.address()));
          restartedBroker.shutDown();
        }
      } finally {
        discoveryThread.interrupt();
      }
    } finally {
      unregisterSecondBroker();
    }
  }

  private static void unregisterSecondBroker() throws Exception {
    admin.unregisterBroker(2).all().get();
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().nodes().get().size() == 1);
  }
}
