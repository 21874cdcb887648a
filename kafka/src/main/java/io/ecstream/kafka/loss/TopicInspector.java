package io.ecstream.kafka.loss;

import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.SharedCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/** Reads the metadata of the topic that has a given name and id. Thread-safe. */
public final class TopicInspector {
  /** The greatest age of the partition count that an import uses. */
  public static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final String topic;
  private final Uuid topicId;
  private final SharedCall<TopicDescription> descriptions;

  public TopicInspector(Admin admin, String topic, Uuid topicId) {
    this(admin, topic, topicId, () -> KafkaClients.describeTopic(admin, topic));
  }

  private TopicInspector(
      Admin admin, String topic, Uuid topicId, SharedCall.Call<TopicDescription> describeTopic) {
    this.admin = admin;
    this.topic = topic;
    this.topicId = topicId;
    this.descriptions = new SharedCall<>(describeTopic);
  }

  /**
   * Returns an inspector of the current topic with that name, which uses a {@link
   * VerifiedDescriber}.
   */
  public static TopicInspector openVerified(Admin admin, BrokerPoller poller, String topic)
      throws InterruptedException {
    VerifiedDescriber describer = new VerifiedDescriber(admin, poller, topic);
    return new TopicInspector(
        admin, topic, describer.describeTopic().topicId(), describer::describeTopic);
  }

  public String getName() {
    return topic;
  }

  public Uuid getTopicId() {
    return topicId;
  }

  /** Like {@link #describeSameTopic}, and throws if an import's cursor cannot hold the count. */
  public int fetchPartitionCount() throws InterruptedException {
    int partitionCount = describeSameTopic().partitions().size();
    if (partitionCount > TopicPosition.MAX_PARTITION_COUNT) {
      throw new KafkaException(
          "topic '%s' has %d partitions, the limit is %d"
              .formatted(topic, partitionCount, TopicPosition.MAX_PARTITION_COUNT));
    }
    return partitionCount;
  }

  /** Throws if the name now belongs to a topic with another id. */
  public TopicDescription describeSameTopic() throws InterruptedException {
    TopicDescription description = descriptions.fetchValue();
    if (!description.topicId().equals(topicId)) {
      throw createRecreationException(topic);
    }
    return description;
  }

  boolean isCompacted() throws InterruptedException {
    return KafkaClients.fetchCleanupPolicy(admin, topic)
        .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  /** Returns an offset for each of the partitions 0 to {@code partitionCount - 1}. */
  public List<Long> fetchOffsets(int partitionCount, OffsetSpec specification)
      throws InterruptedException {
    return KafkaClients.fetchOffsets(
        admin, topic, partitionCount, specification, IsolationLevel.READ_UNCOMMITTED);
  }

  long fetchFirstOffset(int partitionIndex) throws InterruptedException {
    TopicPartition partition = new TopicPartition(topic, partitionIndex);
    return KafkaClients.awaitResult(
            admin.listOffsets(Map.of(partition, OffsetSpec.earliest())).partitionResult(partition))
        .offset();
  }

  /** Requests the high watermark of each partition, with its current leader epoch. */
  public Future<Map<Integer, OffsetAndMetadata>> requestEndOffsets(IntStream partitions) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    partitions.forEach(index -> request.put(new TopicPartition(topic, index), OffsetSpec.latest()));
    return admin.listOffsets(request).all().thenApply(TopicInspector::convertOffsets);
  }

  private static Map<Integer, OffsetAndMetadata> convertOffsets(
      Map<TopicPartition, ListOffsetsResultInfo> response) {
    Map<Integer, OffsetAndMetadata> offsets = new HashMap<>();
    response.forEach(
        (partition, end) ->
            offsets.put(
                partition.partition(), new OffsetAndMetadata(end.offset(), end.leaderEpoch(), "")));
    return offsets;
  }

  /** Returns the offset of each partition's first open transaction, or else its end. */
  public List<Long> fetchStableOffsets(int partitionCount) throws InterruptedException {
    return KafkaClients.fetchOffsets(
        admin, topic, partitionCount, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
  }

  static KafkaException createRecreationException(String topic) {
    return new KafkaException(
        "topic '%s' was deleted and created again; import it under a new --producer-id"
            .formatted(topic));
  }
}
