package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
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

  /** The defaults of Kafka's transaction log, on which the export depends too. */
  private static final int REPLICA_COUNT = 3;

  private static final int MIN_IN_SYNC_REPLICA_COUNT = 2;

  private static final long FIRST_SCAN_OFFSET_COUNT = 10;

  /**
   * What Kafka has committed.
   *
   * @param lastResult null if the subscription has no position
   * @param otherEndOffset then, the offset after the last result of any other subscription, or 0
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Position(byte @Nullable [] lastResult, long otherEndOffset) {}

  private final String resultTopic;
  private final TopicPartition partition;
  private final byte[] key;

  PositionTopic(String resultTopic, String subscription) {
    this.resultTopic = resultTopic;
    this.partition = new TopicPartition(resultTopic + ".position", 0);
    this.key = subscription.getBytes(UTF_8);
  }

  /** Creates the topic, or checks that the existing one keeps its records. */
  void prepareTopic(Admin admin, ConnectorListener listener) throws InterruptedException {
    int resultReplicaCount =
        KafkaClients.countReplicas(KafkaClients.describeTopic(admin, resultTopic));
    if (createIfAbsent(admin, resultReplicaCount)) {
      return;
    }
    String policy = KafkaClients.fetchCleanupPolicy(admin, partition.topic());
    if (policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)) {
      throw new KafkaException(
          "topic '%s' has cleanup.policy=%s, under which Kafka deletes the export's position; set cleanup.policy=compact"
              .formatted(partition.topic(), policy));
    }
    int replicaCount =
        KafkaClients.countReplicas(KafkaClients.describeTopic(admin, partition.topic()));
    if (replicaCount < resultReplicaCount) {
      listener.onWarning(
          "topic '%s' has replication factor %d, but '%s' has %d; add replicas with kafka-reassign-partitions.sh, or a broker's failure can stop the export and lose its position"
              .formatted(partition.topic(), replicaCount, resultTopic, resultReplicaCount));
    }
  }

  /** Sets only what the position's durability needs, since hosted brokers restrict the settings. */
  NewTopic defineTopic(int resultReplicaCount, int brokerCount) {
    int replicaCount = Math.max(resultReplicaCount, Math.min(REPLICA_COUNT, brokerCount));
    Map<String, String> settings = new HashMap<>();
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    if (replicaCount > MIN_IN_SYNC_REPLICA_COUNT) {
      settings.put(
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(MIN_IN_SYNC_REPLICA_COUNT));
    }
    return new NewTopic(partition.topic(), 1, (short) replicaCount).configs(settings);
  }

  String getName() {
    return partition.topic();
  }

  ProducerRecord<byte[], byte[]> createRecord(byte[] lastResult) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, lastResult);
  }

  /** Reads the end of the topic. Unlike {@link #readPosition}, it waits for no transaction. */
  void readLastRecords(Consumer<byte[], byte[]> consumer) {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    long firstOffset = consumer.position(partition);
    consumer.seekToEnd(List.of(partition));
    long endOffset = consumer.position(partition);
    scanRecords(consumer, Math.max(firstOffset, endOffset - FIRST_SCAN_OFFSET_COUNT), endOffset);
  }

  /** The position is final only after the earlier exporters are fenced. */
  Position readPosition(Admin admin, Consumer<byte[], byte[]> consumer)
      throws InterruptedException {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    // Unlike an administrative call, this waits until a new topic is known to the brokers.
    long firstOffset = consumer.position(partition);
    long endOffset =
        KafkaClients.fetchOffsets(
                admin, partition.topic(), 1, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
            .getFirst();
    long otherEndOffset = 0;
    // Kafka does not compact the active segment, of up to 1 GiB, so the scan starts at the end.
    for (long offsetCount = FIRST_SCAN_OFFSET_COUNT; endOffset > firstOffset; offsetCount *= 10) {
      long startOffset = Math.max(firstOffset, endOffset - offsetCount);
      Position position = scanRecords(consumer, startOffset, endOffset);
      if (position.lastResult() != null) {
        return position;
      }
      otherEndOffset = Math.max(otherEndOffset, position.otherEndOffset());
      endOffset = startOffset;
    }
    // Compaction never advances the first offset.
    if (firstOffset > 0) {
      throw new KafkaException(
          "Kafka deleted offsets 0 to %d of topic '%s', which may have held the export's position; delete '%2$s', and run the export once with --reconcile"
              .formatted(firstOffset - 1, partition.topic()));
    }
    return new Position(null, otherEndOffset);
  }

  private Position scanRecords(
      Consumer<byte[], byte[]> consumer, long startOffset, long endOffset) {
    byte[] lastResult = null;
    long otherEndOffset = 0;
    consumer.seek(partition, startOffset);
    while (consumer.position(partition) < endOffset) {
      for (ConsumerRecord<byte[], byte[]> record :
          KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
        if (Arrays.equals(record.key(), key)) {
          lastResult = record.value();
        } else if (ResultJson.isResult(record.value())) {
          otherEndOffset = Math.max(otherEndOffset, ResultJson.decodeOffset(record.value()) + 1);
        }
      }
    }
    return new Position(lastResult, otherEndOffset);
  }

  /** Returns whether this call created the topic. */
  private boolean createIfAbsent(Admin admin, int resultReplicaCount) throws InterruptedException {
    if (KafkaClients.awaitResult(admin.listTopics().names()).contains(partition.topic())) {
      return false;
    }
    int brokerCount = KafkaClients.awaitResult(admin.describeCluster().nodes()).size();
    try {
      KafkaClients.awaitResult(
          admin.createTopics(List.of(defineTopic(resultReplicaCount, brokerCount))).all());
      return true;
    } catch (TopicExistsException _) {
      return false;
    }
  }
}
