package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.node.NodeMain;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Ends a wait that only the full or failing disks of sources prolong. */
final class SourceDiskCheck {
  /** A started cluster can free space by itself, by releasing the records that it has recovered. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConfig config;
  private final MonitoringClient monitoring;
  private long failureStartNanos = System.nanoTime();

  SourceDiskCheck(ClusterConfig config) {
    this.config = config;
    monitoring = new MonitoringClient(config);
  }

  /** {@code pendingIds} are all nodes that are not healthy, and at least one. */
  void checkNodes(List<String> pendingIds) throws IOException {
    if (!config.getNodeIds(NodeRole.SOURCE).containsAll(pendingIds)
        || !listFailedIds().containsAll(pendingIds)) {
      failureStartNanos = System.nanoTime();
    } else if (System.nanoTime() - failureStartNanos > FAILURE_TIMEOUT.toNanos()) {
      throw new IOException(
          "the disks of the sources %s are full or failing; free space or consume the retained results, and repeat the command"
              .formatted(pendingIds));
    }
  }

  private List<String> listFailedIds() {
    return config.getNodes(NodeRole.SINK).stream()
        .flatMap(sink -> monitoring.fetchStatus(sink).path("sources").valueStream())
        .filter(source -> source.path("failure").asText().equals(NodeMain.SOURCE_DISK_FAILURE))
        .map(source -> source.path("id").asText())
        .toList();
  }
}
