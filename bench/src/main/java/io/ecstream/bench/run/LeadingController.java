package io.ecstream.bench.run;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the controller that a fault names as the leader. */
final class LeadingController {
  static final String OPTION_NAME = "leading-controller";

  private static final String GAUGE_NAME = "ecstream_controller_leader";

  private static final int MAX_QUERY_COUNT = 100;
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

  private LeadingController() {}

  /** Waits until exactly one controller reports that it leads. All must be running. */
  static String queryNodeId(ClusterConfig config) throws IOException, InterruptedException {
    MonitoringClient client = new MonitoringClient(config);
    for (int queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
      List<String> nodeIds = new ArrayList<>();
      for (NodeConfig node : config.getNodes(NodeRole.CONTROLLER)) {
        if (MetricsSnapshot.scrapeNode(client, node).samples().getOrDefault(GAUGE_NAME, 0.0) > 0) {
          nodeIds.add(node.id());
        }
      }
      if (nodeIds.size() == 1) {
        return nodeIds.getFirst();
      }
      Thread.sleep(QUERY_INTERVAL);
    }
    throw new IOException(
        "the cluster has no single " + OPTION_NAME + "; check 'ecstream cluster status'");
  }
}
