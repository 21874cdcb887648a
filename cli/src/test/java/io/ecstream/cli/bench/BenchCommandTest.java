package io.ecstream.cli.bench;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class BenchCommandTest {
  @TempDir Path directory;

  @Test
  void checksEveryResultOfASingleProcess() throws IOException {
    Path timeline = directory.resolve("timeline.csv");
    runBench("--single-process", "--request-events", 1, "--timeline", timeline);
    assertThat(
            Files.readAllLines(timeline).stream()
                .skip(1)
                .mapToLong(line -> Long.parseLong(line.split(",", -1)[1]))
                .sum())
        .isEqualTo(1500);
  }

  @Test
  void checksHashedColumnsAgainstTheExactReference() throws IOException {
    assertThat(runBench("--single-process", "--hashed").get("reference").asText())
        .isEqualTo("exact");
  }

  @Test
  void cyclesThroughTheRowsOfACsv() throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("input.csv"),
            "stream,event_id,label,distance,weight\na,1,ok,7.5,\nbc,2,late,2.25,4\nd,3,,9,1\n");
    JsonNode figures = runBench("--single-process", "--input", input, "--label-share", 0.3);
    assertThat(figures.get("data").asText()).isEqualTo(input.toString());
    assertThat(figures.get("reference").asText()).isEqualTo("formula");
    assertThat(figures.get("updates_per_second").asDouble()).isPositive();

    JsonNode skewed =
        runBench("--single-process", "--input", input, "--zipf-streams", "--producer-skew=1");
    assertThat(skewed.get("data").asText()).isEqualTo(input + " with --zipf-streams");
    assertThat(skewed.get("producer_skew").asDouble()).isOne();
  }

  @Test
  void killsAndRestartsProcessorsOfANewClusterAndRemovesIt() throws IOException {
    JsonNode figures = runBench("--code", "2+1", "--processors", 3, "--directory", directory);
    assertThat(figures.get("fault_node_count").asInt()).isEqualTo(1);
    assertThat(figures.get("max_gap_at_rejoin_ms").isNumber()).isTrue();
    assertThat(figures.get("bytes_sent_per_event").get("source").asDouble()).isGreaterThan(640);
    assertThat(figures.get("data").asText()).isEqualTo("freight");
    assertThat(figures.at("/phases/failure/latency_max_ms").isNumber()).isTrue();
    assertThat(figures.at("/counters/source/api_received_bytes_total").asLong()).isPositive();
    assertThat(figures.at("/counters/sink/api_sent_bytes_total").asLong()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void continuesFromTheModelOfARunningCluster() throws IOException, InterruptedException {
    ClusterSpec spec = new ClusterSpec(Workload.createJob(3), 3, new CodeParameters(2, 1));
    try (TemporaryCluster cluster = new TemporaryCluster(directory, spec, _ -> {})) {
      cluster.startNodes();
      Path config = cluster.getCluster().getConfigFile();
      runBench("--config", config, "--fault", "pause", "--fault-node", "sink-0");
      runBench("--config", config.resolveSibling("."), "--label-share", 1);
      assertEveryResultDelivered(runBench("--config", config, "--subscribers", 4, "--shards"));
      assertEveryResultDelivered(
          runBench(
              "--config",
              config,
              "--subscribers=200",
              "--slow-subscribers=1",
              "--fault-node=sink-0",
              "--rejoin-at=60"));

      JsonNode figures =
          runBenchForSeconds(
              10,
              "--config",
              config,
              "--fault=pause",
              "--fault-node=sink-0,leading-controller",
              "--fault-at=0",
              "--rejoin-at=0.1",
              "--fault-period=5");
      assertThat(figures.get("fault_node_count").asInt()).isEqualTo(2);
      assertThat(figures.get("failure_count").asInt()).isEqualTo(2);

      figures = runBench("--config", config, "--pause-all", 0.5);
      assertThat(figures.get("fault_node_count").asInt()).isEqualTo(3);
      assertThat(figures.get("recovery_seconds").asDouble()).isPositive();
      assertThat(figures.get("node_cpu_seconds_per_million_events").asDouble()).isPositive();
      assertThat(figures.at("/node_cpu_seconds_per_million_events_by_phase/catch_up").fieldNames())
          .toIterable()
          .containsExactly("controller", "processor", "sink", "source", "total");
    }
  }

  @Test
  void limitsRequestsToWhatASourceAcceptsIfAMicroBatchIsLarger() {
    Job job = Workload.createJob(3).withMaxBatchEvents(10_000);

    assertThat(new LoadOptions().createSpec(SyntheticData.GAUSSIAN, job, 2, 1).requestEvents())
        .isEqualTo(3800);
  }

  @Test
  void namesTheInvalidOption() {
    assertThat(runForFailure("bench", "--label-share", 2)).contains("--label-share is 2.0");
    assertThat(runForFailure("bench", "--fault-node", "sink-7", "--directory", directory))
        .contains("sink-7");
    assertThat(runForFailure("bench", "--pause-all", 25)).contains("--pause-all is 25.0");
    assertThat(runCommand("bench", "--single-process", "--tls").errors())
        .contains("--tls does not apply with --single-process");
  }

  private static void assertEveryResultDelivered(JsonNode figures) {
    assertThat(figures.at("/subscribers/checked_count")).isEqualTo(figures.get("checked_count"));
    assertThat(figures.at("/subscribers/latency_max_ms").isNumber()).isTrue();
  }

  private static JsonNode runBench(Object... options) throws IOException {
    return runBenchForSeconds(3, options);
  }

  private static JsonNode runBenchForSeconds(int seconds, Object... options) throws IOException {
    Stream<Object> common =
        Stream.of("bench", "--json", "--rate", 500, "--warm-up", 0, "--duration", seconds);
    String output =
        runSuccessfully(Stream.concat(common, Arrays.stream(options)).toArray()).output();
    JsonNode figures = new ObjectMapper().readTree(output);
    assertThat(figures.get("checked_count").asLong()).isEqualTo(500L * seconds);
    assertThat(figures.get("wrong_count").asLong()).isZero();
    return figures;
  }
}
