package io.ecstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.server.runtime.LatencyTimers;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StageLatencyTest {
  @Test
  void sumsTheMeasuredPeriodOfAllNodes() {
    Map<String, StageLatency> stages =
        StageLatency.sumStages(List.of(recordPeriod(4, 990), recordPeriod(60, 10), Map.of()));
    assertThat(stages).containsOnlyKeys("commit");
    StageLatency commit = Objects.requireNonNull(stages.get("commit"));
    assertThat(commit.getSampleCount()).isEqualTo(1000);
    assertThat(commit.getMeanMillis()).isCloseTo(4.56, within(1e-6));
    assertThat(commit.getPercentileMillis(50)).isCloseTo(4.01, within(0.01));
    assertThat(commit.getPercentileMillis(99.9)).isCloseTo(68, within(0.01));
  }

  @Test
  void omitsAStageWithoutSamples() {
    assertThat(StageLatency.sumStages(List.of(recordPeriod(4, 0)))).isEmpty();
  }

  /** Returns the increases of a node that also had a slow sample before the period. */
  private static Map<String, Double> recordPeriod(long latencyMillis, int sampleCount) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().commonTags("stage", "commit");
    Timer timer = LatencyTimers.registerTimer(registry, "ecstream.stage", "Time in a stage");
    NodeCounters counters = new NodeCounters();
    counters.addSnapshot(MetricsSnapshot.parseLines(registry.scrape().lines()));
    timer.record(Duration.ofSeconds(2));
    counters.addSnapshot(MetricsSnapshot.parseLines(registry.scrape().lines()));
    counters.extendRatePeriod(0);
    for (int index = 0; index < sampleCount; index++) {
      timer.record(Duration.ofMillis(latencyMillis));
    }
    counters.addSnapshot(MetricsSnapshot.parseLines(registry.scrape().lines()));
    counters.extendRatePeriod(1);
    return counters.getPeriodIncreases();
  }
}
