package io.ecstream.bench.subscribers;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriberSpecTest {
  @ParameterizedTest
  @CsvSource({"4097, false", "257, true"})
  void refusesMoreSubscribersThanAClusterTakes(int count, boolean usesShards) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SubscriberSpec(count, 0, usesShards))
        .withMessageStartingWith("--subscribers is " + count);
  }
}
