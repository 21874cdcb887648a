package io.ecstream.cli;

import static org.awaitility.Awaitility.await;

import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** Makes a real cluster lose every copy of some events. */
public final class LostInput {
  private LostInput() {}

  /**
   * Sends {@code events} while the processors are down, empties the directories of all sources and
   * sinks, and leaves those nodes stopped. Every earlier result must have been consumed.
   */
  public static void loseEvents(SmallCluster small, String producerId, List<Event> events)
      throws Exception {
    LocalCluster cluster = small.getCluster();
    ClusterConfig config = cluster.getConfig();
    await().atMost(Duration.ofMinutes(1)).until(() -> small.getBacklogBytes() == 0);
    cluster.killNodes(config.getNodeIds(NodeRole.PROCESSOR));
    try (Producer producer = small.openProducer(producerId)) {
      for (Event event : events) {
        producer.send(event).get();
      }
    }
    for (NodeRole role : List.of(NodeRole.SOURCE, NodeRole.SINK)) {
      cluster.killNodes(config.getNodeIds(role));
      for (NodeConfig node : config.getNodes(role)) {
        PathUtils.deleteDirectory(node.dataDirectory());
      }
    }
  }
}
