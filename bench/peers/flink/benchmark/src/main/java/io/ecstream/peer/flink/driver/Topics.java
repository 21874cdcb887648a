package io.ecstream.peer.flink.driver;

import io.ecstream.peer.flink.common.KafkaSettings;
import io.ecstream.peer.flink.common.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates the input and output topics, each with two in-sync replicas. */
final class Topics {
  private static final short REPLICATION_FACTOR = 2;

  private Topics() {}

  static void createTopics() throws Exception {
    int partitionCount = Settings.getInt("PARTITION_COUNT");
    long retentionBytes = ((long) Settings.getInt("RETENTION_MIB") << 20) / partitionCount;
    Map<String, String> outputConfig = Map.of("retention.bytes", Long.toString(retentionBytes));
    Map<String, String> inputConfig = new HashMap<>(outputConfig);
    if (Settings.getInt("SYNC_EVENTS") == 1) {
      inputConfig.put("flush.messages", "1");
    }
    try (Admin admin = Admin.create(KafkaSettings.createClientProperties())) {
      Polling.waitUntil(
          "the registration of both brokers",
          () -> admin.describeCluster().nodes().get().size() == REPLICATION_FACTOR);
      NewTopic input = new NewTopic(KafkaSettings.INPUT_TOPIC, partitionCount, REPLICATION_FACTOR);
      NewTopic output = new NewTopic(KafkaSettings.OUTPUT_TOPIC, 1, REPLICATION_FACTOR);
      admin
          .createTopics(List.of(input.configs(inputConfig), output.configs(outputConfig)))
          .all()
          .get();
    }
  }
}
