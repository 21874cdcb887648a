package io.ecstream.cli.kafka;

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

/** Migrations of a position whose last results Kafka has aborted. */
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
    TopicPartition position = new TopicPartition(topic + ".position", 0);
    TopicPartition addedPartition;
    try (var writer = beginTransaction(topic, "", 1, List.of())) {
      writer.abortTransaction();
      addedPartition = addPartitionOfStream(topic);
    }
    try (var writer = createInitializedProducer(topic + "-restarted")) {
      writer.beginTransaction();
      for (Result result : results.subList(1, 3)) {
        writer.send(createUnmarkedRecord(topic, addedPartition.partition(), result)).get();
      }
      writer.commitTransaction();
    }
    sendPosition(position, topic + "\0\1\2\u00ff", results.get(2), new RecordHeaders());
    moveTopic(topic, 1);

    runSuccessfully(listTopicArguments(topic, "--migrate"));
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).containsExactly(0L);
    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }

  private static ProducerRecord<byte[], byte[]> createUnmarkedRecord(
      String topic, int partition, Result result) {
    return new ProducerRecord<>(
        topic, partition, result.stream().getBytes(UTF_8), ResultJson.encodeResult(result));
  }
}
