package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.process.DetachedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void restartsANodeWhoseProcessIsStillExiting(@TempDir Path path)
      throws IOException, InterruptedException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    NodeConfig node =
        LocalCluster.create(path, new ClusterSpec(job, 1, new CodeParameters(1, 0)))
            .getConfig()
            .getNode("processor-0");
    ClusterDirectory directory = new ClusterDirectory(path);
    // A host name of its own selects the processor alone.
    String address = "localhost:" + HostPort.parse(node.address()).port();
    Files.writeString(
        directory.getConfigFile(),
        Files.readString(directory.getConfigFile()).replace(node.address(), address));
    LocalCluster cluster = LocalCluster.open(path).selectHost("localhost");
    DetachedProcess exitingProcess =
        DetachedProcess.start(
            List.of("sleep", "1"),
            directory.getLogFile(node.id()),
            directory.getPidFile(node.id()));
    try {
      cluster.startStoppedNodes(_ -> {});

      assertThat(cluster.getStatus().getFirst().pid())
          .isNotNull()
          .isNotEqualTo(exitingProcess.pid());
    } finally {
      cluster.stop();
    }
  }
}
