package io.ecstream.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates Kafka clients. The settings that exactly-once depends on override the user's. */
public final class KafkaClients {
  private final Map<String, Object> properties;

  /** {@code properties} has {@code bootstrap.servers} and any other setting of Kafka's clients. */
  public KafkaClients(Map<String, ?> properties) {
    this.properties = Map.copyOf(properties);
  }

  Admin createAdmin() {
    return Admin.create(properties);
  }

  /** Returns a consumer of committed records, which belongs to no group and never resets. */
  Consumer<byte[], byte[]> createConsumer() {
    Map<String, Object> settings = new HashMap<>(properties);
    settings.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
    settings.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 8 << 20);
    settings.remove(ConsumerConfig.GROUP_ID_CONFIG);
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Producer<byte[], byte[]> createTransactionalProducer(String transactionalId) {
    Map<String, Object> settings = new HashMap<>(properties);
    settings.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    settings.put(ProducerConfig.ACKS_CONFIG, "all");
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static TopicDescription describeTopic(Admin admin, String topic) throws InterruptedException {
    try {
      return awaitResult(admin.describeTopics(List.of(topic)).allTopicNames())
          .values()
          .iterator()
          .next();
    } catch (UnknownTopicOrPartitionException e) {
      throw new UnknownTopicOrPartitionException(
          "Kafka topic '%s' does not exist; create it, or correct --topic".formatted(topic), e);
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "no Kafka broker answered; check --bootstrap-server and --kafka-config", e);
    }
  }

  /** Waits for {@code future} and rethrows its failure. */
  static <T> T awaitResult(KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException failure ? failure : new KafkaException(e);
    }
  }
}
