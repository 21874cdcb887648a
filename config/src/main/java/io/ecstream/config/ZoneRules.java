package io.ecstream.config;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * The layouts that survive the loss of any one zone. The rules apply only if a node declares a
 * zone. Each method returns the first violated rule, with its remedy.
 */
public final class ZoneRules {
  public static final int MIN_ZONE_COUNT = 3;

  private ZoneRules() {}

  public static boolean declaresZones(Collection<NodeConfig> nodes) {
    return nodes.stream().anyMatch(node -> node.zone() != null);
  }

  /** Returns the distinct values of {@link NodeConfig#getZoneOrHost}, in the order of the nodes. */
  public static List<String> listZones(Collection<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::getZoneOrHost).distinct().toList();
  }

  public static Optional<String> findError(ClusterConfig config) {
    List<NodeConfig> nodes = config.nodes();
    if (!declaresZones(nodes)) {
      return Optional.empty();
    }
    return findMissingZone(nodes)
        .or(() -> findDividedHost(nodes))
        .or(() -> findZoneCountError(nodes))
        .or(() -> findControllerError(config.getNodes(NodeRole.CONTROLLER)))
        .or(
            () ->
                findMemberError(
                    nodes.stream().filter(node -> Members.isMemberRole(node.role())).toList()))
        .or(() -> findProcessorError(config));
  }

  /**
   * Checks the sources and sinks, of which consecutive sinks form a pair. The log applies this rule
   * to changes of the members, so a different rule needs a new cluster version.
   */
  public static Optional<String> findMemberError(List<NodeConfig> members) {
    return findMissingZone(members)
        .or(() -> findPairError(members))
        .or(() -> findSourceError(members))
        .or(() -> findHolderError(members));
  }

  private static Optional<String> findMissingZone(List<NodeConfig> nodes) {
    return nodes.stream()
        .filter(node -> node.zone() == null)
        .findFirst()
        .map(
            node ->
                "node %s has no zone, but other nodes have one; give every node a zone"
                    .formatted(node.id()));
  }

  /** A loopback host may have several zones, so that a local cluster can simulate them. */
  private static Optional<String> findDividedHost(List<NodeConfig> nodes) {
    Map<String, NodeConfig> firstNodesByHost = new HashMap<>();
    for (NodeConfig node : nodes) {
      NodeConfig first = firstNodesByHost.computeIfAbsent(node.getHost(), _ -> node);
      if (!first.getZoneOrHost().equals(node.zone()) && !node.isOnLoopback()) {
        return Optional.of(
            "host %s has %s in zone %s and %s in zone %s; give all nodes of a host the same zone"
                .formatted(node.getHost(), first.id(), first.zone(), node.id(), node.zone()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findZoneCountError(List<NodeConfig> nodes) {
    List<String> zones = listZones(nodes);
    return zones.size() >= MIN_ZONE_COUNT
        ? Optional.empty()
        : Optional.of(
            "the nodes are in the zones %s, but a cluster needs at least %d to survive the loss of one"
                .formatted(zones, MIN_ZONE_COUNT));
  }

  private static Optional<String> findControllerError(List<NodeConfig> controllers) {
    return listZones(controllers).size() == controllers.size()
        ? Optional.empty()
        : Optional.of(
            "the controllers are in the zones %s, so the loss of one would leave no quorum; put each controller in another zone"
                .formatted(listZones(controllers)));
  }

  private static Optional<String> findPairError(List<NodeConfig> members) {
    return filterByRole(members, NodeRole.SINK).stream()
        .gather(Gatherers.windowFixed(ClusterConfigValidator.SINK_PAIR_SIZE))
        .filter(pair -> listZones(pair).size() == 1)
        .findFirst()
        .map(
            pair ->
                "the sinks %s form a pair in zone %s, whose loss would stop the output; put them in two zones"
                    .formatted(pair.stream().map(NodeConfig::id).toList(), pair.getFirst().zone()));
  }

  private static Optional<String> findSourceError(List<NodeConfig> members) {
    List<String> zones = listZones(filterByRole(members, NodeRole.SOURCE));
    return zones.size() != 1
        ? Optional.empty()
        : Optional.of(
            "all sources are in zone %s, whose loss would stop the input; put them in at least two zones"
                .formatted(zones.getFirst()));
  }

  private static Optional<String> findHolderError(List<NodeConfig> members) {
    List<String> zones = listZones(members);
    return zones.size() >= MIN_ZONE_COUNT
        ? Optional.empty()
        : Optional.of(
            "the sources and sinks are only in the zones %s, so after the loss of one no event could be stored in two zones; put a source or a sink in a third zone"
                .formatted(zones));
  }

  private static Optional<String> findProcessorError(ClusterConfig config) {
    List<NodeConfig> processors = config.getNodes(NodeRole.PROCESSOR);
    for (String zone : listZones(processors)) {
      long remainingCount = processors.stream().filter(node -> !zone.equals(node.zone())).count();
      if (remainingCount < config.dataPieceCount()) {
        return Optional.of(
            "the loss of zone %s would leave %d processors, but code %d+%d needs %d; put a group of processors in another zone"
                .formatted(
                    zone,
                    remainingCount,
                    config.dataPieceCount(),
                    config.parityPieceCount(),
                    config.dataPieceCount()));
      }
    }
    return Optional.empty();
  }

  private static List<NodeConfig> filterByRole(List<NodeConfig> nodes, NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }
}
