package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports, and their position in Kafka. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost record fails the assertions.
class ExportTest extends KafkaFixture {
  private static final int KILL_COUNT = 4;

  @Test
  void transfersEachRecordOnceAcrossKillsOfBothDirections() throws Exception {
    EventLoad load = new EventLoad(this);
    try (load) {
      Path log = directory.resolve("connector.log");
      for (int killCount = 0; killCount < KILL_COUNT; killCount++) {
        long targetOffset = firstOffset + load.getRecordCount() + 1000;
        try (var _ =
                JavaProcess.startCommand(
                    log, listImportArguments("--threads=" + (1 + killCount % 3)));
            var _ = JavaProcess.startCommand(log, listExportArguments())) {
          await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) > targetOffset);
        }
      }
    }
    runSuccessfully(listImportArguments("--until-end"));

    assertResultsOfLoad(exportRemainingResults(), load);
  }

  @Test
  void resumesAFilteredSubscriptionAfterSkippedResults() throws Exception {
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), outputTopic);
    runSuccessfully(
        "subscription",
        "create",
        cluster.getConfigOption(),
        "--at-end",
        "--stream=stream-1",
        outputTopic);
    for (long round = 0; round < 2; round++) {
      for (int partition = 0; partition < 3; partition++) {
        sendEvent(partition, 3 * round + partition);
        runSuccessfully(listImportArguments("--until-end"));
      }
      assertThat(listEventIds(exportRemainingResults()))
          .isEqualTo(round == 0 ? List.of(1L) : List.of(1L, 4L));
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.getPosition(outputTopic) == cluster.countEvents());
    }
  }

  @Test
  void trustsThePositionInKafkaOverTheSubscription() throws Exception {
    sendEvent(0, 1);
    sendEvent(0, 2);
    sendEvent(0, 3);
    runSuccessfully(listImportArguments("--until-end"));
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 1)));
    String config = cluster.getConfigOption();
    // The position is not in the first range that the export scans.
    for (int index = 0; index < 2000; index++) {
      producer.send(new ProducerRecord<>(outputTopic + ".position", "other", "{\"offset\":0}"));
    }
    producer.flush();

    // The subscription falls behind Kafka, as after a kill between the two commits.
    runSuccessfully("subscription", "delete", config, outputTopic);
    runSuccessfully("subscription", "create", config, outputTopic);
    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L, 2L, 3L);

    sendEvent(0, 4);
    runSuccessfully(listImportArguments("--until-end"));
    runSuccessfully("consume", config, "--subscription", outputTopic, "--count", firstOffset + 4);
    assertThat(runForFailure(listExportArguments())).contains("another consumer has advanced");
  }

  @Test
  void refusesAPositionTopicThatDeletesRecords() throws Exception {
    String positionTopic = outputTopic + ".position";
    produceEvents(2, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 1)));
    Object[] arguments = listExportArguments("--count=" + (firstOffset + 2));

    setTopicConfig(positionTopic, Map.of("cleanup.policy", "compact,delete"));
    assertThat(runForFailure(arguments)).contains("has cleanup.policy=compact,delete");

    deleteRecords(positionTopic, 0, -1);
    setTopicConfig(positionTopic, Map.of("cleanup.policy", "compact"));
    assertThat(runForFailure(arguments)).contains("Kafka deleted offsets 0 to ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "partitioner.ignore.keys=true",
        "partitioner.class=org.apache.kafka.clients.producer.RoundRobinPartitioner"
      })
  void writesAStreamToOnePartitionDespiteAPartitionerSetting(String setting) throws Exception {
    produceEvents(300, ByteString.EMPTY);
    Path properties =
        Files.writeString(
            directory.resolve("partitioner.properties"), setting + "\nbatch.size=200");

    runSuccessfully(
        listExportArguments("--kafka-config=" + properties, "--count=" + (firstOffset + 300)));

    assertThat(
            readRecords(listPartitions(outputTopic)).stream()
                .map(ConsumerRecord::partition)
                .distinct())
        .hasSize(1);
  }

  @Test
  void splitsABacklogIntoBoundedTransactions() throws Exception {
    produceEvents(5000, ByteString.EMPTY);

    assertThat(listEventIds(exportRemainingResults()))
        .isEqualTo(LongStream.range(0, 5000).boxed().toList());
    JsonNode firstPosition =
        readValues(List.of(new TopicPartition(outputTopic + ".position", 0))).getFirst();
    assertThat(firstPosition.get("offset").asLong()).isLessThan(firstOffset + 1000);
  }

  @Test
  void failsWithoutNewResultsWhileTheBrokerIsUnreachable() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    Path properties =
        Files.writeString(
            directory.resolve("idle.properties"),
            "default.api.timeout.ms=15000\nrequest.timeout.ms=15000");
    Path log = directory.resolve("idle.log");
    try (var exporter =
        JavaProcess.startCommand(log, listExportArguments("--kafka-config=" + properties))) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      sendSignal(broker.process(), "STOP");
      await().atMost(TIMEOUT).until(() -> !exporter.process().isAlive());
      assertThat(exporter.process().exitValue()).isEqualTo(1);
    } finally {
      sendSignal(broker.process(), "CONT");
    }

    assertThat(log).content().contains("no Kafka broker answered");
    assertThat(exportRemainingResults()).hasSize(1);
  }

  @Test
  void failsAfterOneTimeoutWhileTheBrokerIsUnreachable() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 1)));
    // The next export shows that it has started by advancing the subscription, without a send.
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), outputTopic);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), outputTopic);
    Path properties =
        Files.writeString(directory.resolve("client.properties"), "max.block.ms=5000");
    Path log = directory.resolve("unreachable.log");
    try (var exporter =
        JavaProcess.startCommand(log, listExportArguments("--kafka-config=" + properties))) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      sendSignal(broker.process(), "STOP");
      produceEvents(1000, ByteString.EMPTY);
      await().atMost(TIMEOUT).until(() -> !exporter.process().isAlive());
      assertThat(exporter.process().exitValue()).isEqualTo(1);
    } finally {
      sendSignal(broker.process(), "CONT");
    }

    assertThat(log).content().contains("check that the brokers are reachable");
    assertThat(exportRemainingResults()).hasSize(1001);
  }
}
