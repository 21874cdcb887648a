package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.kafka.KafkaClients;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.streams.StreamsConfig;
import org.junit.jupiter.api.Test;

/** No property of --kafka-config makes the join skip or misroute a record. */
class JoinSettingsTest {
  @Test
  void overridesUnsafeSettingsWithEveryPrefix() {
    KafkaClients kafka =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", "localhost:1",
                "auto.offset.reset", "latest",
                "main.consumer.auto.offset.reset", "latest",
                "main.consumer.isolation.level", "read_uncommitted",
                "partitioner.ignore.keys", "true",
                "producer.partitioner.class",
                    "org.apache.kafka.clients.producer.RoundRobinPartitioner",
                "processing.exception.handler",
                    "org.apache.kafka.streams.errors.LogAndContinueProcessingExceptionHandler"));

    StreamsConfig config = JoinSettings.createConfig(kafka, "join", Path.of("state"), 1, 1, false);

    assertThat(config.getMainConsumerConfigs("join", "client", 0))
        .containsEntry("auto.offset.reset", "earliest")
        .containsEntry("isolation.level", "read_committed");
    assertThat(config.getProducerConfigs("client"))
        .doesNotContainKeys("partitioner.ignore.keys", "partitioner.class");
    assertThat(config.getClass("processing.exception.handler").getSimpleName())
        .isEqualTo("LogAndFailProcessingExceptionHandler");
  }

  @Test
  void createsTopicsThatKafkaDoesNotTruncate() {
    KafkaClients kafka =
        new KafkaClients(
            Map.of(
                "bootstrap.servers",
                "localhost:1",
                "topic.unclean.leader.election.enable",
                "true"));

    StreamsConfig config = JoinSettings.createConfig(kafka, "join", Path.of("state"), 1, 3, false);

    assertThat(JoinSettings.getTopicSettings(config))
        .isEqualTo(Map.of("unclean.leader.election.enable", "false", "min.insync.replicas", "2"));
  }

  @Test
  void fetchesOnlyFromLeaders() {
    KafkaClients kafka =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", "localhost:1",
                "client.rack", "rack1",
                "main.consumer.client.rack", "rack1"));

    StreamsConfig config = JoinSettings.createConfig(kafka, "join", Path.of("state"), 1, 1, false);

    assertThat(config.getMainConsumerConfigs("join", "client", 0)).doesNotContainKey("client.rack");
  }

  @Test
  void givesEachClientARequestTimeoutOfTenSeconds() {
    KafkaClients kafka = new KafkaClients(Map.of("bootstrap.servers", "unused:1"));
    StreamsConfig config = JoinSettings.createConfig(kafka, "join", Path.of("state"), 1, 1, false);

    assertThat(
            List.of(
                config.getProducerConfigs("client"),
                config.getMainConsumerConfigs("join", "client", 0),
                config.getRestoreConsumerConfigs("client"),
                config.getAdminConfigs("client")))
        .allSatisfy(settings -> assertThat(settings).containsEntry("request.timeout.ms", 10_000));
  }
}
