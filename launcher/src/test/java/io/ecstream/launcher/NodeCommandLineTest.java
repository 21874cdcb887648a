package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandLineTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final String JAVA = Installation.getJavaExecutable().toString();

  @TempDir Path directory;

  @Test
  void lowersOnlyThePriorityOfProcessorsThatShareCores() throws IOException {
    LocalCluster cluster = createCluster(CORE_COUNT + 1);

    assertThat(createCommand(cluster, "processor-0")).startsWith("nice", "-n", "5", JAVA);
    assertThat(createCommand(cluster, "source-0")).startsWith(JAVA);
  }

  @Test
  void keepsThePriorityOfProcessorsWithACoreEach() throws IOException {
    assertThat(createCommand(createCluster(CORE_COUNT), "processor-0")).startsWith(JAVA);
  }

  private LocalCluster createCluster(int processorCount) throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    return LocalCluster.create(
        directory, new ClusterSpec(job, processorCount, CodeParameters.parse("1+0")));
  }

  private static List<String> createCommand(LocalCluster cluster, String nodeId) {
    return NodeCommandLine.create(cluster.getConfigFile(), cluster.getConfig(), nodeId);
  }
}
