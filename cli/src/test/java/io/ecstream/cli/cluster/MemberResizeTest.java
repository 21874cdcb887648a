package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.cli.CommandResult;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the sources and sinks of a real cluster, with TLS, while its clients keep running. */
@Tag("process")
class MemberResizeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @Test
  void replacesEveryMemberThroughFailuresAndInterruptions() throws Exception {
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}, {name: y}]");
    getRunner()
        .runSuccessfully("cluster start cluster --job job.yaml --processors 2 --code 1+1 --tls");
    ClusterConfig firstConfig = openCluster().getConfig();
    ClientConfig clientConfig = ClientConfigs.create(firstConfig);
    try (RunningClients clients = new RunningClients(clientConfig);
        ProducerInspector inspector = new ProducerInspector(clientConfig);
        AdminClient admin = new AdminClient(ClientConfigs.createAdmin(firstConfig))) {
      assertInvalidChangesAreRefused(admin);

      interruptCommand("cluster resize cluster --sources 3", "Adding source-2");
      openCluster().killNodes(List.of("source-2", "source-0"));
      getRunner().runSuccessfully("cluster resize cluster --sources 3");
      waitForCommits("source-2");
      getRunner().runSuccessfully("cluster resize cluster --remove source-0,source-1 --sources 2");
      waitForCommits("source-3");

      admin.createSubscription("absent", true);
      interruptCommand(
          "cluster resize cluster --remove sink-0,sink-1 --sinks 2", "[absent] have not consumed");
      assertThat(readStatus("membership"))
          .containsAllEntriesOf(
              Map.of("sink-0", "leaving", "sink-2", "active", "source-3", "active"));
      admin.deleteSubscription("absent");
      await().atMost(TIMEOUT).until(() -> "removed".equals(readStatus("state").get("sink-1")));

      assertThat(admin.listMembers().getMembersList())
          .extracting(Member::getId)
          .containsExactly("source-2", "source-3", "sink-2", "sink-3");
      clients.verifyResults();
      assertThat(inspector.fetchState("producer-0").committedSequence()).isPositive();
      try (Producer reopened = Producer.open(clientConfig, "producer-0")) {
        assertThat(reopened.getCommittedSequence()).isPositive();
      }
    }

    getRunner().runSuccessfully("cluster stop cluster");
    assertThat(getRunner().runExpectingFailure("cluster resize cluster --sinks 2"))
        .contains("only while the cluster runs");
    addSourceToFile("source-9", firstConfig.getNode("source-0"));
    assertThat(getRunner().runExpectingFailure("cluster start cluster"))
        .contains("[source-9] are in cluster.yaml, but are no members");
    getRunner().runSuccessfully("cluster resize cluster");
    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SINK))
        .containsExactly("sink-2", "sink-3");
    assertThat(readStatus("state").values()).containsOnly("running");
  }

  @Test
  void completesTheInterruptedReplacementOfAPairThatIsDown() throws Exception {
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    getRunner()
        .runSuccessfully(
            "cluster start cluster --job job.yaml --processors 1 --code 1+0 --sinks 4");
    openCluster().killNodes(List.of("sink-2", "sink-3"));

    interruptCommand(
        "cluster resize cluster --remove source-0,sink-2,sink-3 --sources 2 --sinks 4",
        "Adding source-2");
    getRunner().runSuccessfully("cluster resize cluster");

    assertThat(Members.listMembers(openCluster().getConfig()))
        .extracting(Member::getId)
        .containsExactly("source-1", "source-2", "sink-0", "sink-1", "sink-4", "sink-5");
    assertThat(
            CommandResult.runCommand(
                    "node", "--config", openCluster().getConfigFile(), "--id=source-0")
                .exitCode())
        .isEqualTo(3);
  }

  private void assertInvalidChangesAreRefused(AdminClient admin) throws Exception {
    String fileText = Files.readString(openCluster().getConfigFile());
    assertThat(getRunner().runExpectingFailure("cluster resize cluster --sources 3 --sinks 3"))
        .contains("even number");
    assertThat(getRunner().runExpectingFailure("cluster resize cluster --sources 3 --processors 3"))
        .contains("multiple of 2");
    assertThat(getRunner().runExpectingFailure("cluster resize cluster --remove source-0"))
        .contains("at least 2 sources");
    assertThatThrownBy(
            () ->
                admin.changeMembers(
                    ChangeMembersRequest.newBuilder()
                        .addAddedMembers(
                            Member.newBuilder().setId("source-9").setAddress("no port"))
                        .build()))
        .hasMessageContaining("expected host:port");

    assertThat(openCluster().getConfigFile()).hasContent(fileText);
    assertThat(admin.listMembers().getMembersCount()).isEqualTo(4);
  }

  /** Leaves the file as a command does that is killed before its request. */
  private void addSourceToFile(String nodeId, NodeConfig removedSource) {
    ClusterConfig config = openCluster().getConfig();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    nodes.add(
        new NodeConfig(
            nodeId,
            NodeRole.SOURCE,
            removedSource.address(),
            removedSource.apiAddress(),
            removedSource.httpAddress(),
            removedSource.dataDirectory().resolveSibling(nodeId),
            null));
    CertificateGenerator.writeCertificates(config.withNodes(nodes));
    ClusterConfigFile.write(config.withNodes(nodes), openCluster().getConfigFile());
  }

  /** Kills the command once it has printed {@code expectedText}. */
  private void interruptCommand(String commandLine, String expectedText) throws Exception {
    Path errorFile = Files.createTempFile(directory, "resize", ".err");
    Process process =
        getRunner().createProcessBuilder(commandLine).redirectError(errorFile.toFile()).start();
    try {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(errorFile).content().contains(expectedText));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private void waitForCommits(String sourceId) {
    ClusterConfig config = openCluster().getConfig();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode(sourceId))
                        .samples()
                        .getOrDefault("ecstream_source_committed_events_total", 0.0)
                    > 10);
  }

  /** Returns one field of {@code cluster status --json}, by node id. */
  private Map<String, String> readStatus(String field) throws IOException, InterruptedException {
    Map<String, String> values = new TreeMap<>();
    for (JsonNode node :
        new ObjectMapper()
            .readTree(getRunner().runSuccessfully("cluster status cluster --json"))
            .path("nodes")) {
      values.put(node.path("id").asText(), node.path(field).asText());
    }
    return values;
  }

  private CommandRunner getRunner() {
    return new CommandRunner(directory);
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
