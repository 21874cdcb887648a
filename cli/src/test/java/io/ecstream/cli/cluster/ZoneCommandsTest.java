package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ZoneCommandsTest {
  private static final String CONFIG = " --config cluster/cluster.yaml ";

  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void writeJob() throws IOException {
    runner = new CommandRunner(directory);
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (new ClusterDirectory(directory.resolve("cluster")).hasConfigFile()) {
      openCluster().stop();
    }
  }

  @Test
  void deliversTheEventsOfADestroyedZoneAndResizesOnlySafely() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+0 --zones 3");
    String status = runner.runSuccessfully("cluster status cluster --json");
    assertThat(new ObjectMapper().readTree(status).get("nodes").findValuesAsText("zone"))
        .map(zone -> zone.substring("zone-".length()))
        .containsExactly("0", "1", "2", "0", "1", "2", "1", "0", "1", "2");
    runner.runSuccessfully("cluster resize cluster --sources 3");
    assertThat(openCluster().getConfig().getNode("source-2").zone()).isEqualTo("zone-2");
    assertThat(runner.runExpectingFailure("cluster resize cluster --processors 1"))
        .contains("the loss of zone zone-0 would leave 0 processors");

    Files.writeString(
        directory.resolve("events.csv"),
        IntStream.range(0, 1000)
            .mapToObj(index -> "s,%d,%d,%d\n".formatted(index, index % 2, index % 7))
            .collect(Collectors.joining("", "stream,event_id,label,x\n", "")));
    runner.runSuccessfully("produce" + CONFIG + "events.csv");
    LocalCluster cluster = openCluster();
    List<NodeConfig> lostNodes =
        cluster.getConfig().nodes().stream().filter(node -> "zone-1".equals(node.zone())).toList();
    cluster.killNodes(lostNodes.stream().map(NodeConfig::id).toList());
    for (NodeConfig node : lostNodes) {
      if (node.role() != NodeRole.PROCESSOR) {
        PathUtils.deleteDirectory(node.dataDirectory());
      }
    }
    runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count 1000");
    runner.runSuccessfully("replay --job job.yaml --input events.csv --results results.csv");
    await().atMost(Duration.ofMinutes(1)).until(() -> countFailedZones(cluster.getConfig()) == 1);
  }

  @Test
  void aNodeExitsUntilTheCorrectedZonesOfItsFileAreRecorded() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+0 --zones 3");
    ClusterConfig config = openCluster().getConfig();
    ClusterConfigFile.rewriteFile(
        config.withNodes(
            config.nodes().stream()
                .map(node -> node.id().equals("source-1") ? node.withZone("zone-2") : node)
                .toList()),
        openCluster().getConfigFile());
    openCluster().killNodes(List.of("source-1"));
    assertThat(runner.runExpectingFailure("cluster start cluster")).contains("--record-zones");

    runner.runSuccessfully("cluster resize cluster --record-zones");

    runner.runSuccessfully("cluster start cluster");
  }

  @Test
  void aNodeExitsWithAFileFromBeforeACorrectionAndAChangeOfItsHostName() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+0 --zones 3");
    Path file = openCluster().getConfigFile();
    String outdated = Files.readString(file);
    ClusterConfig config = openCluster().getConfig();
    ClusterConfigFile.rewriteFile(
        config.withNodes(
            config.nodes().stream()
                .map(node -> node.id().equals("source-1") ? node.withZone("zone-2") : node)
                .toList()),
        file);
    runner.runSuccessfully("cluster resize cluster --record-zones");
    String address = config.getNode("source-1").address();
    Files.writeString(
        file, Files.readString(file).replace(address, address.replace("127.0.0.1", "localhost")));
    openCluster().killNodes(List.of("source-1"));
    runner.runSuccessfully("cluster start cluster");

    openCluster().killNodes(List.of("source-1"));
    Files.writeString(file, outdated);

    assertThat(runner.runExpectingFailure("cluster start cluster"))
        .contains("source-1 in 'zone-2'", "--record-zones");
  }

  @Test
  void initPlacesTheNodesInTheNamedZones() throws Exception {
    runner.runSuccessfully(
        "cluster init hosts --job job.yaml --no-tls --zone a=a1,a2 --zone b=b1 --zone c=c1 --source-hosts a2,b1");

    ClusterConfig config = ClusterConfigFile.read(directory.resolve("hosts/cluster.yaml"));
    assertThat(config.nodes()).allMatch(node -> node.getHost().substring(0, 1).equals(node.zone()));
    assertThat(config.getNodes(NodeRole.SOURCE))
        .map(NodeConfig::getHost)
        .containsExactly("a2", "b1");
    assertThat(config.getProcessorGroups()).hasSize(3);
  }

  @Test
  void refusesInvalidZoneOptionsWithoutWritingAFile() throws Exception {
    String init = "cluster init cluster --job job.yaml --zone a=a1 --zone b=b1 ";

    assertThat(runner.runExpectingFailure(init + "--zone c")).contains("expects NAME=HOST,HOST");
    assertThat(runner.runExpectingFailure(init + "--zone c=a1"))
        .contains("host a1 in both a and c");
    assertThat(runner.runExpectingFailure(init + "--zone c=c1 --hosts a1,d1"))
        .contains("host d1 is in no zone");
    assertThat(runner.runExpectingFailure("cluster start cluster --job job.yaml --zones 2"))
        .contains("--zones is 2; expected 3");
    assertThat(directory.resolve("cluster")).doesNotExist();
  }

  private static double countFailedZones(ClusterConfig config) throws IOException {
    return MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode("sink-0"))
        .samples()
        .getOrDefault("ecstream_sink_failed_zones", Double.NaN);
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
