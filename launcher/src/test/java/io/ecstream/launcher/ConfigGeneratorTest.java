package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigGeneratorTest {
  private static final Job JOB = Job.withDefaults(List.of(new Feature("a", 0, 1)));
  private static final ClusterSpec SPEC = new ClusterSpec(JOB, 40, CodeParameters.DEFAULT);

  @TempDir Path directory;

  @Test
  void givesConcurrentlyCreatedClustersDisjointPortsOutsideTheEphemeralRange() throws Exception {
    List<Callable<LocalCluster>> creations = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Path path = directory.resolve("cluster-" + index);
      creations.add(() -> LocalCluster.create(path, SPEC));
    }
    List<Integer> ports = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<LocalCluster> cluster : executor.invokeAll(creations)) {
        ports.addAll(getPorts(cluster.get()));
      }
    }

    try (Scanner range =
        new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), StandardCharsets.UTF_8)) {
      int firstEphemeralPort = range.nextInt();
      int lastEphemeralPort = range.nextInt();
      assertThat(ports)
          .doesNotHaveDuplicates()
          .allMatch(port -> port >= 16_384)
          .noneMatch(port -> port >= firstEphemeralPort && port <= lastEphemeralPort);
    }
  }

  @Test
  void skipsAPortOnWhichAProcessListens() throws IOException {
    LocalCluster deleted = LocalCluster.create(directory.resolve("deleted"), SPEC);
    int port = getPorts(deleted).getFirst();
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      Files.delete(deleted.getConfigFile());

      assertThat(getPorts(LocalCluster.create(directory.resolve("new"), SPEC)))
          .doesNotContain(socket.getLocalPort());
    }
  }

  @Test
  void neverReplacesAnExistingConfiguration() throws IOException {
    ClusterConfig config = LocalCluster.create(directory, SPEC).getConfig();

    assertThatThrownBy(() -> LocalCluster.create(directory, SPEC))
        .hasMessageContaining("already exists");
    assertThat(LocalCluster.open(directory).getConfig()).isEqualTo(config);
  }

  @Test
  void refusesAProcessorCountThatLeavesAnIncompleteGroup() {
    assertThatThrownBy(() -> new ClusterSpec(JOB, 25, CodeParameters.parse("8+2")))
        .hasMessageContaining("multiple of 10");
  }

  @Test
  void spreadsGroupsAndReplicasOverHosts() throws IOException {
    List<String> hosts = List.of("h0", "h1", "h2", "h3", "h4");

    ClusterConfig config = writeHostConfig(hosts, Map.of(NodeRole.SINK, List.of("k0", "k1")));

    assertThat(HostPlacement.findRisks(config)).singleElement().asString().contains("no zones");
    assertThat(config.getNodes(NodeRole.SINK))
        .extracting(NodeConfig::address)
        .containsExactly("k0:9000", "k1:9000");
    assertThat(config.getNodes(NodeRole.PROCESSOR).subList(10, 20))
        .allMatch(node -> Integer.valueOf(1).equals(node.group()))
        .extracting(NodeConfig::getHost)
        .containsAll(hosts);
    assertThat(config.getNode("sink-0").dataDirectory()).isEqualTo(Path.of("/srv/data/sink-0"));
  }

  @Test
  void reportsHostsWhoseLossExceedsTheRedundancy() throws IOException {
    ClusterConfig config = writeHostConfig(List.of("h0", "h1"), Map.of());

    assertThat(HostPlacement.findRisks(config))
        .satisfiesExactly(
            risk -> assertThat(risk).contains("h0 has 2 controllers"),
            risk -> assertThat(risk).contains("more than r=2 processors"),
            risk -> assertThat(risk).contains("no zones", "lose acknowledged events"));
  }

  @Test
  void placesTheSinksOfEachPairOnDifferentHosts() throws IOException {
    ClusterConfig config =
        ConfigGenerator.writeConfig(
            new ClusterDirectory(directory),
            new ClusterSpec(JOB, 1000, CodeParameters.DEFAULT, 16, 8, List.of(), false),
            new HostPlacement(List.of("h0", "h1", "h2", "h3", "h4"), Map.of(), 9000, null),
            Path.of("/srv/data"));

    assertThat(config.getSinkPairs())
        .hasSize(4)
        .allSatisfy(
            pair -> assertThat(pair).extracting(NodeConfig::getHost).doesNotHaveDuplicates());
    assertThat(HostPlacement.findRisks(config)).singleElement().asString().contains("no zones");
  }

  @Test
  void dividesTheMemoryOfOneHostAmongTheLargestCluster() throws IOException {
    ClusterSpec spec = new ClusterSpec(JOB, 1000, CodeParameters.DEFAULT, 16, 8, List.of(), false);
    ClusterConfig config =
        ConfigGenerator.writeConfig(
            new ClusterDirectory(directory),
            spec,
            new HostPlacement(List.of("h0"), Map.of(), 9000, null),
            Path.of("/srv/data"));
    MemoryBudget budget = new MemoryBudget(120 << 10, config.nodes());

    budget.requireFit();
    assertThat(budget.computeHeapMib(NodeRole.SINK)).isBetween(384L, 768L);
    assertThatThrownBy(new MemoryBudget(64 << 10, config.nodes())::requireFit)
        .hasMessageContaining("1027 nodes need at least");
  }

  @Test
  void keepsAnAbsoluteDataRootBelowTheClusterDirectory() throws IOException {
    Path dataRoot = directory.resolve("volume");
    ConfigGenerator.writeConfig(
        new ClusterDirectory(directory),
        SPEC,
        new HostPlacement(List.of("h0", "h1", "h2"), Map.of(), 9000, null),
        dataRoot);

    Path hostFile = Files.createDirectory(directory.resolve("etc")).resolve("cluster.yaml");
    Files.copy(directory.resolve("cluster.yaml"), hostFile);
    assertThat(ClusterConfigFile.read(hostFile).getNode("sink-0").dataDirectory())
        .isEqualTo(dataRoot.resolve("sink-0"));
  }

  @Test
  void refusesAnOddSinkCount() {
    assertThatThrownBy(
            () -> new ClusterSpec(JOB, 10, CodeParameters.DEFAULT, 2, 3, List.of(), false))
        .hasMessageContaining("an even number of at least 2 sinks, found 3");
  }

  private ClusterConfig writeHostConfig(List<String> hosts, Map<NodeRole, List<String>> roleHosts)
      throws IOException {
    ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
    ConfigGenerator.writeConfig(
        clusterDirectory,
        SPEC,
        new HostPlacement(hosts, roleHosts, 9000, null),
        Path.of("/srv/data"));
    return ClusterConfigFile.read(clusterDirectory.getConfigFile());
  }

  private static List<Integer> getPorts(LocalCluster cluster) {
    return cluster.getConfig().nodes().stream()
        .flatMap(node -> node.getAddresses().stream())
        .map(address -> HostPort.parse(address).port())
        .toList();
  }
}
