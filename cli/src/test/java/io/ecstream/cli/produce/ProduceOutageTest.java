package io.ecstream.cli.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.ClientConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("process")
class ProduceOutageTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  @Test
  void exitsZeroIfItsPipeEndsDuringALongOutage(@TempDir Path directory) throws Exception {
    LocalCluster nodes = cluster.getCluster();
    List<String> sourceIds =
        nodes.getConfig().getNodes(NodeRole.SOURCE).stream().map(node -> node.id()).toList();
    Path log = directory.resolve("log");
    try (JavaProcess produce =
        JavaProcess.startCommand(log, "produce", cluster.getConfigOption(), "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.write("label,x,y\n1,1,5\n0,2,6\n");
        input.flush();
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> Files.readString(log).contains("2 events acknowledged"));
        nodes.pauseNodes(sourceIds);
      }
      try {
        Thread.sleep(ClientConfig.DEFAULT_TIMEOUT.plusSeconds(5));
      } finally {
        nodes.resumeNodes(sourceIds);
      }

      assertThat(produce.process().waitFor()).as(Files.readString(log)).isZero();
    }
  }
}
