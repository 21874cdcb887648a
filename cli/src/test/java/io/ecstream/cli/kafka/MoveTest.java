package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of docs/reference/kafka-recovery.md that move the Kafka path to a new cluster. */
class MoveTest extends KafkaFixture {
  private static final String FOREIGN_OPTION = "--unmarked-results=foreign";
  private static final String SUBSCRIPTION_OPTION = "--subscription=moved";

  @RegisterExtension final SmallCluster newCluster = new SmallCluster();

  @Test
  void movesToANewClusterWithOneResultPerEvent() throws Exception {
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
        try (var _ =
            JavaProcess.startCommand(
                log, listNewArguments("import", inputTopic, getMoveOption()))) {
          await().atMost(TIMEOUT).until(() -> !oldImport.process().isAlive());
          assertThat(oldImport.process().exitValue()).isOne();
          long movedCount = load.getRecordCount();
          await().atMost(TIMEOUT).until(() -> load.getRecordCount() > movedCount + 1000);
          load.close();
          long oldCount = cluster.countEvents() - firstOffset;
          await()
              .atMost(TIMEOUT)
              .until(() -> newCluster.getPosition("moved") >= load.getRecordCount() - oldCount);
          await()
              .atMost(TIMEOUT)
              .until(() -> cluster.getPosition(outputTopic) == cluster.countEvents());
        }
      }
    }
    runSuccessfully(listNewArguments("import", inputTopic, getMoveOption(), "--until-end"));

    assertThat(runForFailure(listImportArguments("--until-end"))).contains("has moved to cluster");
    assertThat(cluster.countEvents() - firstOffset + newCluster.countEvents())
        .isEqualTo(load.getRecordCount());
    assertThat(listEventIds(readValues(listPartitions(outputTopic))).stream().sorted().toList())
        .isEqualTo(LongStream.range(0, load.getRecordCount()).boxed().toList());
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
        listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile", FOREIGN_OPTION);
    runSuccessfully(arguments);
    try (Producer client = newCluster.openProducer("scans")) {
      for (long id = 0; id < 2; id++) {
        client.send(Event.createUnlabelled("stream-0", id, 0, 0)).get();
      }
      runSuccessfully(arguments);
      client.send(Event.createUnlabelled("stream-0", 2, 0, 0)).get();
    }

    runSuccessfully(
        listNewArguments(
            "export", outputTopic, "--subscription=second", "--reconcile", FOREIGN_OPTION));

    assertThat(listEventIds(readValues(listPartitions(outputTopic))))
        .containsExactly(0L, 1L, 2L, 0L, 1L, 2L);
  }

  @Test
  void movesOnlyToAProducerIdWithoutOtherOffsets() throws Exception {
    Object[] moveArguments = listNewArguments("import", inputTopic, getMoveOption(), "--until-end");
    assertThat(runForFailure(moveArguments)).contains("has no offsets");
    assertThat(runForFailure(listImportArguments(getMoveOption())))
        .contains("expected two clusters");
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end"));
    sendEvent(0, 1);
    runSuccessfully(moveArguments);
    sendEvent(0, 2);

    Object[] returnArguments =
        listImportArguments(
            newCluster.getConfigOption().replace("--config", "--move-from"), "--until-end");
    assertThat(runForFailure(returnArguments)).contains("already has other offsets");
    runSuccessfully(
        "producer", "delete", cluster.getConfigOption(), "--allow-reuse", "kafka-" + inputTopic);
    runSuccessfully(returnArguments);

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 2L);
    assertThat(newCluster.countEvents()).isOne();
  }

  /** The old import commits a dead letter, and stops before its cursor follows. */
  @Test
  void copiesADeadLetterOnceAcrossAMove() throws Exception {
    String letterTopic = inputTopic + "-invalid";
    createTopic(letterTopic);
    String option = "--dead-letter-topic=" + letterTopic;
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end", option));
    ByteString cursor;
    String shardId = findShardProducerId();
    try (Producer shard = cluster.openProducer(shardId)) {
      cursor = shard.getCursor();
    }
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "invalid")).get();
    runSuccessfully(listImportArguments("--until-end", option));
    try (Producer shard = cluster.openProducer(shardId)) {
      shard.commitCursor(cursor);
    }
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "later")).get();

    runSuccessfully(listNewArguments("import", inputTopic, getMoveOption(), "--until-end", option));

    assertThat(readRecords(listPartitions(letterTopic)))
        .extracting(ConsumerRecord::value)
        .containsExactly("invalid", "later");
  }

  /** Returns the producer id that has the cursor of partition 0. */
  private String findShardProducerId() throws Exception {
    String listing = runSuccessfully("producer", "list", cluster.getConfigOption()).output();
    Matcher id = Pattern.compile("kafka-" + inputTopic + "/\\w+/shard-0").matcher(listing);
    assertThat(id.find()).as(listing).isTrue();
    return id.group();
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
  void omitsNoResultAfterAMoveWithAnEarlierRelease() throws Exception {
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

    assertThat(
            runForFailure(
                listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile")))
        .contains("--unmarked-results foreign");
    runSuccessfully(
        listNewArguments(
            "export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile", FOREIGN_OPTION));

    assertThat(listEventIds(readValues(listPartitions(outputTopic))))
        .containsExactly(0L, 1L, 0L, 0L, 1L);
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

  private static String getMoveOption() {
    return cluster.getConfigOption().replace("--config", "--move-from");
  }
}
