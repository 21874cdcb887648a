package io.ecstream.cli.kafka;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputs;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import io.ecstream.kafka.transaction.GroupProgress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class JoinBarrierTest extends KafkaFixture {
  /** The broker would answer a fetch at the end of a partition only after the test's timeout. */
  @Test
  void passesTransactionMarkersWithoutWaitingForAnEmptyFetch() throws Exception {
    var kafka =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", broker.address(),
                "fetch.max.wait.ms", "600000",
                "request.timeout.ms", "700000"));
    String groupId = inputTopic + "-join";
    GroupInputs inputs =
        new GroupInputsTopic(kafka, admin, groupId, false, _ -> {})
            .loadInputs(List.of(inputTopic), true, (short) 1, Map.of());
    commitRecordsWithoutMarkers(groupId, inputTopic);
    commitRecordsWithoutMarkers(groupId, outputTopic);

    try (var progress = new GroupProgress(kafka, admin, groupId, inputs)) {
      for (var ends :
          List.of(progress.fetchInputEndOffsets(), progress.fetchTopicEndOffsets(outputTopic))) {
        await().atMost(TIMEOUT).until(() -> !progress.hasUnconsumedRecord(ends));
      }
    }
  }

  /** Writes a record and a marker to each partition, and commits the offset between them. */
  private void commitRecordsWithoutMarkers(String groupId, String topic) throws Exception {
    List<TopicPartition> partitions = listPartitions(topic);
    try (var writer = createTransactionalProducer()) {
      writer.beginTransaction();
      for (TopicPartition partition : partitions) {
        writer.send(new ProducerRecord<>(topic, partition.partition(), "key", "value")).get();
      }
      writer.commitTransaction();
    }
    try (var consumer = createConsumer("read_committed")) {
      await()
          .atMost(TIMEOUT)
          .until(() -> Set.copyOf(consumer.endOffsets(partitions).values()).equals(Set.of(2L)));
    }
    admin
        .alterConsumerGroupOffsets(groupId, Maps.toMap(partitions, _ -> new OffsetAndMetadata(1)))
        .all()
        .get();
  }
}
