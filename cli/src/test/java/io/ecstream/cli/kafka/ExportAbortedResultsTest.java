package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Committed results that a later abort covers, because Kafka has omitted their marker. */
class ExportAbortedResultsTest extends ExportMarkerFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesResultsAgainThatTheFirstTransactionAfterTheOutageHasAborted(boolean hasStreamFilter)
      throws Exception {
    String topic = outputTopic + "0";
    NewTopic positionTopic =
        hasStreamFilter
            ? createExportTopics(topic, 1, "--stream=stream-0")
            : createExportTopics(topic, 1);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    Headers headers =
        readRecords(List.of(new TopicPartition(positionTopic.name(), 0))).getLast().headers();
    byte[] key = results.getFirst().stream().getBytes(UTF_8);
    Headers resultHeaders = readRecords(List.of(new TopicPartition(topic, 0))).getLast().headers();
    // The aborted copy of another subscription's export must not be written again.
    abortResultOfOtherExport(
        topic, results.getFirst(), List.of(headers.lastHeader("ecstream.cluster")));
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      for (Result result : results.subList(1, 3)) {
        byte[] value = ResultJson.encodeResult(result);
        writer.send(new ProducerRecord<>(topic, 0, key, value, resultHeaders)).get();
        writer
            .send(
                new ProducerRecord<>(
                    positionTopic.name(), 0, topic.getBytes(UTF_8), value, headers))
            .get();
      }
      runWithoutSecondBroker(List.of(writer::commitTransaction));
      writer.beginTransaction();
      byte[] lastResult = ResultJson.encodeResult(results.getLast());
      writer.send(new ProducerRecord<>(topic, 0, key, lastResult, resultHeaders)).get();
      writer.abortTransaction();
    }

    // The first run stores no position, so the second checks the same offsets.
    assertThat(runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 3))).errors())
        .contains("aborted 2 results");
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  @Test
  void repeatsNoAbortedResultThatIsCommittedInAnAddedPartition() throws Exception {
    String topic = outputTopic + "0";
    TopicPartition position = new TopicPartition(createExportTopics(topic, 1).name(), 0);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    Headers earlierHeaders = readRecords(List.of(position)).getLast().headers();
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      writer.send(createResultRecord(topic, 0, results.get(1))).get();
      writer.abortTransaction();
    }
    TopicPartition addedPartition = addPartitionOfStream(topic);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 2)));
    // The other shards were ahead, so their position precedes the abort.
    int otherShardMask = 0xff ^ (1 << computeStreamHash() % 8);
    sendPosition(
        position, topic + "\0\1\2" + (char) otherShardMask, results.get(2), earlierHeaders);
    moveTopic(topic, 1);

    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).containsExactly(0L);
    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void writesAnAbortedResultAgainInAPartitionThatThePositionLacks() throws Exception {
    String topic = outputTopic + "0";
    TopicPartition position = new TopicPartition(createExportTopics(topic, 1).name(), 0);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    TopicPartition addedPartition = addPartitionOfStream(topic);
    // A lost commit marker and a later abort leave an aborted result with a committed position.
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      writer.send(createResultRecord(topic, addedPartition.partition(), results.get(1))).get();
      writer.abortTransaction();
    }
    sendPosition(
        position, topic, results.get(1), readRecords(List.of(position)).getLast().headers());
    moveTopic(topic, 2);

    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }
}
