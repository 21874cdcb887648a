package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.HostPort;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopbackPlacementTest {
  @Test
  void avoidsTheEphemeralRangeOfTheHost() {
    assertThat(LoopbackPlacement.listBlocks("32768\t60999"))
        .startsWith(16_384)
        .noneMatch(port -> port >= 32_768 && port <= 60_999);
    assertThat(LoopbackPlacement.listBlocks("16384\t32767")).startsWith(32_768);
  }

  @Test
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(LoopbackPlacement.listBlocks("1024\t65535")).startsWith(16_384);
  }

  @Test
  void addsProcessorsOnOtherPortsAfterTheClaimsHaveEnded(@TempDir Path directory) throws Exception {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    LocalCluster.create(
        directory.resolve("first"), new ClusterSpec(job, 1, new CodeParameters(1, 0)));
    Path renamed = Files.move(directory.resolve("first"), directory.resolve("renamed"));
    List<Integer> ownPorts =
        LocalCluster.open(renamed).getConfig().nodes().stream()
            .map(node -> HostPort.parse(node.address()).port())
            .toList();

    try (LoopbackPlacement placement = new LoopbackPlacement(renamed.resolve("cluster.yaml"))) {
      assertThat(Stream.generate(() -> placement.allocatePort(LoopbackPlacement.HOST)).limit(256))
          .doesNotContainAnyElementsOf(ownPorts);
    }
  }
}
