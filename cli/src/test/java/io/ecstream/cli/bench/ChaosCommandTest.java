package io.ecstream.cli.bench;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ChaosCommandTest {
  private static final List<String> FAULTS =
      List.of(
          "kill_processors",
          "excess_processors",
          "pause_leader",
          "source_and_sink",
          "kill_cluster",
          "flipped_bits",
          "stalled_subscriber",
          "duplicate_producer_id",
          "malformed_frames");

  @TempDir Path directory;

  @Test
  @Tag("timed")
  @ExpectedFailure(
      value = "new JVMs compile on the cores of the other nodes",
      isDeterministic = false)
  void processorFaultsPauseTheOutputForAtMost50Millis() {
    assertThat(
            runSuccessfully(
                    "chaos",
                    "--seed=1",
                    "--directory=" + directory,
                    "--faults=kill_processors,pause_processors")
                .output())
        .contains(" 0 invariants violated");
  }

  @Test
  void clusterKeepsItsGuaranteesAndRecoversFromEachFault() throws IOException {
    String output =
        runSuccessfully(
                "chaos",
                "--json",
                "--no-pause-limits",
                "--seed=1",
                "--rate=500",
                "--code=2+1",
                "--processors=3",
                "--set=backlog.max_bytes=16MiB",
                "--directory=" + directory,
                "--faults=" + String.join(",", FAULTS))
            .output();
    JsonNode report = new ObjectMapper().readTree(output);
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("faults").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrderElementsOf(FAULTS);
    assertThat(report.get("checked_count").asLong()).isPositive();
    assertThat(report.get("reread_count").asLong()).isPositive();
  }
}
