package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Commands that may not read their output topic, and so cannot recover a commit without its marker.
 */
class ReadPermissionTest extends KafkaFixture {
  @Test
  void beginsNoTransactionWhileAMarkerIsMissing(@TempDir Path brokerDirectory) throws Exception {
    try (var ownBroker = startAuthorizingBroker(brokerDirectory);
        var otherWriter =
            createProducer(
                Map.of(
                    "bootstrap.servers",
                    ownBroker.address(),
                    "transactional.id",
                    "other",
                    "transaction.timeout.ms",
                    600_000))) {
      createOutputTopic(ownBroker);
      revokeReadPermission(ownBroker);
      produceEvents(1, ByteString.EMPTY);
      try (var exporter = MonitoredProcess.startConnector(ownBroker, listExportArguments())) {
        exporter.waitForMetric("position_records", Long.toString(firstOffset + 1));
        // Without Read, the export cannot distinguish this from a hanging transaction of its own.
        otherWriter.initTransactions();
        otherWriter.beginTransaction();
        otherWriter.send(new ProducerRecord<>(outputTopic, "other")).get();
        produceEvents(1, ByteString.EMPTY);
        exporter.waitForMetric("records_total", "2");

        produceEvents(1, ByteString.EMPTY);
        Thread.sleep(Duration.ofSeconds(2));
        assertThat(exporter.fetchMetric("records_total")).isEqualTo(2);

        otherWriter.abortTransaction();
        exporter.waitForMetric("records_total", "3");
      }
      ownBroker.shutDown();
      try (var restartedBroker = ownBroker.restart()) {
        assertExportOutcome(restartedBroker, 0, "");
      }
    }
  }

  @Test
  void refusesCommitsThatItCanNoLongerCheck(@TempDir Path brokerDirectory) throws Exception {
    try (var ownBroker = startAuthorizingBroker(brokerDirectory)) {
      createOutputTopic(ownBroker);
      produceEvents(1, ByteString.EMPTY);
      assertExportOutcome(ownBroker, 0, "");
      try (var otherWriter = createProducer(Map.of("bootstrap.servers", ownBroker.address()))) {
        otherWriter.send(new ProducerRecord<>(outputTopic, "after the stable offset")).get();
      }
      revokeReadPermission(ownBroker);
      ownBroker.shutDown();

      try (var restartedBroker = ownBroker.restart()) {
        assertExportOutcome(restartedBroker, 1, "grant it Read on topic");
        assertExportOutcome(restartedBroker, "--migrate", 1, "--migrate needs Read");
      }
    }
  }

  @Test
  void refusesToStartAJoin(@TempDir Path brokerDirectory) throws Exception {
    try (var ownBroker = startAuthorizingBroker(brokerDirectory);
        Admin ownAdmin = Admin.create(Map.of("bootstrap.servers", ownBroker.address()))) {
      createOutputTopic(ownBroker);
      revokeReadPermission(ownBroker);
      List<String> inputs = List.of("events", "results", "labels");
      ownAdmin
          .createTopics(inputs.stream().map(name -> new NewTopic(name, 1, (short) 1)).toList())
          .all()
          .get();
      Stream<String> options =
          Stream.concat(
              inputs.stream().map(name -> "--%s-topic=%1$s".formatted(name)),
              Stream.of("--window=1h", "--state-directory=" + brokerDirectory.resolve("state")));
      Object[] arguments = listArguments("join", outputTopic, options.toArray(String[]::new));

      try (var join = MonitoredProcess.startConnector(ownBroker, arguments)) {
        Process process = join.process().process();
        await().atMost(TIMEOUT).until(() -> !process.isAlive());
        assertThat(process.exitValue()).isOne();
        assertThat(join.logFile())
            .content()
            .contains("the join needs Read on the topics [%s]".formatted(outputTopic));
      }
    }
  }

  private void assertExportOutcome(KafkaBroker ownBroker, int expectedStatus, String expectedText)
      throws Exception {
    assertExportOutcome(
        ownBroker, "--count=" + cluster.countEvents(), expectedStatus, expectedText);
  }

  private void assertExportOutcome(
      KafkaBroker ownBroker, String option, int expectedStatus, String expectedText)
      throws Exception {
    try (var exporter = MonitoredProcess.startConnector(ownBroker, listExportArguments(option))) {
      Process process = exporter.process().process();
      await().atMost(TIMEOUT).until(() -> !process.isAlive());
      assertThat(process.exitValue())
          .as(Files.readString(exporter.logFile()))
          .isEqualTo(expectedStatus);
      assertThat(exporter.logFile()).content().contains(expectedText);
    }
  }

  private static KafkaBroker startAuthorizingBroker(Path brokerDirectory) throws Exception {
    return KafkaBroker.start(
        brokerDirectory,
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "allow.everyone.if.no.acl.found=true");
  }

  private void createOutputTopic(KafkaBroker ownBroker) throws Exception {
    try (Admin ownAdmin = Admin.create(Map.of("bootstrap.servers", ownBroker.address()))) {
      ownAdmin.createTopics(List.of(new NewTopic(outputTopic, 1, (short) 1))).all().get();
    }
  }

  private void revokeReadPermission(KafkaBroker ownBroker) throws Exception {
    var topic = new ResourcePattern(ResourceType.TOPIC, outputTopic, PatternType.LITERAL);
    List<AclBinding> bindings =
        Stream.of(AclOperation.WRITE, AclOperation.DESCRIBE_CONFIGS)
            .map(
                operation ->
                    new AccessControlEntry(
                        "User:ANONYMOUS", "*", operation, AclPermissionType.ALLOW))
            .map(entry -> new AclBinding(topic, entry))
            .toList();
    try (Admin ownAdmin = Admin.create(Map.of("bootstrap.servers", ownBroker.address()))) {
      ownAdmin.createAcls(bindings).all().get();
    }
  }
}
