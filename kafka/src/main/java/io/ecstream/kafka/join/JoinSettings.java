package io.ecstream.kafka.join;

import com.google.common.collect.Maps;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.UncleanElectionCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.streams.StreamsConfig;

/**
 * The join's settings of Kafka Streams. Those that its guarantees depend on override the user's.
 */
final class JoinSettings {
  /**
   * Kafka Streams' defaults of these read every record from its leader, partition by id and fail on
   * an error.
   */
  private static final List<String> IGNORED_SETTINGS =
      List.of(
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
          ConsumerConfig.CLIENT_RACK_CONFIG,
          ConsumerConfig.ISOLATION_LEVEL_CONFIG,
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
          ProducerConfig.ACKS_CONFIG,
          ProducerConfig.PARTITIONER_CLASS_CONFIG,
          ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG,
          "exception.handler");

  private JoinSettings() {}

  /** Under group.protocol=streams, Kafka Streams would not use the {@link InputConsumer}. */
  static KafkaClients selectClassicProtocol(KafkaClients kafka) {
    Map<String, Object> properties = kafka.copyProperties();
    properties.put(StreamsConfig.GROUP_PROTOCOL_CONFIG, "classic");
    return new KafkaClients(properties);
  }

  static StreamsConfig createConfig(
      KafkaClients kafka,
      String applicationId,
      Path stateDirectory,
      int threadCount,
      int replicaCount,
      boolean allowsUncleanElection) {
    Map<String, Object> settings = kafka.createSettings();
    settings.keySet().removeIf(JoinSettings::isIgnoredSetting);
    settings.putIfAbsent(StreamsConfig.REPLICATION_FACTOR_CONFIG, replicaCount);
    if (!allowsUncleanElection) {
      UncleanElectionCheck.createTopicSettings(
              Integer.parseInt(
                  settings
                      .getOrDefault(StreamsConfig.REPLICATION_FACTOR_CONFIG, replicaCount)
                      .toString()
                      .strip()))
          .forEach((name, value) -> settings.put(StreamsConfig.topicPrefix(name), value));
    }
    // A task whose commit fails then discards its stores, as it must after a restore of Kafka.
    settings.put(StreamsConfig.TRANSACTIONAL_STATE_STORES_CONFIG, false);
    settings.putIfAbsent(StreamsConfig.ROCKSDB_CONFIG_SETTER_CLASS_CONFIG, StoreSettings.class);
    settings.putIfAbsent(StreamsConfig.COMMIT_INTERVAL_MS_CONFIG, 500);
    // The partitions of a killed process are idle for this long; Kafka's default is 45 s.
    settings.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
    // A barrier waits for an added partition, which the consumer finds after at most this time.
    settings.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 5_000);
    settings.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
    settings.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    // The join has no global store, but Kafka Streams warns about the default.
    settings.putIfAbsent("processing.exception.handler.global.enabled", true);
    settings.put(StreamsConfig.APPLICATION_ID_CONFIG, applicationId);
    settings.put(StreamsConfig.PROCESSING_GUARANTEE_CONFIG, StreamsConfig.EXACTLY_ONCE_V2);
    settings.put(StreamsConfig.STATE_DIR_CONFIG, stateDirectory.toString());
    settings.put(StreamsConfig.NUM_STREAM_THREADS_CONFIG, threadCount);
    settings.put(ProducerConfig.ACKS_CONFIG, "all");
    return new StreamsConfig(settings);
  }

  /** {@code name} can have a prefix, such as {@code main.consumer.} or {@code production.}. */
  private static boolean isIgnoredSetting(String name) {
    return IGNORED_SETTINGS.stream().anyMatch(ignored -> ("." + name).endsWith("." + ignored));
  }

  /** Returns the settings with which Kafka Streams creates its topics. */
  static Map<String, String> getTopicSettings(StreamsConfig config) {
    return Maps.transformValues(
        config.originalsWithPrefix(StreamsConfig.TOPIC_PREFIX), String::valueOf);
  }

  static int getMaxRecordBytes(StreamsConfig config) {
    String name = ProducerConfig.MAX_REQUEST_SIZE_CONFIG;
    Object value =
        config
            .getProducerConfigs("")
            .getOrDefault(name, ProducerConfig.configDef().defaultValues().get(name));
    return (Integer) ConfigDef.parseType(name, value, ConfigDef.Type.INT);
  }
}
