package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations of a position whose results Kafka has aborted. */
class ExportMigrationTest extends ExportMarkerFixture {
  @Test
  void keepsCommittedResultsThatTheFencingOfAMigrationAborts() throws Exception {
    String topic = outputTopic + "0";
    try (var writer = beginTransaction(topic, "", 1, List.of())) {
      runWithoutSecondBroker(List.of(writer::commitTransaction));
      writer.beginTransaction();
      writer.send(new ProducerRecord<>(topic, ResultJson.encodeResult(results.getLast()))).get();

      assertThat(runSuccessfully(listTopicArguments(topic, "--migrate")).errors())
          .contains("aborted 2 results");
    }
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  /** The transaction timeout, or a migration that is killed after its fencing, causes the abort. */
  @Test
  void keepsCommittedResultsThatWereAbortedBeforeTheMigration() throws Exception {
    String topic = outputTopic + "0";
    try (var writer = beginTransaction(topic, "", 1, List.of())) {
      runWithoutSecondBroker(List.of(writer::commitTransaction));
      writer.beginTransaction();
      writer.send(createUnmarkedRecord(topic, 0, results.getLast())).get();
      writer.abortTransaction();
    }
    waitForTransactionMarkers(List.of(new TopicPartition(topic, 0)));

    assertThat(runSuccessfully(listTopicArguments(topic, "--migrate")).errors())
        .contains("aborted 2 results");
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  @Test
  void repeatsNoAbortedResultThatIsCommittedInAnAddedPartition() throws Exception {
    String topic = outputTopic + "0";
    abortTwoResults(topic);
    TopicPartition addedPartition = addPartitionOfStream(topic);
    commitResults(topic, addedPartition.partition(), results.get(1), results.get(2));
    sendUnownedPosition(topic, results.get(2));
    moveTopic(topic, 1);

    runSuccessfully(listTopicArguments(topic, "--migrate"));
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).containsExactly(0L);
    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsAbortedResultsBelowALaterCommittedResult() throws Exception {
    String topic = outputTopic + "0";
    abortTwoResults(topic);
    commitResults(topic, 0, results.getLast());
    sendUnownedPosition(topic, results.getLast());

    assertThat(runSuccessfully(listTopicArguments(topic, "--migrate")).errors())
        .contains("aborted 2 results");

    assertThat(readIds(topic)).containsExactly(0L, 3L, 1L, 2L);
  }

  /** As after a restore, the event 1 has a committed result with another offset. */
  @Test
  void refusesAnAbortedResultWhoseEventHasAnotherResult() throws Exception {
    String topic = outputTopic + "0";
    abortTwoResults(topic);
    commitResults(topic, 0, new Result(firstOffset + 3, 0, 0, "stream-0", 1, Double.NaN, 0.25));
    sendUnownedPosition(topic, results.get(2));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(runForFailure(listTopicArguments(topic, "--migrate")))
          .contains("has 1 aborted results without a committed copy", "--reconcile");
    }
    runSuccessfully(
        listArguments(
            "export", topic, "--subscription=" + topic, "--reconcile", "--unmarked-results=own"));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  /** A writer with partitioner.ignore.keys has aborted a result in its key's partition. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoAbortedResultWhoseCopyIsOutsideItsKeysPartition(boolean isCopyDeleted)
      throws Exception {
    String topic = outputTopic + "0";
    createExportTopics(topic, 1);
    TopicPartition keyPartition = addPartitionOfStream(topic);
    try (var writer = createInitializedProducer(topic + "-killed")) {
      writer.beginTransaction();
      writer.send(createUnmarkedRecord(topic, keyPartition.partition(), results.getFirst())).get();
      writer.abortTransaction();
    }
    commitResults(topic, 0, results.get(0), results.get(1));
    sendUnownedPosition(topic, results.get(1));
    moveTopic(topic, 2); // After a change of its leader, a partition may have lost a marker.

    if (isCopyDeleted) {
      deleteRecords(topic, 0, 1);
      assertThat(runForFailure(listTopicArguments(topic, "--migrate")))
          .contains("has 1 aborted results without a committed copy");
    } else {
      runSuccessfully(listTopicArguments(topic, "--migrate"));
    }

    assertThat(readValues(List.of(keyPartition))).isEmpty();
  }

  /** Commits the first result. The next two are as after a lost commit marker and an abort. */
  private void abortTwoResults(String topic) throws Exception {
    try (var writer = beginTransaction(topic, "", 1, List.of())) {
      writer.abortTransaction();
    }
  }

  private static void commitResults(String topic, int partition, Result... committed)
      throws Exception {
    try (var writer = createInitializedProducer(topic + "-restarted")) {
      writer.beginTransaction();
      for (Result result : committed) {
        writer.send(createUnmarkedRecord(topic, partition, result)).get();
      }
      writer.commitTransaction();
    }
  }

  private static void sendUnownedPosition(String topic, Result lastResult) throws Exception {
    TopicPartition position = new TopicPartition(topic + ".position", 0);
    sendPosition(position, topic + "\0\1\2\u00ff", lastResult, new RecordHeaders());
  }

  private static ProducerRecord<byte[], byte[]> createUnmarkedRecord(
      String topic, int partition, Result result) {
    return new ProducerRecord<>(
        topic, partition, result.stream().getBytes(UTF_8), ResultJson.encodeResult(result));
  }
}
