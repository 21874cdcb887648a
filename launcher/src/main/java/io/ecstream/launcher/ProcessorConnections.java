package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Waits for the sinks to reach the processors, whose {@code /health} needs no connection. */
final class ProcessorConnections {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterConfig config;
  private final MonitoringClient monitoring;
  private final StartProgress progress;

  ProcessorConnections(ClusterConfig config, Consumer<String> progress) {
    this.config = config;
    this.monitoring = new MonitoringClient(config);
    this.progress = new StartProgress(progress);
  }

  /** Waits for the processors among {@code nodes}. Skips a sink that does not answer. */
  void waitUntilConnected(List<NodeConfig> nodes, long deadlineNanos)
      throws IOException, InterruptedException {
    List<String> processorIds =
        nodes.stream()
            .filter(node -> node.role() == NodeRole.PROCESSOR)
            .map(NodeConfig::id)
            .toList();
    for (NodeConfig sink : config.getNodes(NodeRole.SINK)) {
      List<String> pendingIds = new ArrayList<>(processorIds);
      while (!pendingIds.isEmpty()) {
        pendingIds.retainAll(monitoring.listFailedNodeIds(sink));
        if (!pendingIds.isEmpty()) {
          String reason =
              "%s does not reach the running processors %s".formatted(sink.id(), pendingIds);
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                reason + "; read its log, and check the network to their address");
          }
          progress.reportLine("waiting: " + reason);
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }
}
