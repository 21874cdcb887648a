package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster resize} without options takes from earlier requests. */
class PendingResizeTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @Test
  void doesNotApplyARefusedRequest() throws Exception {
    CommandRunner runner = startCluster("--tls");
    String configText = Files.readString(openCluster().getConfigFile());
    Path keyFile = directory.resolve("cluster/tls/ca.key");
    for (String options : List.of("--remove source-0 --sources 2", "--processors 2")) {
      Path offlineKeyFile = Files.move(keyFile, directory.resolve("ca.key"));
      assertThat(runner.runExpectingFailure("cluster resize cluster " + options))
          .contains("ca.key");
      Files.move(offlineKeyFile, keyFile);

      runner.runSuccessfully("cluster resize cluster");

      assertThat(openCluster().getConfigFile()).hasContent(configText);
    }
  }

  @Test
  void keepsANodeThatIsAddedToTheFileAfterAnInterruption() throws Exception {
    CommandRunner runner = startCluster("--sources 3");
    ResizeRequest request =
        new ResizeRequest(
            Map.of(NodeRole.SOURCE, 2), List.of(), Map.of(), HostPlacement.DEFAULT_FIRST_PORT);
    ClusterResizer resizer = new ClusterResizer(directory.resolve("cluster"));
    assertThatThrownBy(
            () ->
                resizer.resizeCluster(
                    request,
                    line -> {
                      throw new CancellationException(line);
                    }))
        .hasMessage("Removing source-2.");
    // source-7 reuses the ports of source-2.
    openCluster().killNodes(List.of("source-2"));
    Path configFile = openCluster().getConfigFile();
    Files.writeString(configFile, Files.readString(configFile).replace("source-2", "source-7"));

    runner.runSuccessfully("cluster resize cluster");

    assertThat(openCluster().getConfig().getNodeIds(NodeRole.SOURCE))
        .containsExactly("source-0", "source-1", "source-7");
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
