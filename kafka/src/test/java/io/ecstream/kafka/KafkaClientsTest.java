package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class KafkaClientsTest {
  private static final Map<String, Object> CONSUMER_SETTINGS = new ConcurrentHashMap<>();

  @Test
  void fitsTheBatchesOfAllPartitionsIntoTheBuffer() {
    assertThat(KafkaClients.computeBatchBytes(128 << 20, 32)).isEqualTo(128 << 10);
    assertThat(KafkaClients.computeBatchBytes(128 << 20, 500) * 500L * 7)
        .isBetween(127L << 20, 128L << 20);
    assertThat(KafkaClients.computeBatchBytes(32 << 20, 10_000)).isEqualTo(16 << 10);
  }

  @Test
  void createsAnImportConsumerThatFetchesOnlyFromLeaders() {
    var kafka =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", "localhost:0",
                "client.id", "import",
                "client.rack", "rack1",
                "interceptor.classes", SettingsRecorder.class.getName()));

    KafkaClients.closeConsumer(kafka.createImportConsumer());

    assertThat(CONSUMER_SETTINGS)
        .containsEntry("client.id", "import")
        .doesNotContainKey("client.rack");
  }

  /** Copies its consumer's settings to {@link #CONSUMER_SETTINGS}. */
  public static final class SettingsRecorder implements ConsumerInterceptor<Object, Object> {
    @Override
    public void configure(Map<String, ?> settings) {
      CONSUMER_SETTINGS.putAll(settings);
    }

    @Override
    public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> records) {
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }
}
