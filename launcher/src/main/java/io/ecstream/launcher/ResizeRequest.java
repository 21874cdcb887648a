package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes that a cluster is to have.
 *
 * @param nodeCounts the new number of processors, sources or sinks; another role keeps its nodes
 * @param removedIds the sources and sinks to remove in preference to the last ones
 * @param roleHosts the hosts of the added sources and sinks; empty for a local cluster
 * @param firstPort the first port on a host that has no nodes yet
 * @param addedLocations the zones of the hosts that have no nodes yet
 */
public record ResizeRequest(
    Map<NodeRole, Integer> nodeCounts,
    List<String> removedIds,
    Map<NodeRole, List<String>> roleHosts,
    int firstPort,
    List<Location> addedLocations) {

  public ResizeRequest {
    // A request that 0.4.0 has saved lacks this field.
    addedLocations = Objects.requireNonNullElse(addedLocations, List.of());
  }

  List<String> getHosts(NodeRole role) {
    return roleHosts.getOrDefault(role, List.of());
  }

  /**
   * Returns the rest of a request once the file has its processors and added members. It has no
   * counts, because those would also remove nodes that are added to the file later.
   */
  static ResizeRequest createRemainder(List<String> removedIds) {
    return new ResizeRequest(
        Map.of(), removedIds, Map.of(), HostPlacement.DEFAULT_FIRST_PORT, List.of());
  }

  /** Returns this request with the steps of {@code earlier} for the roles that it does not name. */
  ResizeRequest mergeEarlierRequest(ResizeRequest earlier, ClusterConfig config) {
    Set<NodeRole> namedRoles = new HashSet<>(nodeCounts.keySet());
    removedIds.forEach(id -> namedRoles.addAll(listPossibleRoles(id, config)));
    Map<NodeRole, Integer> counts = new HashMap<>(nodeCounts);
    Map<NodeRole, List<String>> hosts = new HashMap<>(roleHosts);
    earlier.nodeCounts.forEach(
        (role, count) -> {
          if (!namedRoles.contains(role)) {
            counts.put(role, count);
            hosts.put(role, earlier.getHosts(role));
          }
        });
    Stream<String> keptIds =
        earlier.removedIds.stream()
            .filter(id -> Collections.disjoint(namedRoles, listPossibleRoles(id, config)));
    return new ResizeRequest(
        counts,
        Stream.concat(removedIds.stream(), keptIds).toList(),
        hosts,
        firstPort,
        Stream.concat(
                earlier.addedLocations.stream()
                    .filter(
                        location ->
                            addedLocations.stream()
                                .map(Location::host)
                                .noneMatch(location.host()::equals)),
                addedLocations.stream())
            .toList());
  }

  ResizeRequest omitProcessorCount() {
    Map<NodeRole, Integer> counts = new HashMap<>(nodeCounts);
    counts.remove(NodeRole.PROCESSOR);
    return new ResizeRequest(counts, removedIds, roleHosts, firstPort, addedLocations);
  }

  /** Only the log has the role of a member that {@code config} lacks. */
  private static List<NodeRole> listPossibleRoles(String nodeId, ClusterConfig config) {
    return config.nodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .map(node -> List.of(node.role()))
        .findFirst()
        .orElse(List.of(NodeRole.SOURCE, NodeRole.SINK));
  }

  boolean hasOptions() {
    return !nodeCounts.isEmpty() || !removedIds.isEmpty();
  }
}
