package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.Signal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class LocalClusterTest {
  private static final String NODE_ID = "processor-0";

  @TempDir Path path;
  private LocalCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    NodeConfig node =
        LocalCluster.create(path, new ClusterSpec(job, 1, new CodeParameters(1, 0)))
            .getConfig()
            .getNode(NODE_ID);
    ClusterDirectory directory = new ClusterDirectory(path);
    // A host name of its own selects the processor alone.
    String address = "localhost:" + HostPort.parse(node.address()).port();
    Files.writeString(
        directory.getConfigFile(),
        Files.readString(directory.getConfigFile()).replace(node.address(), address));
    cluster = LocalCluster.open(path).selectHost("localhost");
  }

  @AfterEach
  void stopCluster() throws IOException, InterruptedException {
    cluster.stop();
  }

  @Test
  void restartsANodeWhoseProcessIsStillExiting() throws IOException, InterruptedException {
    DetachedProcess exitingProcess = startSleepingProcess("1");

    cluster.startStoppedNodes(_ -> {});

    assertThat(cluster.getStatus().getFirst().pid()).isNotNull().isNotEqualTo(exitingProcess.pid());
  }

  @Test
  void reportsTheNodeThatItWaitsFor() throws IOException {
    startSleepingProcess("600");
    cluster.pauseNodes(List.of(NODE_ID));

    assertThatThrownBy(
            () ->
                cluster.waitUntilServing(
                    LocalCluster.SERVING_TIMEOUT,
                    line -> {
                      throw new CancellationException(line);
                    }))
        .hasMessage("waiting for processor-0 (paused)");
  }

  @Test
  void aProcessorExitsWhenItsClusterDirectoryIsReplaced(@TempDir Path otherPath)
      throws IOException, InterruptedException {
    cluster.startStoppedNodes(_ -> {});
    DetachedProcess process =
        DetachedProcess.find(new ClusterDirectory(path).getPidFile(NODE_ID)).orElseThrow();
    try {
      Files.move(path, otherPath.resolve("moved"));
      Files.createDirectory(path);

      await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
    } finally {
      process.sendSignal(Signal.KILL);
    }
  }

  private DetachedProcess startSleepingProcess(String seconds) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    return DetachedProcess.start(
        List.of("sleep", seconds), directory.getLogFile(NODE_ID), directory.getPidFile(NODE_ID));
  }
}
