package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.simulation.NoisyCluster.Figures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The latency of 16 sources and 8 sinks on noisy machines. It prints the figures of each case. The
 * system properties {@code noisy.seeds}, {@code noisy.seconds}, {@code noisy.sources}, {@code
 * noisy.labelShare} and {@code noisy.plan} select a longer or another measurement, and {@code
 * noisy.cases} is a regular expression for the names of its cases.
 */
final class NoisyClusterTest {
  private static final int SEED_COUNT = Integer.getInteger("noisy.seeds", 1);
  private static final Duration DURATION = Duration.ofSeconds(Long.getLong("noisy.seconds", 2));
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
  private static final int SOURCE_COUNT = Integer.getInteger("noisy.sources", 16);
  private static final double LABEL_SHARE =
      Double.parseDouble(System.getProperty("noisy.labelShare", "0.02"));
  private static final Plan PLAN = Plan.valueOf(System.getProperty("noisy.plan", "AUTO"));
  private static final String CASE_PATTERN = System.getProperty("noisy.cases", ".*");

  /** A stalled share of 0 makes the nodes persistently slow instead. */
  @ParameterizedTest
  @CsvSource({
    "quiet, none, 0",
    "half-stalled, source-.*[02468], 0.5",
    "sources-stalled, source-.*, 0.25",
    "all-stalled, (source|sink|controller)-.*, 0.25",
    "quarter-slow, source-(0|4|8|12), 0"
  })
  void resultsArriveInTime(String name, String idPattern, double stalledShare) {
    if (!name.matches(CASE_PATTERN)) {
      return;
    }
    List<Long> latenciesNanos = new ArrayList<>();
    double noisyLoadShare = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      NoisyCluster run = new NoisyCluster(seed, SOURCE_COUNT, LABEL_SHARE, PLAN);
      var _ = stalledShare > 0 ? run.stallNodes(idPattern, stalledShare) : run.slowNodes(idPattern);
      run.measureInterval(SETTLING_TIME);
      Figures figures = run.measureInterval(DURATION);
      latenciesNanos.addAll(figures.latenciesNanos());
      noisyLoadShare += figures.sumLoadShares(idPattern) / SEED_COUNT;
    }
    Collections.sort(latenciesNanos);
    Figures total = new Figures(latenciesNanos, Map.of());
    System.out.printf(
        "noisy %s: median %.0f ms, p99 %.0f, p99.9 %.0f, of %d requests; load on those nodes %.2f%n",
        name,
        total.getQuantileMillis(0.5),
        total.getQuantileMillis(0.99),
        total.getQuantileMillis(0.999),
        latenciesNanos.size(),
        noisyLoadShare);

    assertThat(total.getQuantileMillis(0.999)).isLessThan(200);
  }
}
