package io.ecstream.kafka.loss;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LossReporterTest {
  @Test
  void namesBothCausesOfAnUnknownLeaderEpoch() {
    TopicPartition partition = new TopicPartition("events", 0);
    var failure = new LogTruncationException(Map.of(partition, 7L), Map.of());
    LossReporter reporter = new LossReporter("events", true, _ -> {});

    try (var consumer = new MockConsumer<>("none")) {
      assertThatThrownBy(() -> reporter.reportMissingOffset(consumer, partition, failure))
          .hasMessageContainingAll("replaced a leader", "restored from a backup");
    }
  }
}
