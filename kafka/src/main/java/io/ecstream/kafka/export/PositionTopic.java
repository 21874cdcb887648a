package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TopicPropagation;
import io.ecstream.kafka.loss.UncleanElectionCheck;
import io.ecstream.kafka.sharing.Assignment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * The compacted topic that holds the {@link PositionRecord}s of each subscription. A consumer
 * group's offsets could also be part of a transaction, but they expire after 7 days without a
 * commit.
 */
final class PositionTopic {
  /** The defaults of Kafka's transaction log, on which the export depends too. */
  private static final int REPLICA_COUNT = 3;

  private static final int MIN_IN_SYNC_REPLICA_COUNT = 2;

  /** Subscriptions with stream filters may share a topic, so their results have this header. */
  static final String NAME_HEADER = "ecstream.position";

  private final String resultTopic;
  private final TopicPartition partition;
  private final String name;
  private final byte[] nameBytes;

  PositionTopic(String resultTopic, String name) {
    this.resultTopic = resultTopic;
    this.partition = new TopicPartition(resultTopic + ".position", 0);
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
  }

  /**
   * Creates or checks the topic, and returns the position of {@code owner} in it. A position has
   * the name of its subscription. That of "export:TOPIC" has the name "default", unless its last
   * record is stored under "export:TOPIC".
   */
  static PositionTopic openTopic(
      KafkaClients kafka,
      Admin admin,
      ExportOptions options,
      PositionOwner owner,
      ConnectorListener listener)
      throws InterruptedException {
    PositionTopic namedTopic = new PositionTopic(options.topic(), options.subscription());
    namedTopic.prepareTopic(kafka, admin, options.allowsUncleanElection(), listener);
    if (!options.hasOwnSubscription()) {
      return namedTopic;
    }
    PositionTopic defaultTopic = new PositionTopic(options.topic(), "default");
    try (PositionReader reader = new PositionReader(kafka, admin, defaultTopic)) {
      return reader
          .findLastWritten(
              List.of(defaultTopic, namedTopic),
              record -> record.owner() == null || owner.equals(record.owner()))
          .orElse(defaultTopic);
    }
  }

  /** Creates the topic, or checks that the existing one keeps its records. */
  private void prepareTopic(
      KafkaClients kafka, Admin admin, boolean allowsUncleanElection, ConnectorListener listener)
      throws InterruptedException {
    int resultReplicaCount =
        KafkaClients.countReplicas(KafkaClients.describeTopic(admin, resultTopic));
    boolean isCreated = createIfAbsent(admin, resultReplicaCount, allowsUncleanElection);
    // Another process can have created it just now.
    TopicPropagation.waitForTopic(kafka, partition.topic());
    // Results without a replica already depend on one broker's disk.
    if (!allowsUncleanElection && resultReplicaCount > 1) {
      UncleanElectionCheck.checkWrittenTopics(admin, List.of(partition.topic()));
    } else if (!allowsUncleanElection) {
      UncleanElectionCheck.checkTopics(admin, List.of(partition.topic()));
    }
    if (isCreated) {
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
    return name;
  }

  Header createNameHeader() {
    return PositionOwner.createHeader(NAME_HEADER, name);
  }

  /** Returns whether a result names this position, or {@code defaultValue} if it names none. */
  boolean isNamedBy(Headers resultHeaders, boolean defaultValue) {
    String resultName = PositionOwner.findHeader(resultHeaders, NAME_HEADER);
    return resultName == null ? defaultValue : resultName.equals(name);
  }

  TopicPartition getPartition() {
    return partition;
  }

  String getTransactionalId(Assignment share) {
    String soleId = "ecstream-export:" + resultTopic + ":" + name;
    return share.equals(Assignment.ALL)
        ? soleId
        : soleId + "/" + share.rank() + "-of-" + share.memberCount();
  }

  ProducerRecord<byte[], byte[]> encodeRecord(PositionRecord record) {
    ProducerRecord<byte[], byte[]> encoded =
        createRecord(record.encodeKey(nameBytes), record.lastResult());
    Objects.requireNonNull(record.owner()).encodeHeaders().forEach(encoded.headers()::add);
    record.history().encodeHeaders().forEach(encoded.headers()::add);
    return encoded;
  }

  /** Returns the record that replaces a sole writer's position, which is about to be outdated. */
  ProducerRecord<byte[], byte[]> createSharedRecord() {
    return createRecord(nameBytes, PositionRecord.SHARED_VALUE.getBytes(UTF_8));
  }

  /** Returns empty unless {@code record} is a position of this subscription. */
  Optional<PositionRecord> decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    return record.key() == null || record.value() == null
        ? Optional.empty()
        : PositionRecord.decodeRecord(nameBytes, record.key(), record.value(), record.headers());
  }

  private ProducerRecord<byte[], byte[]> createRecord(byte[] key, byte[] value) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, value);
  }

  /** Returns whether this call created the topic. */
  private boolean createIfAbsent(Admin admin, int resultReplicaCount, boolean allowsUncleanElection)
      throws InterruptedException {
    if (KafkaClients.awaitResult(admin.listTopics().names()).contains(partition.topic())) {
      return false;
    }
    int brokerCount = KafkaClients.awaitResult(admin.describeCluster().nodes()).size();
    NewTopic topic = defineTopic(resultReplicaCount, brokerCount);
    if (!allowsUncleanElection) {
      topic.configs().putAll(UncleanElectionCheck.createTopicSettings(resultReplicaCount));
    }
    try {
      KafkaClients.awaitResult(admin.createTopics(List.of(topic)).all());
      return true;
    } catch (TopicExistsException _) {
      return false;
    }
  }
}
