package io.ecstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.bench.measure.Mark;
import io.ecstream.bench.measure.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PhaseFiguresTest {
  private static final long MILLISECOND = 1_000_000;

  private final Timeline results = new Timeline(0);

  @Test
  void attributesGapsLatenciesAndRefusalsToTheirMarks(@TempDir Path directory) throws IOException {
    recordResults(10, 1);
    recordResults(1510, 2);
    recordResults(2010, 1);
    results.completeInterval();
    Timeline acknowledgements = new Timeline(0);
    acknowledgements.recordArrival(2005 * MILLISECOND, 0);
    acknowledgements.recordRefusal(7);
    acknowledgements.completeInterval();
    Path file =
        Files.writeString(
            directory.resolve("marks"),
            "102 kill\n99.5 earlier\nmalformed\n101.05 kill\n200 later\n");
    List<String> warnings = new ArrayList<>();

    Map<String, Map<String, Object>> phases =
        new PhaseFigures(results, acknowledgements, 3000 * MILLISECOND, 0)
            .describePhases(Mark.readMarks(file, 100, warnings::add));

    assertThat(warnings).singleElement().asString().contains("malformed");
    assertThat(phases.keySet()).containsExactly("start", "kill", "kill_2");
    assertThat(phases.get("start"))
        .containsEntry("max_output_gap_ms", 990.0)
        .containsEntry("latency_max_ms", 1.0);
    assertThat(phases.get("kill"))
        .containsEntry("max_output_gap_ms", 1500.0)
        .containsEntry("latency_p999_ms", 2.0)
        .containsEntry("events_per_second", 100L);
    assertThat(phases.get("kill_2"))
        .containsEntry("refused_count", 7L)
        .containsEntry("latency_max_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void refusedEventsCountOnceInThePercentiles() {
    recordResults(10, 1);
    results.completeInterval();
    Timeline acknowledgements = new Timeline(0);
    acknowledgements.recordRefusal(60);
    acknowledgements.completeInterval();

    assertThat(
            new PhaseFigures(results, acknowledgements, 100 * MILLISECOND, 0)
                .describePhases(List.of())
                .get("start"))
        .containsEntry("latency_p50_ms", Double.POSITIVE_INFINITY);
  }

  private void recordResults(long arrivalMillis, long latencyMillis) {
    results.recordArrival(arrivalMillis * MILLISECOND, 0);
    results.recordLatency(latencyMillis * MILLISECOND, 100);
  }
}
