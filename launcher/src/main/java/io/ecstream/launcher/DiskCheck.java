package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.node.NodeMain;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Ends a wait that is caused by full, failing or unformatted disks, or by lost input. */
final class DiskCheck {
  /** A started cluster can free space by itself, by releasing the records that it has recovered. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(5);

  private static final String INPUT_LOSS_REMEDY = "ecstream cluster skip-lost";

  private final MonitoringClient monitoring;
  private long failureStartNanos = System.nanoTime();

  DiskCheck(ClusterConfig config) {
    monitoring = new MonitoringClient(config);
  }

  /** {@code pendingNodes} are all nodes that are not healthy, and at least one. */
  void checkNodes(List<NodeConfig> pendingNodes) throws IOException {
    // Every other node may be waiting for such a controller.
    List<NodeConfig> controllers =
        pendingNodes.stream()
            .filter(node -> node.role() == NodeRole.CONTROLLER && hasDiskFailure(node))
            .toList();
    Optional<String> refusal =
        findFailure(pendingNodes, NodeRole.CONTROLLER, NodeMain.NO_LOG_REFUSAL);
    Optional<String> loss = findFailure(pendingNodes, NodeRole.SINK, INPUT_LOSS_REMEDY);
    if (!controllers.isEmpty()) {
      throwAfterTimeout(
          "the controllers %s cannot write to %s, because the disks are full or failing; free space, and repeat the command"
              .formatted(
                  controllers.stream().map(NodeConfig::id).toList(),
                  controllers.stream().map(NodeConfig::dataDirectory).toList()));
    } else if (refusal.isPresent()) {
      throw new IOException(
          "the nodes are started, but the controllers are " + refusal.get().strip());
    } else if (loss.isPresent()) {
      throwAfterTimeout("the nodes are started, but " + loss.get().strip());
    } else if (pendingNodes.stream()
        .allMatch(node -> node.role() == NodeRole.SOURCE && hasDiskFailure(node))) {
      throwAfterTimeout(
          "the disks of the sources %s are full or failing; free space or consume the retained results, and repeat the command"
              .formatted(pendingNodes.stream().map(NodeConfig::id).toList()));
    } else {
      failureStartNanos = System.nanoTime();
    }
  }

  /** Returns a {@code /health} response of a node of {@code role} that contains {@code text}. */
  private Optional<String> findFailure(List<NodeConfig> nodes, NodeRole role, String text) {
    return nodes.stream()
        .filter(node -> node.role() == role)
        .map(monitoring::fetchFailure)
        .filter(failure -> failure.contains(text))
        .findFirst();
  }

  private boolean hasDiskFailure(NodeConfig node) {
    return monitoring.fetchFailure(node).contains(NodeMain.DISK_FAILURE);
  }

  private void throwAfterTimeout(String message) throws IOException {
    if (System.nanoTime() - failureStartNanos > FAILURE_TIMEOUT.toNanos()) {
      throw new IOException(message);
    }
  }
}
