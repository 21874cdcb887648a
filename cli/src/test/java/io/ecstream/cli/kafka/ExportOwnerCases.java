package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.ecstream.client.Result;
import io.ecstream.testing.ExpectedFailure;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** Which subscription an export reads, and which position it continues. */
abstract class ExportOwnerCases extends KafkaFixture {
  @Test
  void leavesTheDefaultSubscriptionAloneAfterItsOwnWasDeleted() throws Exception {
    consumeResults("default");
    produceEvents(2, ByteString.EMPTY);
    exportWithoutSubscription();
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), getOwnName());
    produceEvents(1, ByteString.EMPTY);

    assertThat(runForFailure(listCountingArguments()))
        .contains("belongs to subscription '" + getOwnName() + "', which does not exist");
    assertThat(runForFailure(listCountingArguments("--subscription=default")))
        .contains("belongs to subscription '" + getOwnName() + "'", "--reconcile");
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);

    runSuccessfully("subscription", "create", cluster.getConfigOption(), getOwnName());
    exportWithoutSubscription();
    assertThat(readEventIds()).containsExactly(0L, 1L, 0L);
  }

  @Test
  void continuesAPositionOfRelease030OnTheDefaultSubscription() throws Exception {
    consumeResults("default");
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease("default", readResults(1).getFirst());

    // The first run stores the owner although it has no result to write.
    runSuccessfully(listArguments("export", outputTopic, "--count=" + (firstOffset + 1)));

    assertThat(exportWithoutSubscription()).contains("continues to read subscription 'default'");
    assertThat(readEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void refusesAPositionWithoutAnOwnerThatALaterReleaseMayHaveWritten() throws Exception {
    consumeResults("default");
    exportWithoutSubscription(); // Writes a heartbeat.
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease("default", readResults(1).getFirst());
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), getOwnName());

    assertThat(runForFailure(listCountingArguments())).contains("does not name its subscription");
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);

    runSuccessfully(listCountingArguments("--subscription=default"));
    assertThat(readEventIds()).containsExactly(0L, 1L);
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
  void sharesItsShardsAfterItsTopicWasCreatedAgain() throws Exception {
    try (var first = MonitoredProcess.startCommand(listExportArguments())) {
      produceEvents(1, ByteString.EMPTY);
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      sendSignal(first.process(), "STOP");
      admin.deleteTopics(List.of(outputTopic)).all().get();
      createTopic(outputTopic);
      sendSignal(first.process(), "CONT");

      try (var second = MonitoredProcess.startCommand(listExportArguments())) {
        second.waitForMetric("shards", "4");
      }
    }
  }

  @Test
  void keepsItsShardsBesideAnExportToAnotherKafkaCluster() throws Exception {
    try (var otherBroker = startOtherBroker();
        var first = MonitoredProcess.startCommand(listExportArguments())) {
      first.waitForMetric("shards", "8");
      try (var second = MonitoredProcess.startConnector(otherBroker, listExportArguments())) {
        Process secondProcess = second.process().process();
        await()
            .atMost(TIMEOUT)
            .until(() -> !secondProcess.isAlive() || first.fetchMetric("processes") > 1);

        assertThat(first.fetchMetric("shards")).isEqualTo(8);
        assertThat(secondProcess.exitValue()).isEqualTo(1);
        assertThat(second.logFile()).content().contains("another Kafka cluster", "--subscription");
      }
      assertThat(
              runForFailure(
                  MonitoredProcess.replaceBroker(otherBroker, listExportArguments("--reconcile"))))
          .contains("another Kafka cluster", "--subscription");
    }
  }

  @Test
  void movesToAnotherKafkaClusterAfterItHasStopped() throws Exception {
    consumeResults("default");
    produceEvents(1, ByteString.EMPTY);
    exportWithoutSubscription();
    produceEvents(2, ByteString.EMPTY);
    try (var otherBroker = startOtherBroker()) {
      runSuccessfully(MonitoredProcess.replaceBroker(otherBroker, listCountingArguments()));
    }

    assertThat(cluster.getPosition(getOwnName())).isEqualTo(firstOffset + 3);
  }

  @Test
  @ExpectedFailure("an export to another Kafka cluster after a stop looks like a move")
  void continuesAfterAnExportToAnotherKafkaClusterRanWhileItWasStopped() throws Exception {
    consumeResults("default");
    produceEvents(1, ByteString.EMPTY);
    exportWithoutSubscription();
    produceEvents(2, ByteString.EMPTY);
    try (var otherBroker = startOtherBroker()) {
      runCommand(MonitoredProcess.replaceBroker(otherBroker, listCountingArguments()));
    }

    runCommand(listCountingArguments());

    assertThat(readEventIds()).containsExactly(0L, 0L, 1L);
  }

  @Test
  void continuesAPositionThatHasTheNameOfItsOwnSubscription() throws Exception {
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", getOwnName());
    produceEvents(3, ByteString.EMPTY);
    List<Result> results = readResults(2);
    sendResultOfEarlierRelease("default", results.get(0));
    sendResultOfEarlierRelease(getOwnName(), results.get(1));

    runSuccessfully(listCountingArguments("--subscription=" + getOwnName()));
    produceEvents(1, ByteString.EMPTY);
    exportWithoutSubscription();

    assertThat(readEventIds()).containsExactly(0L, 1L, 2L, 0L);
  }

  @Test
  @ExpectedFailure("without an owner and a heartbeat, a position looks like one of release 0.3.0")
  void leavesTheDefaultSubscriptionAloneAfterItsHeartbeatsWereDeletedToo() throws Exception {
    consumeResults("default");
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", getOwnName());
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease("default", readResults(1).getFirst());
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), getOwnName());

    runCommand(listCountingArguments());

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
}
