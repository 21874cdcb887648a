package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterResizer;
import io.ecstream.launcher.HostPlacement;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.ResizeRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster resize} without options takes from earlier requests. */
@Tag("process")
class PendingResizeTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @Test
  void doesNotApplyARefusedRequest() throws Exception {
    CommandRunner runner = startCluster("--tls --sources 3");
    String configText = Files.readString(openCluster().getConfigFile());
    Path keyFile = directory.resolve("cluster/tls/ca.key");
    for (String options :
        List.of("--remove source-0 --sources 3", "--processors 2", "--sources 2 --processors 2")) {
      Path offlineKeyFile = Files.move(keyFile, directory.resolve("ca.key"));
      assertThat(runner.runExpectingFailure("cluster resize cluster " + options))
          .contains("ca.key");
      Files.move(offlineKeyFile, keyFile);

      runner.runSuccessfully("cluster resize cluster");

      assertThat(openCluster().getConfigFile()).hasContent(configText);
    }
  }

  @Test
  void completesARequestAfterTheRestoreOfABackup() throws Exception {
    CommandRunner runner = startCluster("");
    interruptResize(Map.of(NodeRole.SOURCE, 2), List.of("source-0"), "Adding source-2.");
    openCluster().stop();
    for (String excludedName : List.of("run", "logs")) {
      Files.move(directory.resolve("cluster", excludedName), directory.resolve(excludedName));
    }
    runner.runSuccessfully("cluster start cluster");

    runner.runSuccessfully("cluster resize cluster");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE))
        .containsExactly("source-1", "source-2");
  }

  @Test
  void keepsAPendingRemovalThroughRequestsForOtherRoles() throws Exception {
    CommandRunner runner = startCluster("");
    interruptResize(Map.of(NodeRole.SOURCE, 2), List.of("source-0"), "Adding source-2.");

    runner.runSuccessfully("cluster resize cluster --processors 2");
    runner.runSuccessfully("cluster resize cluster --sinks 2");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE))
        .containsExactly("source-1", "source-2");
    assertThat(openCluster().getConfig().getNodeIds(NodeRole.PROCESSOR)).hasSize(2);
  }

  @Test
  void cancelsAPendingRemovalAtARequestForTheSameRole() throws Exception {
    CommandRunner runner = startCluster("");
    interruptResize(Map.of(NodeRole.SOURCE, 2), List.of("source-0"), "Adding source-2.");

    runner.runSuccessfully("cluster resize cluster --remove source-2");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE))
        .containsExactly("source-0", "source-1");
  }

  @Test
  void keepsANodeThatIsAddedToTheFileAfterAnInterruption() throws Exception {
    CommandRunner runner = startCluster("--sources 3");
    interruptResize(Map.of(NodeRole.SOURCE, 2), "Removing source-2.");
    // source-7 reuses the ports of source-2.
    openCluster().killNodes(List.of("source-2"));
    Path configFile = openCluster().getConfigFile();
    Files.writeString(configFile, Files.readString(configFile).replace("source-2", "source-7"));

    runner.runSuccessfully("cluster resize cluster");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE))
        .containsExactly("source-0", "source-1", "source-7");
  }

  @Test
  void keepsAProcessorThatIsAddedToTheFileAfterAnInterruption() throws Exception {
    CommandRunner runner = startCluster("--sources 3");
    runner.runSuccessfully("cluster resize cluster --processors 2");
    ClusterConfig config = openCluster().getConfig();
    interruptResize(Map.of(NodeRole.SOURCE, 2, NodeRole.PROCESSOR, 1), "Removing source-2.");
    ClusterConfigFile.write(config, openCluster().getConfigFile());

    runner.runSuccessfully("cluster resize cluster");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE)).hasSize(2);
    assertThat(openCluster().getConfig().getNodeIds(NodeRole.PROCESSOR)).hasSize(2);
  }

  @Test
  void addsAProcessorWithTheIdOfARemovedOneThatStillRuns() throws Exception {
    CommandRunner runner = startCluster("");
    startUnlistedProcessor(runner);

    runner.runSuccessfully("cluster resize cluster --processors 2");

    runner.runSuccessfully("cluster status cluster --wait");
  }

  @Test
  void refusesToCompleteAnAdditionInAStoppedCluster() throws Exception {
    CommandRunner runner = startCluster("");
    interruptResize(Map.of(NodeRole.SOURCE, 3), "Adding source-2.");
    openCluster().stop();

    assertThat(runner.runExpectingFailure("cluster resize cluster"))
        .contains("only while the cluster runs");
  }

  @Test
  void stopsARemovedProcessorWithTheCluster() throws Exception {
    CommandRunner runner = startCluster("");
    LocalCluster earlierCluster = startUnlistedProcessor(runner);

    runner.runSuccessfully("cluster stop cluster");

    assertThat(earlierCluster.stop()).isZero();
  }

  /** Creates the state after an interrupted {@code --processors 1}; returns the earlier cluster. */
  private LocalCluster startUnlistedProcessor(CommandRunner runner) throws Exception {
    runner.runSuccessfully("cluster resize cluster --processors 2");
    LocalCluster cluster = openCluster();
    ClusterConfig config = cluster.getConfig();
    ClusterConfigFile.write(
        config.withProcessors(List.of(config.getNode("processor-0"))), cluster.getConfigFile());
    return cluster;
  }

  private void interruptResize(Map<NodeRole, Integer> nodeCounts, String expectedLine) {
    interruptResize(nodeCounts, List.of(), expectedLine);
  }

  /** Ends the resize at its first status line, which must be {@code expectedLine}. */
  private void interruptResize(
      Map<NodeRole, Integer> nodeCounts, List<String> removedIds, String expectedLine) {
    ResizeRequest request =
        new ResizeRequest(
            nodeCounts, removedIds, Map.of(), HostPlacement.DEFAULT_FIRST_PORT, List.of());
    ClusterResizer resizer = new ClusterResizer(directory.resolve("cluster"));
    assertThatThrownBy(
            () ->
                resizer.resizeCluster(
                    request,
                    line -> {
                      throw new CancellationException(line);
                    }))
        .hasMessage(expectedLine);
  }

  private CommandRunner startCluster(String options) throws Exception {
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    CommandRunner runner = new CommandRunner(directory);
    runner.runSuccessfully(
        "cluster start cluster --job job.yaml --processors 1 --code 1+0 " + options);
    return runner;
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
