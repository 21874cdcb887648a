package io.ecstream.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadOptionsTest {
  @ParameterizedTest
  @ValueSource(doubles = {9e9, 1e18, Double.POSITIVE_INFINITY})
  void theNanosecondsOfFourTimesFitALong(double seconds) {
    assertThat(LoadOptions.toDuration(seconds).multipliedBy(4).toNanos()).isPositive();
  }
}
