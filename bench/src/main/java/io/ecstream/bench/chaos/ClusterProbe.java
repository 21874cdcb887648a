package io.ecstream.bench.chaos;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.NodeState;
import io.ecstream.verify.check.Invariant;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Observes nodes as an operator does, through their health endpoints and metrics. */
final class ClusterProbe {
  private final LocalCluster cluster;
  private final MonitoringClient client;

  ClusterProbe(LocalCluster cluster) {
    this.cluster = cluster;
    client = new MonitoringClient(cluster.getConfig());
  }

  String findLeader() throws ExecutionException, InterruptedException {
    List<String> leaderIds = new ArrayList<>();
    Liveness.waitUntil(
        Invariant.NODES_RECOVER,
        () -> "no controller reports that it leads",
        () ->
            leaderIds.addAll(
                cluster.getConfig().getNodes(NodeRole.CONTROLLER).stream()
                    .filter(node -> readGauge(node, "ecstream_controller_leader") == 1)
                    .map(NodeConfig::id)
                    .toList()));
    return leaderIds.getFirst();
  }

  /** Returns the highest backlog that a source reports; 0 if none answers. */
  long readBacklogBytes() {
    return (long)
        cluster.getConfig().getNodes(NodeRole.SOURCE).stream()
            .mapToDouble(node -> readGauge(node, "ecstream_backlog_bytes"))
            .filter(Double::isFinite)
            .max()
            .orElse(0);
  }

  /** Waits until every node is healthy and holds all the data that it should. */
  void awaitRecovery() throws IOException, ExecutionException, InterruptedException {
    cluster.waitUntilServing(Liveness.TIMEOUT, _ -> {});
    for (NodeConfig node : cluster.getConfig().nodes()) {
      awaitCopies(node);
    }
  }

  /** Like {@link #awaitRecovery()}, for one node. */
  void awaitRecovery(String nodeId) throws ExecutionException, InterruptedException {
    Liveness.waitUntil(
        Invariant.NODES_RECOVER,
        () -> nodeId + " is not healthy",
        () ->
            cluster.getStatus().stream()
                .anyMatch(
                    status ->
                        status.node().id().equals(nodeId) && status.state() == NodeState.RUNNING));
    awaitCopies(cluster.getConfig().getNode(nodeId));
  }

  private void awaitCopies(NodeConfig node) throws ExecutionException, InterruptedException {
    List<String> gauges =
        switch (node.role()) {
          case SOURCE -> List.of("ecstream_holder_missing_records");
          case SINK -> List.of("ecstream_holder_missing_records", "ecstream_sink_missing_results");
          case CONTROLLER, PROCESSOR -> List.of();
        };
    for (String gauge : gauges) {
      Liveness.waitUntil(
          Invariant.COPIES_ARE_REGAINED,
          () -> node.id() + " reports " + gauge + " " + readGauge(node, gauge),
          () -> readGauge(node, gauge) == 0);
    }
  }

  /** Returns NaN if the node does not answer or lacks the gauge. */
  private double readGauge(NodeConfig node, String name) {
    try {
      return MetricsSnapshot.scrapeNode(client, node).samples().getOrDefault(name, Double.NaN);
    } catch (IOException unreachable) {
      return Double.NaN;
    }
  }
}
