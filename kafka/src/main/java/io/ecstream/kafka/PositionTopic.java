package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;

/**
 * The compacted topic that holds the last exported result of each subscription. A consumer group's
 * offsets could also be part of a transaction, but they expire after 7 days without a commit.
 */
final class PositionTopic {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** Bounds the scan at a start, since Kafka does not compact the active segment. */
  private static final int SEGMENT_BYTES = 16 << 20;

  private final TopicPartition partition;
  private final byte[] key;

  PositionTopic(String resultTopic, String subscription) {
    this.partition = new TopicPartition(resultTopic + ".position", 0);
    this.key = subscription.getBytes(UTF_8);
  }

  void createIfAbsent(Admin admin) throws InterruptedException {
    if (KafkaClients.awaitResult(admin.listTopics().names()).contains(partition.topic())) {
      return;
    }
    NewTopic topic =
        new NewTopic(partition.topic(), Optional.of(1), Optional.empty())
            .configs(
                Map.of(
                    TopicConfig.CLEANUP_POLICY_CONFIG,
                    TopicConfig.CLEANUP_POLICY_COMPACT,
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    Integer.toString(SEGMENT_BYTES)));
    try {
      KafkaClients.awaitResult(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException _) {
      // Another export created it meanwhile.
    }
  }

  ProducerRecord<byte[], byte[]> createRecord(byte[] lastResult) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, lastResult);
  }

  /** Returns the last committed result, or null. Call it after fencing the earlier exporters. */
  byte @Nullable [] readLastResult(KafkaClients kafka, Admin admin) throws InterruptedException {
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      // Unlike an administrative call, this waits until a new topic is known to the brokers.
      long nextOffset = consumer.position(partition);
      // The consumer's own end offset stops at any open transaction, which can precede our record.
      long endOffset =
          KafkaClients.awaitResult(
                  admin
                      .listOffsets(Map.of(partition, OffsetSpec.latest()))
                      .partitionResult(partition))
              .offset();
      byte[] lastResult = null;
      while (nextOffset < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          if (Arrays.equals(record.key(), key)) {
            lastResult = record.value();
          }
        }
        nextOffset = consumer.position(partition);
      }
      return lastResult;
    }
  }
}
