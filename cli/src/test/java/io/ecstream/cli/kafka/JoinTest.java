package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.ecstream.cli.JavaProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The path of a late label: import, export, join, and import of the labelled events. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost record fails the assertions.
class JoinTest extends KafkaFixture {
  private static final int EVENT_COUNT = 20_000;
  private static final String LOSS_MESSAGE = "topic 'labels', partition 0: Kafka deleted offsets";

  @Test
  void trainsOnEachLateLabelOnceAcrossKills() throws Exception {
    createTopic("labels");
    createTopic("labelled");
    for (int index = 0; index < EVENT_COUNT; index++) {
      producer.send(
          new ProducerRecord<>(
              inputTopic,
              "depot-" + index % 7,
              "{\"event_id\":\"parcel-%d\",\"x\":%s,\"y\":5}".formatted(index, Math.sin(index))));
      if (index % 100 == 0) {
        // These have labels, so that the served predictions differ.
        sendEvent(index % 3, index + 1);
      }
    }
    producer.flush();
    runSuccessfully(listImportArguments("--until-end"));
    List<String> expected =
        exportRemainingResults().stream()
            .filter(result -> result.get("label").isNull())
            .map(
                result ->
                    describeResult(
                        result, computeLabel(result.get("event_id").asText()), "probability"))
            .sorted()
            .toList();

    Path log = directory.resolve("join.log");
    AtomicInteger labelCount = new AtomicInteger();
    // The second process finds the first one's state directory, and the third an empty one.
    for (int killCount = 0; killCount < 2; killCount++) {
      try (var _ = JavaProcess.startCommand(log, listJoinArguments("first-state"))) {
        long targetCount = countOutputOffsets() + 300;
        await()
            .atMost(TIMEOUT)
            .until(
                () -> {
                  sendLabels(labelCount.get(), labelCount.addAndGet(10));
                  return countOutputOffsets() > targetCount;
                });
      }
    }
    sendLabels(0, EVENT_COUNT);
    try (var join = JavaProcess.startCommand(log, listJoinArguments("second-state"))) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(log)
                      .content()
                      .containsPattern(
                          "\"kept_events\":%d,\"labelled_events\":%1$d,.*\"duplicate_labels\":%d,"
                              .formatted(EVENT_COUNT, labelCount.get())));
      long endOffset = cluster.countEvents() + EVENT_COUNT;
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                runSuccessfully(listArguments("import", "labelled", "--until-end"));
                return cluster.countEvents() >= endOffset;
              });
      deleteUnreadLabel();
      await().atMost(TIMEOUT).until(() -> !join.process().isAlive());
      assertThat(join.process().exitValue()).isOne();
      assertThat(log).content().contains(LOSS_MESSAGE);
    }

    assertThat(
            exportRemainingResults().stream()
                .filter(result -> result.has("served_prediction"))
                .map(
                    result ->
                        describeResult(result, result.get("label").asInt(), "served_prediction"))
                .sorted()
                .toList())
        .hasSize(EVENT_COUNT)
        .isEqualTo(expected);
    assertLossesPreventARestart();
  }

  /** The open transaction keeps a running join from reading the record before its deletion. */
  private void deleteUnreadLabel() throws Exception {
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>("labels", 0, null, "{}")).get();
      deleteRecords("labels", 0, -1);
      transactional.commitTransaction();
    }
  }

  private void assertLossesPreventARestart() throws Exception {
    assertThat(runForFailure(listJoinArguments("second-state")))
        .contains(LOSS_MESSAGE, "--skip-deleted");
    deleteRecords("ecstream-join-labelled-by-id-repartition", 0, -1);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> admin.deleteConsumerGroups(List.of("ecstream-join-labelled")).all().get());
    assertThat(runForFailure(listJoinArguments("second-state"))).contains("have expired");
  }

  private Object[] listJoinArguments(String stateDirectory) throws IOException {
    return listJoinArguments("labels", "labelled", stateDirectory);
  }

  /** Includes uncommitted records, so that a kill follows within their transaction. */
  private static long countOutputOffsets() {
    try (var consumer = createConsumer("read_uncommitted")) {
      return consumer
          .endOffsets(
              Stream.of(0, 1, 2).map(index -> new TopicPartition("labelled", index)).toList())
          .values()
          .stream()
          .mapToLong(Long::longValue)
          .sum();
    }
  }

  private static void sendLabels(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      String id = "parcel-" + index;
      producer.send(
          new ProducerRecord<>(
              "labels", "{\"event_id\":\"%s\",\"label\":%d}".formatted(id, computeLabel(id))));
    }
  }

  private static int computeLabel(String id) {
    return id.hashCode() & 1;
  }

  private static String describeResult(JsonNode result, int label, String predictionField) {
    return "%s %s %d %s"
        .formatted(
            result.get("stream"), result.get("event_id"), label, result.get(predictionField));
  }
}
