package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
  @TempDir Path directory;

  @Test
  void reportsAFatalErrorWithoutTheOutputBeforeIt() throws IOException {
    assertThat(createFailure("--- started at 1\nWARN slow\n\tat A.b\necstream: disk is full\n"))
        .hasMessageEndingWith(".log:\necstream: disk is full");
  }

  @Test
  void omitsTheFatalErrorOfAnEarlierStart() throws IOException {
    assertThat(createFailure("--- started at 1\necstream: old\n--- started at 2\nWARN slow\n"))
        .hasMessageEndingWith(".log:\nWARN slow");
  }

  private IOException createFailure(String log) throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    LocalCluster cluster =
        LocalCluster.create(directory, new ClusterSpec(job, 1, new CodeParameters(1, 0)));
    Path logFile = cluster.getLogFile("sink-0");
    Files.createDirectories(logFile.getParent());
    Files.writeString(logFile, log);
    ClusterConfig config = cluster.getConfig();
    return new LocalNode(
            new ClusterDirectory(directory), config.getNode("sink-0"), new MonitoringClient(config))
        .createFailure("exited");
  }
}
