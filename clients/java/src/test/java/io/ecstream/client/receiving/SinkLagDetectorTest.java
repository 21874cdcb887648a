package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkLagDetectorTest {
  private static final int COMMITS_PER_MILLI = 1000;

  @ParameterizedTest
  @CsvSource({"0, 1000, false", "3000, 2000, false", "3000, 1000, true", "0, 500, true"})
  void leavesOnlyASinkThatDoesNotCatchUp(
      int initialLagMillis, int resultsPerMilli, boolean expected) {
    SinkLagDetector detector = new SinkLagDetector();
    boolean leavesSink = false;
    for (long millis = 0; millis < 5000; millis += 10) {
      long endOffset = (initialLagMillis + millis) * COMMITS_PER_MILLI;
      leavesSink |=
          detector.recordResponse(Math.min(endOffset, millis * resultsPerMilli), endOffset, millis);
    }
    assertThat(leavesSink).isEqualTo(expected);
  }
}
