package io.ecstream.kafka.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionTopicTest {
  private final PositionTopic topic = new PositionTopic("results", "default");

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 2, 2", "1, 9, 3", "3, 2, 3", "5, 9, 5"})
  void hasThreeReplicasIfPossibleAndNoFewerThanTheResults(
      int resultReplicaCount, int brokerCount, short expectedCount) {
    assertThat(topic.defineTopic(resultReplicaCount, brokerCount).replicationFactor())
        .isEqualTo(expectedCount);
  }

  @Test
  void setsOnlyWhatDurabilityNeeds() {
    assertThat(topic.defineTopic(2, 2).configs()).isEqualTo(Map.of("cleanup.policy", "compact"));
    assertThat(topic.defineTopic(3, 3).configs())
        .isEqualTo(Map.of("cleanup.policy", "compact", "min.insync.replicas", "2"));
  }
}
