package io.ecstream.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.SmallCluster;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("process")
class MetricHelpTest {
  @RegisterExtension private static final SmallCluster CLUSTER = new SmallCluster();

  @Test
  void everyMetricOfEveryNodeHasHelpText() throws IOException {
    ClusterConfig config = CLUSTER.getCluster().getConfig();
    MonitoringClient client = new MonitoringClient(config);
    for (NodeConfig node : config.nodes()) {
      try (InputStream body = client.openConnection(node, "/metrics").getInputStream()) {
        String page = new String(body.readAllBytes(), UTF_8);

        assertThat(listNames(page, "# HELP \\S+ +\\S.*"))
            .isNotEmpty()
            .containsExactlyElementsOf(listNames(page, "# TYPE .*"));
      }
    }
  }

  private static List<String> listNames(String page, String lineRegex) {
    return page.lines()
        .filter(line -> line.matches(lineRegex))
        .map(line -> line.split(" ", -1)[2])
        .toList();
  }
}
