package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.kafka.KafkaClients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and exports whose leader or bootstrap server fails. */
class LeaderFailureTest extends ExportMarkerFixture {
  @Test
  void takesOverTheShardsOfAnImportThatReachesOnlySomeBrokers() throws Exception {
    moveTopic(inputTopic, 2);
    Object[] arguments = listImportArguments("--producer-id=" + inputTopic);
    // No broker listens on that address. Without an entry, the JDK would use 127.0.0.1.
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    ProcessBuilder isolatedImport =
        JavaProcess.createProcessBuilder(
                List.of("-Xmx1g", "-Djdk.net.hosts.file=" + hostsFile),
                Main.class.getName(),
                List.of(arguments))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    try (var importer = MonitoredProcess.startCommand(arguments)) {
      importer.waitForMetric("shards", "8");
      try (var _ = new JavaProcess(isolatedImport.start())) {
        importer.waitForMetric("shards", "4");
        sendEvent(1, 0);

        await()
            .atMost(Duration.ofSeconds(15))
            .until(() -> importer.fetchMetric("records_total") == 1);
      }
    }
  }

  @Test
  void listsOffsetsAfterTheCachedLeaderStopsAnswering() throws Exception {
    moveTopic(inputTopic, 2);
    moveTopic(inputTopic, 2, 1);
    sendEvent(0, 0);
    // The first timeout refreshes the metadata before Kafka fences the broker.
    var kafka =
        new KafkaClients(Map.of("bootstrap.servers", broker.address(), "request.timeout.ms", 3000));
    try (Admin client = kafka.createAdmin()) {
      Callable<List<Long>> fetchEndOffsets =
          () ->
              KafkaClients.fetchOffsets(
                  client, inputTopic, 1, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
      assertThat(fetchEndOffsets.call()).containsExactly(1L);
      sendSignal(secondBroker.process(), "STOP");
      try {
        assertThat(fetchEndOffsets.call()).containsExactly(1L);
      } finally {
        sendSignal(secondBroker.process(), "CONT");
      }
    }
  }

  @Test
  void continuesAnExportWhoseLeaderStopsAnswering() throws Exception {
    String topic = outputTopic + "0";
    createExportTopics(topic, 1);
    waitForTransactionMarkers(List.of(new TopicPartition(topic, 0)));
    moveTopic(topic, 2, 1);
    String logOption = "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient=info";
    Object[] arguments =
        listArguments("export", topic, "--subscription=" + topic, "--allow-unclean-election");
    try (var _ = JavaProcess.startCommandWithOption(logFile, logOption, arguments)) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(topic) == firstOffset + 4);
      sendSignal(secondBroker.process(), "STOP");
      try {
        produceEvents(1, ByteString.EMPTY);
        await().atMost(TIMEOUT).until(() -> cluster.getPosition(topic) == firstOffset + 5);
      } finally {
        sendSignal(secondBroker.process(), "CONT");
      }
    }

    // Unlike the elapsed time, this does not depend on the machine's load.
    assertThat(logFile)
        .content()
        .containsPattern("PRODUCE request .*request timeout: 10000ms")
        .doesNotContain("request timeout: 30000ms");
  }

  /** An open transaction leaves unread records, whose end the import validates too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAnImportAfterItsBootstrapServerHasFailed(boolean hasBacklog) throws Exception {
    moveTopic(inputTopic, 2);
    moveTopic(inputTopic, 2, 1);
    Object[] arguments =
        Stream.of(listImportArguments())
            .map(argument -> argument.toString().replace(broker.address(), secondBroker.address()))
            .toArray();
    sendEvent(0, 0);
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      if (hasBacklog) {
        transactional.send(createRecord(0, 1)).get();
      }
      try (var importer =
          MonitoredProcess.startCommand(
              ObjectArrays.concat(arguments, "--producer-id=" + inputTopic))) {
        importer.waitForMetric("records_total", "1");
        secondBroker.shutDown();
        transactional.send(createRecord(0, 2)).get();
        transactional.commitTransaction();

        importer.waitForMetric("records_total", hasBacklog ? "3" : "2");
      }
    }
  }

  @Test
  void continuesAnImportWhoseNewLeaderFailsDuringTheEpochCheck() throws Exception {
    Files.writeString(propertiesFile, "fetch.max.wait.ms=9000\n");
    moveTopic(inputTopic, 1);
    sendEvent(0, 0);
    try (var importer =
        MonitoredProcess.startCommand(
            listImportArguments(
                "--producer-id=" + inputTopic, "--kafka-config=" + propertiesFile))) {
      importer.waitForMetric("records_total", "1");
      moveTopic(inputTopic, 2);
      moveTopic(inputTopic, 2, 1);
      Thread.sleep(Duration.ofSeconds(2)); // The import sends a fetch to the new leader.
      // The response waits in the import's socket until that leader is dead, but not yet replaced.
      sendSignal(importer.process(), "STOP");
      sendEvent(0, 1);
      assertThat(readRecords(List.of(new TopicPartition(inputTopic, 0)))).hasSize(2);
      secondBroker.close();
      sendSignal(importer.process(), "CONT");

      importer.waitForMetric("records_total", "2");
    }
  }
}
