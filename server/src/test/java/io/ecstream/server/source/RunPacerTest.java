package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunPacerTest {
  @ParameterizedTest
  @CsvSource({
    "2, 1000, 10",
    "2, 6000000, 10",
    "8, 2000000, 10",
    "8, 3600000, 12.5",
    "8, 6000000, 15",
    "16, 3000000, 15",
    "16, 10000000, 15"
  })
  void theIntervalGrowsWithTheMeanRateOfASource(
      int sourceCount, long eventsPerSecond, double expectedMillis) {
    RunPacer pacer = new RunPacer(0);
    pacer.setSourceCount(sourceCount);

    for (long millis = 0; millis < 2000; millis++) {
      pacer.updateRate(1_000_000_000 + eventsPerSecond * millis / 1000, millis * 1_000_000);
    }

    assertThat((double) pacer.getIntervalNanos(false) / 1e6).isCloseTo(expectedMillis, within(0.1));
  }
}
