package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.config.HostPort;
import io.ecstream.config.JobFile;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.NodeState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives real clusters of nine or ten processes through the command line. */
@Tag("process")
class ClusterEndToEndTest {
  private static final int FILE_EVENT_COUNT = 3000;
  private static final String CONFIG = " --config cluster/cluster.yaml ";
  private static final String HEADER = "stream,event_id,label,distance,weight\n";

  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void writeInputFiles() throws IOException {
    runner = new CommandRunner(directory);
    String job = "features: [{name: distance, offset: 500, scale: 300}, {name: weight}]\n";
    Files.writeString(directory.resolve("job.yaml"), job + "batch: {max_events: 100}");
    Files.writeString(directory.resolve("other-job.yaml"), job + "batch: {max_events: 101}");
    String firstRows = createRows(0);
    String secondRows = createRows(FILE_EVENT_COUNT);
    Files.writeString(directory.resolve("first.csv"), HEADER + firstRows);
    Files.writeString(directory.resolve("second.csv"), HEADER + secondRows);
    Files.writeString(directory.resolve("both.csv"), HEADER + firstRows + secondRows);
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (new ClusterDirectory(directory.resolve("cluster")).hasConfigFile()) {
      openCluster().stop();
    }
  }

  @Test
  void continuesWithTheSameBitsAfterStopAndStart() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 2+1");
    Map<String, JsonNode> nodes = waitForRunningNodes();
    assertThat(nodes).hasSize(10);
    assertThat(nodes.values())
        .allSatisfy(
            node -> {
              assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
              assertThat(node.get("group").isNull())
                  .isNotEqualTo(node.get("role").asText().equals("processor"));
            });
    runner.runSuccessfully("produce" + CONFIG + "first.csv");
    runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count " + FILE_EVENT_COUNT);
    runner.runSuccessfully("replay --job job.yaml --input first.csv --results results.csv");
    String firstResults = Files.readString(directory.resolve("results.csv"));

    runner.runSuccessfully("cluster stop cluster");
    assertThat(queryNodes().values()).allMatch(node -> node.get("pid").isNull());
    assertThat(runner.runExpectingFailure("cluster start cluster --job other-job.yaml"))
        .contains("differs from the job");
    runner.runSuccessfully("cluster start cluster --set plan=coded");

