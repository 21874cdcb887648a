package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.ecstream.cli.JavaProcess;
import io.ecstream.kafka.KafkaClients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker in a connector's bootstrap.servers stops, while another one has all partitions. */
class BootstrapFailureTest extends KafkaFixture {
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

  /** The broker's certificate has its canonical name and its address, but not the alias. */
  @Test
  void resolvesABootstrapAliasToItsCanonicalName(@TempDir Path brokerDirectory) throws Exception {
    Path keyStore = brokerDirectory.resolve("broker.p12");
    Path keytool = Path.of(System.getProperty("java.home"), "bin", "keytool");
    String keyOptions =
        "-genkeypair -keyalg EC -dname CN=broker -storepass secret -ext san=dns:broker.test,ip:127.0.0.1";
    List<String> keyCommand =
        new ArrayList<>(List.of(keytool.toString(), "-keystore", keyStore.toString()));
    keyCommand.addAll(Splitter.on(' ').splitToList(keyOptions));
    assertThat(new ProcessBuilder(keyCommand).start().waitFor()).isZero();
    String trustSettings =
        "ssl.truststore.location=%s\nssl.truststore.password=secret\n".formatted(keyStore);
    Path properties =
        Files.writeString(
            brokerDirectory.resolve("client.properties"),
            trustSettings
                + "security.protocol=SSL\nclient.dns.lookup=resolve_canonical_bootstrap_servers_only");
    Path hostsFile =
        Files.writeString(
            brokerDirectory.resolve("hosts"), "127.0.0.1 broker.test alias.test localhost\n");
    Path log = brokerDirectory.resolve("import.log");

    try (KafkaBroker tlsBroker =
        KafkaBroker.start(
            brokerDirectory,
            "listener.security.protocol.map=PLAINTEXT:SSL,CONTROLLER:PLAINTEXT",
            "ssl.keystore.location=" + keyStore,
            "ssl.keystore.password=secret",
            trustSettings)) {
      Map<String, Object> settings =
          new HashMap<>(Utils.propsToMap(Utils.loadProps(properties.toString())));
      settings.remove("client.dns.lookup");
      settings.put("bootstrap.servers", tlsBroker.address());
      try (Admin tlsAdmin = Admin.create(settings);
          var tlsProducer = createProducer(settings)) {
        tlsAdmin.createTopics(List.of(new NewTopic(inputTopic, 1, (short) 1))).all().get();
        tlsProducer.send(createRecord(0, 0)).get();
      }
      Object[] arguments =
          Stream.of(listImportArguments("--until-end", "--kafka-config=" + properties))
              .map(
                  argument ->
                      argument
                          .toString()
                          .replace(
                              broker.address(),
                              tlsBroker.address().replace("127.0.0.1", "alias.test")))
              .toArray();
      try (var importer =
          JavaProcess.startCommandWithOption(log, "-Djdk.net.hosts.file=" + hostsFile, arguments)) {
        assertThat(importer.process().waitFor()).as(Files.readString(log)).isZero();
      }
    }

    assertThat(log).content().doesNotContain("SSL");
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 1);
  }

  @Test
  void addsAStartedBrokerAndRemovesAStoppedOne(@TempDir Path brokerDirectory) throws Exception {
    BootstrapServers servers = new BootstrapServers(broker.address(), false);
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
      var servers = new BootstrapServers(secondBroker.address() + "," + broker.address(), false);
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
