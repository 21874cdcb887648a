package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;

/** Four results, and exports of them to topics on the second broker. */
@SuppressWarnings("NullAway.Init") // produceResults sets the field.
abstract class ExportMarkerFixture extends SecondBrokerFixture {
  static final List<Long> EVENT_IDS = List.of(0L, 1L, 2L, 3L);

  List<Result> results;

  @BeforeEach
  void produceResults() throws Exception {
    produceEvents(EVENT_IDS.size(), ByteString.EMPTY);
    results = readResults(EVENT_IDS.size());
  }

  /** Adds partitions on the first broker until the results' stream has a new one. */
  TopicPartition addPartitionOfStream(String topic) throws Exception {
    int partitionCount = 2;
    while (computeStreamHash() % partitionCount == 0) {
      partitionCount++;
    }
    var brokerIds = Collections.nCopies(partitionCount - 1, List.of(1));
    admin
        .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount, brokerIds)))
        .all()
        .get();
    TopicPartition partition = new TopicPartition(topic, computeStreamHash() % partitionCount);
    waitForTransactionMarkers(List.of(partition));
    return partition;
  }

  int computeStreamHash() {
    return Utils.toPositive(Utils.murmur2(results.getFirst().stream().getBytes(UTF_8)));
  }

  /** The record has the headers of the first exported result. */
  static ProducerRecord<byte[], byte[]> createResultRecord(
      String topic, int partition, Result result) {
    return new ProducerRecord<>(
        topic,
        partition,
        result.stream().getBytes(UTF_8),
        ResultJson.encodeResult(result),
        readRecords(List.of(new TopicPartition(topic, 0))).getFirst().headers());
  }

  static void sendPosition(TopicPartition position, String key, Result lastResult, Headers headers)
      throws Exception {
    byte[] value = ResultJson.encodeResult(lastResult);
    try (var writer = createInitializedProducer(position.topic())) {
      writer.beginTransaction();
      writer
          .send(new ProducerRecord<>(position.topic(), 0, key.getBytes(ISO_8859_1), value, headers))
          .get();
      writer.commitTransaction();
    }
  }

  static void abortResultOfOtherExport(String topic, Result result, List<Header> headers)
      throws Exception {
    byte[] key = result.stream().getBytes(UTF_8);
    var record = new ProducerRecord<>(topic, 0, key, ResultJson.encodeResult(result), headers);
    record.headers().add("ecstream.position", "other".getBytes(UTF_8));
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":other")) {
      writer.beginTransaction();
      writer.send(record).get();
      writer.abortTransaction();
    }
  }

  /** Creates a subscription, and {@code topic} on the second broker. Returns the position topic. */
  NewTopic createExportTopics(String topic, int positionBrokerId, String... filterOptions)
      throws Exception {
    runSuccessfully(
        Stream.concat(
                Stream.of("subscription", "create", cluster.getConfigOption(), topic),
                Stream.of(filterOptions))
            .toArray());
    runSuccessfully(
        "consume", cluster.getConfigOption(), "--subscription", topic, "--count", firstOffset);
    NewTopic positionTopic =
        new NewTopic(topic + ".position", Map.of(0, List.of(positionBrokerId)))
            .configs(Map.of("cleanup.policy", "compact"));
    admin
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2))), positionTopic))
        .all()
        .get();
    return positionTopic;
  }

  /** Creates {@code topic} on the second broker. Commits one result, and writes two more. */
  KafkaProducer<byte[], byte[]> beginTransaction(
      String topic, String idSuffix, int positionBrokerId) throws Exception {
    return beginTransaction(topic, idSuffix, positionBrokerId, listOwnerHeaders(topic));
  }

  KafkaProducer<byte[], byte[]> beginTransaction(
      String topic, String idSuffix, int positionBrokerId, List<Header> headers) throws Exception {
    NewTopic positionTopic = createExportTopics(topic, positionBrokerId);
    var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic + idSuffix);
    // The position covers all shards, and has a writer limit of 2.
    byte[] positionKey = (topic + "\0\1\2\u00ff").getBytes(ISO_8859_1);
    for (List<Result> part : List.of(results.subList(0, 1), results.subList(1, 3))) {
      writer.beginTransaction();
      for (Result result : part) {
        byte[] key = result.stream().getBytes(UTF_8);
        writer
            .send(new ProducerRecord<>(topic, null, key, ResultJson.encodeResult(result), headers))
            .get();
      }
      byte[] position = ResultJson.encodeResult(part.getLast());
      writer
          .send(new ProducerRecord<>(positionTopic.name(), null, positionKey, position, headers))
          .get();
      if (part.size() == 1) {
        writer.commitTransaction();
      }
    }
    return writer;
  }

  String getCountOption() {
    return "--count=" + (firstOffset + EVENT_IDS.size());
  }

  static Object[] listTopicArguments(String topic, String option) {
    return listArguments("export", topic, "--subscription=" + topic, option);
  }

  static List<Long> readIds(String topic) throws IOException {
    return listEventIds(readValues(List.of(new TopicPartition(topic, 0))));
  }
}
