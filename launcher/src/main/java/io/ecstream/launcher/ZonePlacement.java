package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places each node where the earlier ones have left the fewest of its role, so that the layout
 * meets the {@link ZoneRules} if the hosts allow it. Another placement supplies the ports.
 */
public final class ZonePlacement implements NodePlacement {
  private record PlacedNode(NodeRole role, @Nullable Integer group, Location location) {}

  private final NodePlacement portPlacement;
  private final List<Location> locations;
  private final Map<NodeRole, List<String>> roleHosts;
  private final boolean keepsGroupsInOneZone;
  private final List<PlacedNode> placedNodes = new ArrayList<>();

  /**
   * Creates a placement for one configuration.
   *
   * @param locations every host with its zone; their order breaks ties
   * @param roleHosts restricts the roles that have a nonempty entry to those hosts
   * @param processorCount the number of processors that the cluster will have
   */
  public ZonePlacement(
      NodePlacement portPlacement,
      List<Location> locations,
      Map<NodeRole, List<String>> roleHosts,
      CodeParameters code,
      int processorCount) {
    this.portPlacement = portPlacement;
    this.locations = locations;
    this.roleHosts = roleHosts;
    roleHosts.values().stream().flatMap(List::stream).forEach(this::requireZone);
    keepsGroupsInOneZone = processorCount > code.getGroupSize() && !spreadingProtectsHosts(code);
  }

  /** Returns the zones {@code zone-0}, {@code zone-1} and so on of a local cluster. */
  static List<Location> listLoopbackLocations(int zoneCount) {
    return IntStream.range(0, zoneCount)
        .mapToObj(index -> new Location(LoopbackPlacement.HOST, "zone-" + index))
        .toList();
  }

  /**
   * Returns a placement for further nodes of {@code config}, which is {@code portPlacement} if that
   * has no zones. The nodes that {@code request} removes do not count.
   */
  static NodePlacement extendCluster(
      NodePlacement portPlacement,
      ClusterConfig config,
      ResizeRequest request,
      List<String> removedIds) {
    if (!ZoneRules.declaresZones(config.nodes())) {
      if (!request.addedLocations().isEmpty()) {
        throw new ConfigException(
            "--zone is given, but this cluster has no zones; first label its nodes as docs/reference/zones.md describes");
      }
      return portPlacement;
    }
    List<Location> locations = new ArrayList<>();
    config.nodes().forEach(node -> locations.add(new Location(node.getHost(), node.zone())));
    for (Location added : request.addedLocations()) {
      if (!locations.contains(added)
          && locations.stream().anyMatch(known -> known.host().equals(added.host()))) {
        throw new ConfigException(
            "--zone puts host %s in zone %s, but cluster.yaml has it in another zone"
                .formatted(added.host(), added.zone()));
      }
      locations.add(added);
    }
    ZonePlacement placement =
        new ZonePlacement(
            portPlacement,
            locations.stream().distinct().toList(),
            request.roleHosts(),
            new CodeParameters(config.dataPieceCount(), config.parityPieceCount()),
            request
                .nodeCounts()
                .getOrDefault(NodeRole.PROCESSOR, config.getNodes(NodeRole.PROCESSOR).size()));
    for (NodeConfig node : config.nodes()) {
      if (!removedIds.contains(node.id())) {
        placement.placedNodes.add(
            new PlacedNode(node.role(), node.group(), new Location(node.getHost(), node.zone())));
      }
    }
    return placement;
  }

  @Override
  public Location assignLocation(NodeRole role, int index, @Nullable Integer group) {
    Comparator<Location> order = group == null ? orderForRole(role) : orderForGroup(group);
    Location location =
        Collections.min(listLocations(role), order.thenComparing(countByHost(_ -> true)));
    placedNodes.add(new PlacedNode(role, group, location));
    return location;
  }

  @Override
  public int allocatePort(String host) {
    return portPlacement.allocatePort(host);
  }

  @Override
  public @Nullable String getListenHost() {
    return portPlacement.getListenHost();
  }

  /** The sinks start in the last zone, so the first two sources and sinks cover three zones. */
  private Comparator<Location> orderForRole(NodeRole role) {
    List<PlacedNode> peers = placedNodes.stream().filter(node -> node.role() == role).toList();
    boolean completesPair =
        role == NodeRole.SINK && peers.size() % ClusterConfigValidator.SINK_PAIR_SIZE != 0;
    Comparator<Location> zoneOrder = orderByZone();
    return Comparator.comparing(
            (Location location) -> completesPair && location.isInZoneOf(peers.getLast().location()))
        .thenComparing(
            countByZone(node -> role == NodeRole.CONTROLLER && node.role() == NodeRole.CONTROLLER))
        .thenComparing(countByHost(node -> node.role() == role))
        .thenComparing(countByZone(node -> node.role() == role))
        .thenComparing(countByZone(node -> Members.isMemberRole(node.role())))
        .thenComparing(role == NodeRole.SINK ? zoneOrder.reversed() : zoneOrder);
  }

  private Comparator<Location> orderForGroup(Integer group) {
    Predicate<PlacedNode> isInGroup = node -> group.equals(node.group());
    Predicate<PlacedNode> isProcessor = node -> node.role() == NodeRole.PROCESSOR;
    Comparator<Location> groupOrder = Comparator.comparing(countByZone(isInGroup));
    return (keepsGroupsInOneZone ? groupOrder.reversed() : groupOrder)
        .thenComparing(countByZone(isProcessor))
        .thenComparing(orderByZone())
        .thenComparing(countByHost(isInGroup))
        .thenComparing(countByHost(isProcessor));
  }

  private Comparator<Location> orderByZone() {
    List<@Nullable String> zones = locations.stream().map(Location::zone).distinct().toList();
    return Comparator.comparingInt(location -> zones.indexOf(location.zone()));
  }

  private Function<Location, Long> countByZone(Predicate<PlacedNode> isCounted) {
    return location -> countNodes(isCounted.and(node -> node.location().isInZoneOf(location)));
  }

  private Function<Location, Long> countByHost(Predicate<PlacedNode> isCounted) {
    return location -> countNodes(isCounted.and(node -> node.location().equals(location)));
  }

  private long countNodes(Predicate<PlacedNode> isCounted) {
    return placedNodes.stream().filter(isCounted).count();
  }

  /**
   * Returns whether a group can have at most r members on each host only if it spans the zones. The
   * loss of a host then pauses no output, which takes priority over fewer bytes between zones.
   */
  private boolean spreadingProtectsHosts(CodeParameters code) {
    List<Location> candidates = listLocations(NodeRole.PROCESSOR);
    long minZoneHostCount =
        Collections.min(
            candidates.stream()
                .collect(
                    Collectors.groupingBy(
                        location -> Objects.requireNonNull(location.zone()), Collectors.counting()))
                .values());
    long hostCount = candidates.stream().map(Location::host).distinct().count();
    return minZoneHostCount * code.parityPieceCount() < code.getGroupSize()
        && hostCount * code.parityPieceCount() >= code.getGroupSize();
  }

  private List<Location> listLocations(NodeRole role) {
    List<String> hosts =
        roleHosts.getOrDefault(role, List.of()).stream().map(HostPort::stripBrackets).toList();
    return locations.stream()
        .filter(location -> hosts.isEmpty() || hosts.contains(location.host()))
        .toList();
  }

  private void requireZone(String host) {
    if (locations.stream().map(Location::host).noneMatch(HostPort.stripBrackets(host)::equals)) {
      throw new ConfigException("host %s is in no zone; pass --zone NAME=%s".formatted(host, host));
    }
  }
}
