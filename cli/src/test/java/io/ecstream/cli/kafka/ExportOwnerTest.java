package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.ecstream.client.Result;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.junit.jupiter.api.Test;

/** Which subscription an export reads, and which position it continues. */
class ExportOwnerTest extends KafkaFixture {
  @Test
  void leavesTheDefaultSubscriptionAloneAfterItsOwnWasDeleted() throws Exception {
    recreateDefaultSubscription();
    produceEvents(2, ByteString.EMPTY);
    exportWithoutSubscription();
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), getOwnName());
    produceEvents(1, ByteString.EMPTY);

    assertThat(runForFailure(listCountingArguments()))
        .contains("subscription '" + getOwnName() + "' does not exist");
    assertThat(runForFailure(listCountingArguments("--subscription=default")))
        .contains("belongs to subscription '" + getOwnName() + "'", "--reconcile");
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);

    runSuccessfully("subscription", "create", cluster.getConfigOption(), getOwnName());
    exportWithoutSubscription();
    assertThat(readEventIds()).containsExactly(0L, 1L, 0L);
  }

  @Test
  void migratesAPositionOfRelease030ToTheNamedSubscription() throws Exception {
    recreateDefaultSubscription();
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease("default", readResults(1).getFirst());

    assertThat(runForFailure(listCountingArguments("--subscription=default")))
        .contains("--migrate --subscription NAME");
    assertThat(runCommand(listArguments("export", outputTopic, "--migrate")).errors())
        .contains("--migrate needs --subscription");
    assertThat(runForFailure(listMigrationArguments(outputTopic))).contains("has no position");
    runSuccessfully(listMigrationArguments("default"));
    runSuccessfully(listMigrationArguments("default"));

    Headers headers =
        readRecords(List.of(new TopicPartition(outputTopic + ".position", 0))).getLast().headers();
    assertThat(headers.lastHeader("ecstream.history").value()).isNotEmpty();
    assertThat(headers.lastHeader("ecstream.stable-offsets").value()).isNotEmpty();
    assertThat(runForFailure(listCountingArguments())).contains("pass --subscription default");
    runSuccessfully(listCountingArguments("--subscription=default"));
    assertThat(readEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void refusesToMigrateAPositionOfAnotherHistory() throws Exception {
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease(
        outputTopic, new Result(firstOffset, 0, 0, "stream-0", 9, Double.NaN, 0.5));

    assertThat(runForFailure(listMigrationArguments(outputTopic)))
        .contains("differs", "--reconcile");
  }

  @Test
  void sharesItsShardsWithAnExportThatNamesTheSameSubscription() throws Exception {
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", getOwnName());
    try (var first = MonitoredProcess.startCommand(listArguments("export", outputTopic));
        var second =
            MonitoredProcess.startCommand(
                listArguments("export", outputTopic, "--subscription=" + getOwnName()))) {
      first.waitForMetric("shards", "4");
      second.waitForMetric("shards", "4");
      produceEvents(2, ByteString.EMPTY);
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(getOwnName()) == firstOffset + 2);
    }

    assertThat(readEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void needsAMoveAfterItsTopicWasCreatedAgain() throws Exception {
    try (var export = MonitoredProcess.startCommand(listExportArguments())) {
      produceEvents(1, ByteString.EMPTY);
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      sendSignal(export.process(), "STOP");
      admin.deleteTopics(List.of(outputTopic)).all().get();
      createTopic(outputTopic);
      sendSignal(export.process(), "CONT");
      await().atMost(TIMEOUT).until(() -> !export.process().process().isAlive());
      assertThat(export.logFile()).content().contains("created again", "--move");
    }
    produceEvents(2, ByteString.EMPTY);

    assertThat(runForFailure(listExportArguments())).contains("created again", "--move");
    runSuccessfully(listExportArguments("--move"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  @Test
  void writesToAnotherKafkaClusterOnlyAfterAMove() throws Exception {
    try (var otherBroker = startOtherBroker()) {
      produceEvents(1, ByteString.EMPTY);
      exportRemainingResults();
      produceEvents(2, ByteString.EMPTY);
      for (String option : List.of("--count=" + (firstOffset + 3), "--reconcile")) {
        assertThat(
                runForFailure(
                    MonitoredProcess.replaceBroker(otherBroker, listExportArguments(option))))
            .contains("another Kafka cluster", "--subscription", "--move");
      }

      try (var oldExport = MonitoredProcess.startCommand(listExportArguments())) {
        await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 3);
        assertThat(readEventIds()).containsExactly(0L, 0L, 1L);
        sendSignal(oldExport.process(), "STOP");
        runSuccessfully(MonitoredProcess.replaceBroker(otherBroker, listExportArguments("--move")));
        produceEvents(4, ByteString.EMPTY);
        sendSignal(oldExport.process(), "CONT");
        await().atMost(TIMEOUT).until(() -> !oldExport.process().process().isAlive());
        assertThat(oldExport.logFile()).content().contains("another Kafka cluster");
      }

      assertThat(cluster.getPosition(outputTopic)).isEqualTo(firstOffset + 3);
      runSuccessfully(
          MonitoredProcess.replaceBroker(
              otherBroker, listExportArguments("--count=" + (firstOffset + 7))));
      assertThat(readRecords(otherBroker, List.of(new TopicPartition(outputTopic, 0)))).hasSize(4);
    }
  }

  @Test
  void bindsASubscriptionToOneTopicUntilItIsCreatedAgain() throws Exception {
    Object[] otherArguments =
        listArguments("export", inputTopic, "--subscription=" + outputTopic, "--count=0");
    runSuccessfully(listExportArguments("--count=0"));

    assertThat(runForFailure(otherArguments))
        .contains("is exported to topic '" + outputTopic + "'");
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), outputTopic);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", outputTopic);
    runSuccessfully(otherArguments);
  }

  @Test
  void continuesAPositionThatHasTheNameOfItsOwnSubscription() throws Exception {
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", getOwnName());
    produceEvents(3, ByteString.EMPTY);
    List<Result> results = readResults(2);
    sendResultOfEarlierRelease("default", results.get(0));
    sendResultOfEarlierRelease(getOwnName(), results.get(1));

    runSuccessfully(listMigrationArguments(getOwnName()));
    produceEvents(1, ByteString.EMPTY);
    exportWithoutSubscription();

    assertThat(readEventIds()).containsExactly(0L, 1L, 2L, 0L);
  }

  @Test
  void infersNoSubscriptionForAPositionWithoutAnOwner() throws Exception {
    consumeResults("default");
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", getOwnName());
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease("default", readResults(1).getFirst());
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), getOwnName());

    assertThat(runForFailure(listCountingArguments())).contains("--migrate");

    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);
  }

  /** Starts another Kafka cluster, which has a topic with the name {@code outputTopic}. */
  private KafkaBroker startOtherBroker() throws Exception {
    KafkaBroker otherBroker = KafkaBroker.start(Files.createTempDirectory(directory, "broker"));
    try (Admin otherAdmin = Admin.create(Map.of("bootstrap.servers", otherBroker.address()))) {
      otherAdmin.createTopics(List.of(new NewTopic(outputTopic, 1, (short) 1))).all().get();
      await()
          .atMost(TIMEOUT)
          .until(() -> otherAdmin.listTopics().names().get().contains(outputTopic));
      return otherBroker;
    } catch (Exception e) {
      otherBroker.close();
      throw e;
    }
  }

  private String getOwnName() {
    return "export:" + outputTopic;
  }

  private Object[] listCountingArguments(String... options) throws InterruptedException {
    return listArguments(
        "export", outputTopic, ObjectArrays.concat(options, "--count=" + cluster.countEvents()));
  }

  private Object[] listMigrationArguments(String subscription) {
    return listArguments("export", outputTopic, "--migrate", "--subscription=" + subscription);
  }
}
