package io.ecstream.kafka.join;

import com.google.common.collect.Multiset;
import io.ecstream.kafka.JobTracker;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.transaction.GroupInputs;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import io.ecstream.kafka.transaction.TransactionOutcomes;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.streams.KafkaClientSupplier;

/**
 * The clients of Kafka Streams.
 *
 * @param onAssignment gets the partitions of a main consumer after each poll
 * @param producers gets each created producer; thread-safe, with weak references
 */
record JoinClients(
    KafkaClients kafka,
    Admin admin,
    WrittenTopics writtenTopics,
    TransactionOutcomes outcomes,
    Multiset<String> failureCounts,
    java.util.function.Consumer<Set<TopicPartition>> onAssignment,
    GroupInputs inputs,
    JobTracker jobs,
    Function<String, LossReporter> lossesByTopic,
    Map<String, GroupLossDetector> detectorsByTopic,
    Set<Producer<byte[], byte[]>> producers)
    implements KafkaClientSupplier {
  @Override
  public Admin getAdmin(Map<String, Object> settings) {
    return new ChangelogAdmin(settings, kafka, producers);
  }

  @Override
  public Producer<byte[], byte[]> getProducer(Map<String, Object> settings) {
    var producer =
        new MarkerCheckingProducer(
            settings, admin, writtenTopics, inputs.getOffsetCheck(), outcomes, failureCounts);
    producers.add(producer);
    return producer;
  }

  @Override
  public Consumer<byte[], byte[]> getConsumer(Map<String, Object> settings) {
    return new InputConsumer(settings, inputs, jobs, lossesByTopic, detectorsByTopic, onAssignment);
  }

  @Override
  public Consumer<byte[], byte[]> getRestoreConsumer(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  @Override
  public Consumer<byte[], byte[]> getGlobalConsumer(Map<String, Object> settings) {
    return getRestoreConsumer(settings);
  }

  /** Fails the pending and later calls of {@code admin} and the producers. */
  void abortRequests() {
    admin.close(Duration.ZERO);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
