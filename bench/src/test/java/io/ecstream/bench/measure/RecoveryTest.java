package io.ecstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void relapseDelaysTheRecoveryButNotTheCatchUp() {
    assertThat(measureRecovery(900, 500, 150, 201, 199, 30)).isEqualTo(new Recovery(0.2, 0.4));
  }

  @Test
  void backlogThatRemainsIsAnInfiniteRecovery() {
    assertThat(measureRecovery(900, 100, 800).recoverySeconds()).isInfinite();
    assertThat(measureRecovery(900, 800).catchUpSeconds()).isInfinite();
  }

  @Test
  void outputThatStopsIsAnInfiniteRecovery() {
    Timeline results = createTimeline(900, 30);
    results.recordFinalGap(3000 * MILLISECOND);
    assertThat(Recovery.measureRecovery(results, 1000 * MILLISECOND, 3000 * MILLISECOND))
        .isEqualTo(new Recovery(0.1, Double.POSITIVE_INFINITY));
  }

  @Test
  void cpuTimeOfARangeIsDividedByTheResultsOfThatRange() {
    CpuSamples history = new CpuSamples();
    history.addSample(0, 500_000, Map.of("sink", 0.0));
    history.addSample(10, 2_500_000, Map.of("sink", 2.0));
    history.addSample(20, 3_500_000, Map.of("sink", 5.0));
    assertThat(history.computeSecondsPerMillion(0, 11)).containsEntry("sink", 1.0);
    assertThat(history.computeSecondsPerMillion(11, 25)).containsEntry("sink", 3.0);
  }

  private static Recovery measureRecovery(long... latenciesMillis) {
    Timeline results = createTimeline(latenciesMillis);
    results.completeInterval();
    return Recovery.measureRecovery(results, 1000 * MILLISECOND, Long.MAX_VALUE);
  }

  /** Records a result every 100 ms after an outage that ends at 1 s. */
  private static Timeline createTimeline(long... latenciesMillis) {
    Timeline results = new Timeline(0);
    for (int index = 0; index < latenciesMillis.length; index++) {
      results.recordArrival((1050 + 100L * index) * MILLISECOND, 0);
      results.recordLatency(latenciesMillis[index] * MILLISECOND, 1);
    }
    return results;
  }
}
