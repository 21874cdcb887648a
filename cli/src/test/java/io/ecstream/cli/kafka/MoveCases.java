package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import io.ecstream.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of docs/kafka.md that move the Kafka path to a new cluster. */
abstract class MoveCases extends KafkaFixture {
  private static final String SUBSCRIPTION_OPTION = "--subscription=moved";

  @RegisterExtension final SmallCluster newCluster = new SmallCluster();

  @Test
  void movesToANewClusterWithAPredictionForEveryEvent() throws Exception {
    Path log = directory.resolve("move.log");
    EventLoad load = new EventLoad(this);
    try (load;
        var oldImport = JavaProcess.startCommand(log, listImportArguments());
        var _ = JavaProcess.startCommand(log, listExportArguments())) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) > firstOffset + 1000);
      runSuccessfully("subscription", "create", newCluster.getConfigOption(), "moved");
      runSuccessfully(listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile"));
      try (var _ =
          JavaProcess.startCommand(
              log, listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION))) {
        String offsets = runSuccessfully(listArguments("offsets", inputTopic)).output().strip();
        long earlierCount =
            Stream.of(offsets.split(","))
                .mapToLong(entry -> Long.parseLong(entry.substring(2)))
                .sum();
        try (var _ =
            JavaProcess.startCommand(
                log, listNewArguments("import", inputTopic, "--from=" + offsets))) {
          await().atMost(TIMEOUT).until(() -> newCluster.getPosition("moved") > 0);
          oldImport.close();
          long stoppedCount = load.getRecordCount();
          await().atMost(TIMEOUT).until(() -> load.getRecordCount() > stoppedCount + 1000);
          load.close();
          await()
              .atMost(TIMEOUT)
              .until(() -> newCluster.getPosition("moved") == load.getRecordCount() - earlierCount);
          await()
              .atMost(TIMEOUT)
              .until(() -> cluster.getPosition(outputTopic) == cluster.countEvents());
        }
      }
    }

    List<JsonNode> results = readValues(listPartitions(outputTopic));
    assertThat(listEventIds(results).stream().distinct().sorted().toList())
        .isEqualTo(LongStream.range(0, load.getRecordCount()).boxed().toList());
    assertThat((long) results.size())
        .isEqualTo(cluster.countEvents() - firstOffset + newCluster.countEvents());
  }

  /** {@code hasHeaders} is false for an old cluster whose export was of an earlier release. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reconcilesOnlyAgainstTheResultsOfItsOwnCluster(boolean hasHeaders) throws Exception {
    if (hasHeaders) {
      produceEvents(3, ByteString.EMPTY);
      exportRemainingResults();
    } else {
      for (long id = 0; id < 3; id++) {
        sendResultOfEarlierRelease(
            outputTopic, new Result(id, 0, 0, "stream-0", id, Double.NaN, 0.5));
      }
    }
    String config = newCluster.getConfigOption();
    runSuccessfully("subscription", "create", config, "moved");
    runSuccessfully("subscription", "create", config, "second");
    Object[] arguments =
        listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile");
    runSuccessfully(arguments);
    try (Producer client = newCluster.openProducer("scans")) {
      for (long id = 0; id < 2; id++) {
        client.send(Event.createUnlabelled("stream-0", id, 0, 0)).get();
      }
      runSuccessfully(arguments);
      client.send(Event.createUnlabelled("stream-0", 2, 0, 0)).get();
    }

    runSuccessfully(
        listNewArguments("export", outputTopic, "--subscription=second", "--reconcile"));

    assertThat(listEventIds(readValues(listPartitions(outputTopic))))
        .containsExactly(0L, 1L, 2L, 0L, 1L, 2L);
  }

  @Test
  @ExpectedFailure("the imports of two clusters share no state")
  void scoresAnEventOnceWhileBothImportsRun() throws Exception {
    runSuccessfully(listImportArguments("--until-end"));
    String offsets = runSuccessfully(listArguments("offsets", inputTopic)).output().strip();
    sendEvent(0, 0);

    runSuccessfully(listNewArguments("import", inputTopic, "--until-end", "--from=" + offsets));
    runSuccessfully(listImportArguments("--until-end"));

    assertThat(cluster.countEvents() - firstOffset + newCluster.countEvents()).isEqualTo(1);
  }

  @Test
  void refusesThePositionOfAnotherCluster() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    exportWithoutSubscription();

    assertThat(runForFailure(listNewArguments("export", outputTopic, "--count=0")))
        .contains("belongs to cluster", "--reconcile");
    runSuccessfully(listNewArguments("export", outputTopic, "--reconcile"));
    assertThat(newCluster.getPosition("export:" + outputTopic)).isZero();
  }

  @Test
  void reportsAJoinAsUnhealthyWhoseClusterHasStopped() throws Exception {
    String labelsTopic = inputTopic + "-labels";
    String labelledTopic = inputTopic + "-labelled";
    createTopic(labelsTopic);
    createTopic(labelledTopic);
    try (var join =
        MonitoredProcess.startCommand(
            selectNewCluster(listJoinArguments(labelsTopic, labelledTopic, inputTopic)))) {
      join.waitForMetric("healthy", "1");

      newCluster.getCluster().stop();

      join.waitForMetric("healthy", "0");
      assertThat(join.fetchPath("/health").statusCode()).isEqualTo(503);
    }
  }

  @Test
  @ExpectedFailure("the results that earlier releases exported do not name their cluster")
  void reconcilesOnlyAgainstItsOwnClusterAfterAMoveWithAnEarlierRelease() throws Exception {
    for (long id = 0; id < 2; id++) {
      sendResultOfEarlierRelease(
          outputTopic, new Result(id, 0, 0, "stream-0", id, Double.NaN, 0.5));
    }
    runSuccessfully("subscription", "create", newCluster.getConfigOption(), "moved");
    sendResultOfEarlierRelease("moved", new Result(0, 0, 0, "stream-0", 0, Double.NaN, 0.5));
    try (Producer client = newCluster.openProducer("scans")) {
      for (long id = 0; id < 2; id++) {
        client.send(Event.createUnlabelled("stream-0", id, 0, 0)).get();
      }
    }

    runSuccessfully(listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile"));

    assertThat(listEventIds(readValues(listPartitions(outputTopic))))
        .containsExactly(0L, 1L, 0L, 1L);
  }

  private Object[] listNewArguments(String command, String topic, String... options) {
    return selectNewCluster(listArguments(command, topic, options));
  }

  private Object[] selectNewCluster(Object[] arguments) {
    return Stream.of(arguments)
        .map(
            argument ->
                argument.equals(cluster.getConfigOption())
                    ? newCluster.getConfigOption()
                    : argument)
        .toArray();
  }
}
