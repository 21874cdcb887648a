package io.ecstream.kafka.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputs.Input;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/**
 * The compacted topic that stores a group's {@link GroupInputs} and {@link TransactionOutcomes}.
 * docs/internals/formats.md has its layout.
 */
public final class GroupInputsTopic {
  private static final byte FORMAT = 1;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** A stopped member stays in its group for its session timeout, by default 10 s. */
  private static final int MAX_RESET_ATTEMPT_COUNT = 60;

  private static final Duration RESET_INTERVAL = Duration.ofSeconds(1);

  private final KafkaClients kafka;
  private final Admin admin;
  private final String groupId;
  private final TopicPartition partition;
  private final boolean skipsDeletedRecords;
  private final Consumer<String> onSkip;

  public GroupInputsTopic(
      KafkaClients kafka,
      Admin admin,
      String groupId,
      boolean skipsDeletedRecords,
      Consumer<String> onSkip) {
    this.kafka = kafka;
    this.admin = admin;
    this.groupId = groupId;
    this.partition = getPartition(groupId);
    this.skipsDeletedRecords = skipsDeletedRecords;
    this.onSkip = onSkip;
  }

  public static TopicPartition getPartition(String groupId) {
    return new TopicPartition(groupId + "-inputs", 0);
  }

  /**
   * Compares {@code topics} with the stored inputs, and stores those that are new.
   *
   * @param isFirstStart replaces what a deleted group of the same id has stored
   * @param topicSettings apply if this call creates the topic
   */
  public GroupInputs loadInputs(
      List<String> topics,
      boolean isFirstStart,
      short replicaCount,
      Map<String, String> topicSettings)
      throws InterruptedException {
    List<TopicDescription> descriptions = new ArrayList<>();
    for (String topic : topics) {
      descriptions.add(KafkaClients.describeTopic(admin, topic));
    }
    createIfAbsent(replicaCount, topicSettings);
    Map<String, Input> inputs = readInputs(isFirstStart ? List.of() : topics);
    for (TopicDescription topic : descriptions) {
      Input stored = inputs.get(topic.name());
      if (stored == null) {
        List<Long> startOffsets =
            KafkaClients.fetchOffsets(
                admin,
                topic.name(),
                topic.partitions().size(),
                OffsetSpec.earliest(),
                IsolationLevel.READ_UNCOMMITTED);
        inputs.put(topic.name(), writeInput(topic, startOffsets));
      } else if (!stored.topicId().equals(topic.topicId())) {
        String problem = GroupInputs.describeRecreation(topic.name());
        if (!skipsDeletedRecords) {
          throw new KafkaException(
              problem + "; pass --skip-deleted to continue with the new topic");
        }
        onSkip.accept(problem);
        resetOffsets(topic, stored);
        inputs.put(topic.name(), writeInput(topic, List.of()));
      }
    }
    return new GroupInputs(admin, groupId, inputs);
  }

  /** A member may have committed an offset of the former topic after its deletion. */
  private void resetOffsets(TopicDescription topic, Input former) throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (int index = 0; index < topic.partitions().size(); index++) {
      offsets.put(new TopicPartition(topic.name(), index), new OffsetAndMetadata(0));
    }
    // Another process may reset the offsets first.
    for (int attempt = 1;
        former.equals(readInputs(List.of(topic.name())).get(topic.name()));
        attempt++) {
      try {
        KafkaClients.awaitResult(admin.alterConsumerGroupOffsets(groupId, offsets).all());
        return;
      } catch (UnknownMemberIdException e) {
        if (attempt == MAX_RESET_ATTEMPT_COUNT) {
          throw new KafkaException(
              "cannot reset the offsets of topic '%s' while group '%s' has members; stop its other processes"
                  .formatted(topic.name(), groupId),
              e);
        }
        Thread.sleep(RESET_INTERVAL);
      }
    }
  }

  private void createIfAbsent(short replicaCount, Map<String, String> topicSettings)
      throws InterruptedException {
    // Unlike this request, a creation needs Kafka's controller.
    if (KafkaClients.awaitResult(admin.listTopics().names()).contains(partition.topic())) {
      return;
    }
    Map<String, String> settings = new HashMap<>(topicSettings);
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    NewTopic topic = new NewTopic(partition.topic(), 1, replicaCount).configs(settings);
    try {
      KafkaClients.awaitResult(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException _) {
      // Another process has created it.
    }
  }

  private Map<String, Input> readInputs(List<String> topics) {
    Map<String, Input> inputs = new HashMap<>();
    if (!topics.isEmpty()) {
      Map<String, ByteBuffer> values = readValues();
      values.keySet().retainAll(topics);
      values.forEach((topic, value) -> inputs.put(topic, parseInput(value)));
    }
    return inputs;
  }

  private static Input parseInput(ByteBuffer value) {
    Uuid topicId = new Uuid(value.getLong(), value.getLong());
    List<Long> startOffsets = new ArrayList<>();
    while (value.hasRemaining()) {
      startOffsets.add(value.getLong());
    }
    return new Input(topicId, startOffsets);
  }

  private Input writeInput(TopicDescription topic, List<Long> startOffsets)
      throws InterruptedException {
    ByteBuffer value =
        ByteBuffer.allocate((2 + startOffsets.size()) * Long.BYTES)
            .putLong(topic.topicId().getMostSignificantBits())
            .putLong(topic.topicId().getLeastSignificantBits());
    startOffsets.forEach(value::putLong);
    writeValue(topic.name(), value.array());
    return new Input(topic.topicId(), startOffsets);
  }

  /** Returns the last value of each key, positioned after its format. */
  Map<String, ByteBuffer> readValues() {
    Map<String, ByteBuffer> values = new HashMap<>();
    try (var consumer = kafka.createConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      while (consumer.position(partition)
          < consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L)) {
        for (var record : consumer.poll(POLL_TIMEOUT)) {
          String key = new String(record.key(), UTF_8);
          if (record.value() == null) {
            values.remove(key);
          } else {
            values.put(key, openValue(record.value()));
          }
        }
      }
    }
    return values;
  }

  /** Stores the format and {@code value}, or deletes {@code key} if that is null. */
  void writeValue(String key, byte @Nullable [] value) throws InterruptedException {
    byte[] stored = value == null ? null : Bytes.concat(new byte[] {FORMAT}, value);
    try (var producer = kafka.createProducer()) {
      KafkaClients.awaitResult(
          producer.send(new ProducerRecord<>(partition.topic(), 0, key.getBytes(UTF_8), stored)));
    }
  }

  private ByteBuffer openValue(byte[] bytes) {
    ByteBuffer value = ByteBuffer.wrap(bytes);
    byte format = value.get();
    if (format != FORMAT) {
      throw new KafkaException(
          "topic '%s' has format %d, expected %d; run the release that wrote it"
              .formatted(partition.topic(), format, FORMAT));
    }
    return value;
  }
}