    runner.runSuccessfully("produce" + CONFIG + "first.csv");
    runner.runSuccessfully("produce" + CONFIG + "second.csv");
    runner.runSuccessfully(
        "consume" + CONFIG + "--output results.csv --count " + 2 * FILE_EVENT_COUNT);
    assertThat(Files.readString(directory.resolve("results.csv")))
        .startsWith(firstResults)
        .hasLineCount(1 + 2 * FILE_EVENT_COUNT);
    runner.runSuccessfully("replay --job job.yaml --input both.csv --results results.csv");
  }

  @Test
  void refusesAnEditedJobOnceOneIsRecorded() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+1");
    runner.runSuccessfully("cluster stop cluster");
    Path configFile = openCluster().getConfigFile();
    Files.writeString(
        configFile, Files.readString(configFile).replace("max_events: 100", "max_events: 101"));

    assertThat(runner.runExpectingFailure("cluster start cluster"))
        .contains("is not the job that this cluster recorded");
  }

  @Test
  void restartsOnlyStoppedNodesAndStopsPausedOnesUnderTls() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+1 --tls");
    LocalCluster cluster = openCluster();
    Map<String, JsonNode> originalNodes = waitForRunningNodes();

    cluster.killNodes(List.of("processor-0", "sink-1"));
    assertThat(queryState("sink-1")).isEqualTo("stopped");
    runner.runSuccessfully("cluster start cluster");

    waitForRunningNodes()
        .forEach(
            (id, node) ->
                assertThat(originalNodes.containsValue(node))
                    .as("%s is unchanged", id)
                    .isEqualTo(!id.equals("processor-0") && !id.equals("sink-1")));
    cluster.pauseNodes(List.of("processor-1"));
    assertThat(queryState("processor-1")).isEqualTo("paused");
    assertThat(runner.runExpectingFailure("cluster start cluster"))
        .contains("paused by SIGSTOP: processor-1")
        .contains(
            "kill -CONT " + Objects.requireNonNull(originalNodes.get("processor-1")).get("pid"));
    runner.runSuccessfully("produce" + CONFIG + "first.csv");
    runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count " + FILE_EVENT_COUNT);
    runner.runSuccessfully("replay --job job.yaml --input first.csv --results results.csv");
    assertThat(runner.runExpectingFailure("cluster start cluster --set plan=coded"))
        .contains("cannot change while nodes run");
    runner.runSuccessfully("cluster stop cluster");
    assertThat(queryNodes().values()).allMatch(node -> node.get("pid").isNull());
  }

  @Test
  void showsTheErrorOfANodeThatCannotStart() throws Exception {
    LocalCluster cluster = createCluster();
    int port = HostPort.parse(cluster.getConfig().getNode("source-1").address()).port();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(runner.runExpectingFailure("cluster start cluster"))
          .contains("node source-1 exited")
          .contains(Integer.toString(port));
    }
  }

  @Test
  void runsANodeAsTheProcessThatWasStarted() throws Exception {
    LocalCluster cluster = createCluster();
    Process process =
        runner
            .createProcessBuilder("node" + CONFIG + "--id processor-0")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node.log").toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.getStatus().stream().anyMatch(s -> s.state() == NodeState.RUNNING));

      assertThat(process.descendants()).isEmpty();
      assertThat(Path.of("/proc", Long.toString(process.pid()), "cmdline"))
          .content()
          .contains("-XX:+UseSerialGC", "NodeMain");
      process.destroy();
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void explainsInvalidUsageInOneLine() throws Exception {
    assertThat(runner.runExpectingFailure("cluster start cluster"))
        .hasLineCount(1)
        .contains("--job FILE");
    assertThat(runner.runExpectingFailure("cluster start cluster --job job.yaml --processors 15"))
        .hasLineCount(1)
        .contains("multiple of 10");
    assertThat(runner.runExpectingFailure("cluster start cluster --job job.yaml --set backlog=1"))
        .hasLineCount(1)
        .contains("unknown key 'backlog'");
    assertThat(runner.runExpectingFailure("cluster stop cluster")).contains("no cluster.yaml");
    assertThat(directory.resolve("cluster")).doesNotExist();
  }

  private LocalCluster createCluster() throws IOException {
    return LocalCluster.create(
        directory.resolve("cluster"),
        new ClusterSpec(JobFile.read(directory.resolve("job.yaml")), 2, new CodeParameters(1, 1)));
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }

  private Map<String, JsonNode> queryNodes() throws Exception {
    String json = runner.runSuccessfully("cluster status cluster --json");
    Map<String, JsonNode> nodes = new HashMap<>();
    new ObjectMapper().readTree(json).get("nodes").forEach(n -> nodes.put(n.get("id").asText(), n));
    return nodes;
  }

  /** Every node answers once the start has returned, but an election makes some unhealthy. */
  private Map<String, JsonNode> waitForRunningNodes() throws Exception {
    assertThat(queryNodes().values())
        .map(node -> node.get("state").asText())
        .isSubsetOf("running", "unhealthy");
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            this::queryNodes,
            nodes ->
                nodes.values().stream()
                    .allMatch(node -> node.get("state").asText().equals("running")));
  }

  private String queryState(String nodeId) throws Exception {
    return Objects.requireNonNull(queryNodes().get(nodeId)).get("state").asText();
  }

  private static String createRows(int firstEventId) {
    Random random = new Random(firstEventId);
    StringBuilder rows = new StringBuilder();
    for (int index = 0; index < FILE_EVENT_COUNT; index++) {
      double distance = random.nextDouble(1000);
      String label = index % 3 == 0 ? "" : random.nextDouble(1000) < distance ? "1" : "0";
      rows.append(
          "route-%d,%d,%s,%s,%s\n"
              .formatted(index % 7, firstEventId + index, label, distance, random.nextGaussian()));
    }
    return rows.toString();
  }
}
