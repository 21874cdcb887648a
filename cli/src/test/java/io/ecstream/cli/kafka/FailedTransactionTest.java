package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import io.ecstream.kafka.transaction.OffsetMarkerCheck;
import io.ecstream.kafka.transaction.TransactionOutcomes;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that the broker fails with an error code for which Kafka's client has no type. */
class FailedTransactionTest extends KafkaFixture {
  /** Exceeds the broker's offset.metadata.max.bytes. */
  private static final String OVERSIZED_METADATA = "x".repeat(5000);

  private final Multiset<String> failureCounts = ConcurrentHashMultiset.create();

  @BeforeEach
  void createSentinelTopic() throws Exception {
    createTopic(inputTopic + "-inputs");
  }

  @Test
  void reportsUpToTenConsecutiveFailuresAsAFencing() {
    assertFencings(1);
    commitOffset("");
    assertFencings(10);

    assertThatThrownBy(() -> commitOffset(OVERSIZED_METADATA))
        .isExactlyInstanceOf(KafkaException.class);
  }

  private void assertFencings(int expectedCount) {
    for (int index = 0; index < expectedCount; index++) {
      assertThatThrownBy(() -> commitOffset(OVERSIZED_METADATA))
          .isInstanceOf(ProducerFencedException.class);
    }
  }

  private void commitOffset(String metadata) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "transactional.id",
            inputTopic,
            "group.id",
            inputTopic);
    WrittenTopics topics = new WrittenTopics(admin, List.of(), _ -> {});
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    var inputs = new GroupInputsTopic(kafka, admin, inputTopic, false, _ -> {});
    var outcomes = new TransactionOutcomes(inputs, false, _ -> {});
    try (var writer =
            new MarkerCheckingProducer(
                settings,
                admin,
                topics,
                new OffsetMarkerCheck(admin, inputTopic),
                outcomes,
                failureCounts);
        var member =
            new KafkaConsumer<>(
                settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      writer.initTransactions();
      writer.beginTransaction();
      writer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(inputTopic, 0), new OffsetAndMetadata(0, metadata)),
          member.groupMetadata());
      writer.commitTransaction();
    }
  }
}
