package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Creates the records of a dead-letter topic. They are written in transactions, which a refused
 * record would abort, so their size is checked beforehand.
 *
 * @param maxRecordBytes the lower of the topic's and the producer's limit
 */
public record DeadLetters(String topic, int maxRecordBytes) {
  /** An invalid record, with the bytes of its value. {@code problem} names it and its fault. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Letter(ConsumerRecord<byte[], ?> record, byte[] value, String problem) {}

  private static final int MAX_REFERENCE_ERROR_LENGTH = 1000;

  /** Bounds the headers of a batch and its only record, and the framing of a compression. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  /** Bounds the two lengths of a header. */
  private static final int HEADER_OVERHEAD_BYTES = 10;

  /**
   * Returns null if {@code topic} is null, and throws if it does not exist or is compacted.
   *
   * @param otherTopics the topics that the command reads or writes otherwise
   * @param maxRequestBytes the max.request.size of the producer
   */
  public static @Nullable DeadLetters openTopic(
      Admin admin, @Nullable String topic, List<String> otherTopics, int maxRequestBytes)
      throws InterruptedException {
    if (topic == null) {
      return null;
    }
    if (otherTopics.contains(topic)) {
      throw new IllegalArgumentException(
          "--dead-letter-topic must differ from the command's other topics, found '%s'"
              .formatted(topic));
    }
    KafkaClients.describeTopic(admin, topic);
    String policy = KafkaClients.fetchCleanupPolicy(admin, topic);
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new KafkaException(
          "--dead-letter-topic '%s' has cleanup.policy=%s, under which Kafka keeps only the last record of each key; set cleanup.policy=delete"
              .formatted(topic, policy));
    }
    String limit =
        KafkaClients.fetchTopicSetting(admin, topic, TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    return new DeadLetters(topic, Math.min(maxRequestBytes, Integer.parseInt(limit)));
  }

  public ProducerRecord<byte[], byte[]> createRecord(Letter letter) {
    ConsumerRecord<byte[], ?> source = letter.record;
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, source.key(), letter.value);
    source.headers().forEach(copy.headers()::add);
    addOrigin(copy, source, letter.problem);
    if (computeMaxBatchBytes(copy) <= maxRecordBytes) {
      return copy;
    }
    ProducerRecord<byte[], byte[]> reference = createReference(letter);
    long byteCount = computeMaxBatchBytes(reference);
    if (byteCount > maxRecordBytes) {
      throw new KafkaException(
          "max.message.bytes of topic '%s' or max.request.size is %d, expected at least %d"
              .formatted(topic, maxRecordBytes, byteCount));
    }
    return reference;
  }

  private static long computeMaxBatchBytes(ProducerRecord<byte[], byte[]> record) {
    long byteCount = BATCH_OVERHEAD_BYTES + countBytes(record.key()) + countBytes(record.value());
    for (Header header : record.headers()) {
      byteCount +=
          HEADER_OVERHEAD_BYTES
              + countBytes(header.key().getBytes(UTF_8))
              + countBytes(header.value());
    }
    return byteCount;
  }

  private static long countBytes(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** Returns a record that only locates the invalid one, which exceeds the limit of the topic. */
  private ProducerRecord<byte[], byte[]> createReference(Letter letter) {
    ProducerRecord<byte[], byte[]> reference =
        new ProducerRecord<>(topic, new byte[0], new byte[0]);
    reference.headers().add("ecstream.omitted", "true".getBytes(UTF_8));
    addOrigin(
        reference,
        letter.record,
        Ascii.truncate(letter.problem, MAX_REFERENCE_ERROR_LENGTH, "..."));
    return reference;
  }

  private static void addOrigin(
      ProducerRecord<byte[], byte[]> letter, ConsumerRecord<byte[], ?> source, String problem) {
    letter
        .headers()
        .add("ecstream.topic", source.topic().getBytes(UTF_8))
        .add("ecstream.partition", Integer.toString(source.partition()).getBytes(UTF_8))
        .add("ecstream.offset", Long.toString(source.offset()).getBytes(UTF_8))
        .add("ecstream.error", problem.getBytes(UTF_8));
  }
}
