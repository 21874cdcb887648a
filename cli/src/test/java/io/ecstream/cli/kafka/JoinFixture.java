package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** The topics of one join. The test writes the results itself. */
@SuppressWarnings("NullAway.Init") // createJoinTopics sets the fields.
abstract class JoinFixture extends KafkaFixture {
  String labelsTopic;
  String labelledTopic;
  String applicationId;
  Path logFile;
  Path propertiesFile;
  int partitionCount = 1;

  @BeforeEach
  void createJoinTopics() throws Exception {
    labelsTopic = inputTopic + "-labels";
    labelledTopic = inputTopic + "-labelled";
    applicationId = "ecstream-join-" + labelledTopic;
    logFile = directory.resolve(inputTopic + ".log");
    propertiesFile =
        Files.writeString(
            directory.resolve(inputTopic + ".properties"),
            "session.timeout.ms=2000\nheartbeat.interval.ms=200\n");
    createTopic(labelsTopic);
    createTopic(labelledTopic);
  }

  JavaProcess startJoin(String... options) throws IOException {
    return startJoinWithState("state", "1h", options);
  }

  JavaProcess startJoinWithState(String stateName, String window, String... options)
      throws IOException {
    Files.writeString(logFile, "");
    return JavaProcess.startCommand(logFile, listStateArguments(stateName, window, options));
  }

  /** Lets the join commit and close its stores. */
  static void stopJoin(JavaProcess join) throws InterruptedException {
    join.process().destroy();
    join.process().waitFor();
  }

  Path getStateDirectory(String stateName) {
    return directory.resolve(inputTopic + "-" + stateName);
  }

  void waitForCounter(String name, int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(logFile)
                    .content()
                    .containsPattern("\"%s\":%d[,}]".formatted(name, expectedCount)));
  }

  /** Returns "ID X LABEL SERVED_PREDICTION" of each labelled event, once there are enough. */
  List<String> waitForOutput(int minCount) {
    return await()
        .atMost(TIMEOUT)
        .until(() -> readValues(listPartitions(labelledTopic)), values -> values.size() >= minCount)
        .stream()
        .map(
            event ->
                String.join(
                    " ",
                    Stream.of("event_id", "x", "label", "served_prediction")
                        .map(name -> event.path(name).asText("none"))
                        .toList()))
        .toList();
  }

  /** The event's feature x is {@code prediction} too, which shows whether they belong together. */
  void sendScoredEvent(int partition, String stream, int id, double prediction) throws Exception {
    sendRecord(
        inputTopic, partition, stream, "{'event_id':%d,'x':%s,'y':0}".formatted(id, prediction));
    sendResult(stream, id, prediction);
  }

  void sendResult(String stream, int id, double prediction) throws Exception {
    sendRecord(
        outputTopic,
        0,
        stream,
        "{'stream':'%s','event_id':%d,'probability':%s}".formatted(stream, id, prediction));
  }

  void sendLabel(int partition, @Nullable String key, int id, int label) throws Exception {
    sendRecord(labelsTopic, partition, key, "{'event_id':%d,'label':%d}".formatted(id, label));
  }

  static void sendRecord(String topic, int partition, @Nullable String key, String value)
      throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, key, value.replace('\'', '"'))).get();
  }

  Object[] listStateArguments(String stateName, String window, String... options) {
    Stream<String> common =
        Stream.of(
            "--events-topic=" + inputTopic,
            "--results-topic=" + outputTopic,
            "--labels-topic=" + labelsTopic,
            "--window=" + window,
            "--partitions=" + partitionCount,
            "--threads=2",
            "--state-directory=" + getStateDirectory(stateName),
            "--kafka-config=" + propertiesFile);
    return listArguments(
        "join", labelledTopic, Stream.concat(common, Stream.of(options)).toArray(String[]::new));
  }
}
