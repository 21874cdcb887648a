package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"4, 4, 2", "8, 4, 2", "16, 4, 4", "8, 2, 4"})
  void dividesASmallHostAmongItsSourcesAndSinks(
      int hostCoreCount, int dataNodeCount, int expectedCoreCount) {
    assertThat(JvmOptions.createThreadPoolOptions(hostCoreCount, dataNodeCount))
        .containsExactly("-XX:ActiveProcessorCount=" + expectedCoreCount);
  }

  @ParameterizedTest
  @CsvSource({"32, 4", "4, 1", "4, 0", "2, 4", "1, 4"})
  void keepsTheDefaultPoolsOnOtherHosts(int hostCoreCount, int dataNodeCount) {
    assertThat(JvmOptions.createThreadPoolOptions(hostCoreCount, dataNodeCount)).isEmpty();
  }
}
