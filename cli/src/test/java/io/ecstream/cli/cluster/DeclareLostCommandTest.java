package io.ecstream.cli.cluster;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.SmallCluster;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.NodeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every process is killed, and one controller loses its disk and stays down. */
@Timeout(300)
@Tag("process")
class DeclareLostCommandTest {
  private static final String LOST_ID = "controller-1";
  private static final int EVENTS_PER_FILE = 1000;

  @RegisterExtension final SmallCluster small = new SmallCluster();
  @TempDir Path directory;

  @Test
  void twoControllersResumeWithEveryAcknowledgedEvent() throws Exception {
    LocalCluster cluster = small.getCluster();
    Path clusterDirectory = Objects.requireNonNull(cluster.getConfigFile().getParent());
    List<String> nodeIds = cluster.getConfig().nodes().stream().map(NodeConfig::id).toList();
    assertThat(runForFailure("cluster", "declare-lost", clusterDirectory, LOST_ID))
        .contains(LOST_ID + " is running");
    assertThat(runForFailure("cluster", "declare-lost", clusterDirectory, "sink-0"))
        .contains("not a controller");
    produceFile(0);
    cluster.killNodes(nodeIds);
    PathUtils.deleteDirectory(cluster.getConfig().getNode(LOST_ID).dataDirectory());
    cluster.startNodes(nodeIds.stream().filter(id -> !id.equals(LOST_ID)).toList());
    assertThat(cluster.getStatus())
        .filteredOn(status -> cluster.listControllers().contains(status.node()))
        .noneMatch(status -> status.state() == NodeState.RUNNING);

    runSuccessfully("cluster", "declare-lost", clusterDirectory, LOST_ID);

    produceFile(1);
    Path results = directory.resolve("results.csv");
    runSuccessfully("consume", small.getConfigOption(), "--until-end", "--output", results);
    assertThat(Files.readAllLines(results).stream().skip(1))
        .map(line -> line.replaceFirst(".*,event-([0-9]+),.*", "$1"))
        .containsExactlyElementsOf(
            IntStream.range(0, 2 * EVENTS_PER_FILE).mapToObj(Integer::toString).toList());
    assertThat(cluster.getConfig().getNode("controller-0").dataDirectory().resolve("raft"))
        .isDirectoryNotContaining("glob:**/declared-lost.*");
    runSuccessfully("cluster", "start", clusterDirectory);
  }

  private void produceFile(int fileIndex) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("events-" + fileIndex + ".csv"),
            IntStream.range(fileIndex * EVENTS_PER_FILE, (fileIndex + 1) * EVENTS_PER_FILE)
                .mapToObj(
                    index -> "depot,event-%d,%d,%d,1\n".formatted(index, index % 2, index % 7))
                .collect(Collectors.joining("", "stream,event_id,label,x,y\n", "")));
    runSuccessfully("produce", small.getConfigOption(), file);
  }
}
