package io.ecstream.launcher;

import io.ecstream.config.NodeRole;
import java.util.List;
import java.util.Map;

/**
 * The nodes that a cluster is to have.
 *
 * @param nodeCounts the new number of processors, sources or sinks; another role keeps its nodes
 * @param removedIds the sources and sinks to remove in preference to the last ones
 * @param roleHosts the hosts of the added sources and sinks; empty for a local cluster
 * @param firstPort the first port on a host that has no nodes yet
 */
public record ResizeRequest(
    Map<NodeRole, Integer> nodeCounts,
    List<String> removedIds,
    Map<NodeRole, List<String>> roleHosts,
    int firstPort) {
  List<String> getHosts(NodeRole role) {
    return roleHosts.getOrDefault(role, List.of());
  }

  /**
   * Returns the rest of a request once the file has its processors and added members. It has no
   * counts, because those would also remove nodes that are added to the file later.
   */
  static ResizeRequest createRemainder(List<String> removedIds) {
    return new ResizeRequest(Map.of(), removedIds, Map.of(), HostPlacement.DEFAULT_FIRST_PORT);
  }

  boolean hasOptions() {
    return !nodeCounts.isEmpty() || !removedIds.isEmpty();
  }
}
