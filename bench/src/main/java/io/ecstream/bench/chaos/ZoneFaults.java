package io.ecstream.bench.chaos;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.file.PathUtils;

/** Faults of all nodes of one zone. Output must resume before the zone returns. */
record ZoneFaults(FaultContext context, ProcessFaults processes) {
  void pauseZone() throws IOException, ExecutionException, InterruptedException {
    processes.failTolerably(chooseZoneNodes(), /* isKill= */ false);
  }

  /** The audit retains results, so that the zone has data that is still needed. */
  void destroyZone() throws IOException, ExecutionException, InterruptedException {
    context.audit().retainResults();
    context.sleepRandomly();
    List<String> nodeIds = chooseZoneNodes();
    processes.stopNodes(nodeIds, /* isKill= */ true);
    context.reportAction("empty the disks of", nodeIds);
    for (String nodeId : nodeIds) {
      NodeConfig node = context.getConfig().getNode(nodeId);
      if (node.role() != NodeRole.PROCESSOR) {
        PathUtils.deleteDirectory(node.dataDirectory());
      }
    }
    context.sleepRandomly();
    context.clients().awaitResults();
    processes.restoreNodes(nodeIds);
  }

  private List<String> chooseZoneNodes() {
    List<NodeConfig> nodes = context.getConfig().nodes();
    String zone = context.chooseElement(ZoneRules.listZones(nodes));
    return nodes.stream().filter(node -> zone.equals(node.zone())).map(NodeConfig::id).toList();
  }
}
