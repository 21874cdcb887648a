package io.ecstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.bench.measure.NodeCounters;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterFiguresTest {
  private static final NodeConfig SINK =
      new NodeConfig(
          "sink-0",
          NodeRole.SINK,
          "127.0.0.1:1",
          "127.0.0.1:2",
          "127.0.0.1:3",
          Path.of("/data"),
          null);

  private final BenchReport report = new BenchReport(new Timeline(0), List.of());

  @Test
  void reportsStagesApartFromTheCounters() {
    createFigures(
            Map.of(
                "ecstream_stage_seconds_bucket{stage=\"output\",le=\"0.001\"}", 10.0,
                "ecstream_stage_seconds_bucket{stage=\"output\",le=\"+Inf\"}", 10.0,
                "ecstream_stage_seconds_count{stage=\"output\"}", 10.0,
                "ecstream_stage_seconds_sum{stage=\"output\"}", 0.004))
        .addFigures(report, 1);
    assertThat(report.getFigures())
        .containsEntry(
            "stages",
            Map.of(
                "output",
                Map.of("mean_ms", 0.4, "p50_ms", 0.5, "p999_ms", 0.999, "sample_count", 10L)))
        .containsEntry("counters", Map.of("sink", Map.of()));
  }

  @Test
  void nodeWithoutTheHistogramHasCpuTimeButNoStages() {
    ClusterFigures figures = createFigures(Map.of("process_cpu_seconds_total", 3.0));
    figures.addFigures(report, 1);
    assertThat(report.getFigures()).doesNotContainKey("stages");
    assertThat(figures.computeCpuSecondsPerMillion(2e6)).isEqualTo(Map.of("sink", 1.5));
  }

  /** Returns the figures of a sink whose series rose by {@code increases} in one second. */
  private static ClusterFigures createFigures(Map<String, Double> increases) {
    NodeCounters counters = new NodeCounters();
    counters.addSnapshot(new MetricsSnapshot(Map.of()));
    counters.extendRatePeriod(0);
    counters.addSnapshot(new MetricsSnapshot(increases));
    counters.extendRatePeriod(1_000_000_000);
    return new ClusterFigures(Map.of(SINK, counters));
  }
}
