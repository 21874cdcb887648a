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
import java.util.Optional;
import java.util.stream.Stream;

/** A node that a fault names by its current duty. */
enum ElectedNode {
  DRIVING_SINK("driving-sink", NodeRole.SINK, "ecstream_sink_driving"),
  LEADING_CONTROLLER("leading-controller", NodeRole.CONTROLLER, "ecstream_controller_leader");

  private static final int MAX_QUERY_COUNT = 100;
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

  private final String optionName;
  private final NodeRole role;
  private final String gaugeName;

  ElectedNode(String optionName, NodeRole role, String gaugeName) {
    this.optionName = optionName;
    this.role = role;
    this.gaugeName = gaugeName;
  }

  static Optional<ElectedNode> findByName(String name) {
    return Stream.of(values()).filter(node -> node.optionName.equals(name)).findFirst();
  }

  /** Waits until exactly one node reports the duty. Every node of the role must be running. */
  String queryNodeId(ClusterConfig config) throws IOException, InterruptedException {
    MonitoringClient client = new MonitoringClient(config);
    for (int queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
      List<String> nodeIds = new ArrayList<>();
      for (NodeConfig node : config.getNodes(role)) {
        if (MetricsSnapshot.scrapeNode(client, node).samples().getOrDefault(gaugeName, 0.0) > 0) {
          nodeIds.add(node.id());
        }
      }
      if (nodeIds.size() == 1) {
        return nodeIds.getFirst();
      }
      Thread.sleep(QUERY_INTERVAL);
    }
    throw new IOException(
        "the cluster has no single " + optionName + "; check 'ecstream cluster status'");
  }
}
