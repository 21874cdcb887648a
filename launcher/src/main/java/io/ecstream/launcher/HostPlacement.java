package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.EnumNames;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Places nodes on named hosts in round-robin order, with consecutive ports on each host. A group's
 * members are consecutive, so they get different hosts as far as there are enough.
 */
public final class HostPlacement implements NodePlacement {
  /** Below the ports of local clusters and the ephemeral range. */
  public static final int DEFAULT_FIRST_PORT = 7400;

  private static final List<String> WILDCARD_HOSTS = List.of("0.0.0.0", "::", "[::]");

  private final List<String> sharedHosts;
  private final Map<NodeRole, List<String>> roleHosts;
  private final int firstPort;
  private final @Nullable String listenHost;
  private final Map<String, Integer> lastPorts = new HashMap<>();
  private int sharedNodeCount;

  /**
   * Creates a placement for one configuration.
   *
   * @param sharedHosts the hosts of every role that has no entry in {@code roleHosts}; the rotation
   *     continues from role to role, so sources and sinks get different hosts
   */
  public HostPlacement(
      List<String> sharedHosts,
      Map<NodeRole, List<String>> roleHosts,
      int firstPort,
      @Nullable String listenHost) {
    this.sharedHosts = List.copyOf(sharedHosts);
    this.roleHosts = Map.copyOf(roleHosts);
    this.firstPort = firstPort;
    this.listenHost = listenHost;
  }

  /** Returns a placement for further nodes of {@code config}, after the ports that it uses. */
  static HostPlacement extendCluster(
      ClusterConfig config, Map<NodeRole, List<String>> roleHosts, int firstPort) {
    HostPlacement placement =
        new HostPlacement(
            List.of(),
            roleHosts,
            firstPort,
            findPortableListenHost(config.getNodes(NodeRole.SOURCE).getLast()));
    for (NodeConfig node : config.nodes()) {
      for (String address : node.getAddresses()) {
        HostPort parsed = HostPort.parse(address);
        placement.lastPorts.merge(parsed.host(), parsed.port(), Math::max);
      }
    }
    return placement;
  }

  /** Returns the {@code listen_host} of {@code node} unless it is an address of its machine. */
  static @Nullable String findPortableListenHost(NodeConfig node) {
    return node.listenHost() != null && WILDCARD_HOSTS.contains(node.listenHost())
        ? node.listenHost()
        : null;
  }

  /** Throws if a node on {@code host} would expose a loopback cluster without TLS. */
  static void requireProtectedHost(ClusterConfig config, String host) {
    boolean isLoopbackOnly = config.nodes().stream().allMatch(NodeConfig::isOnLoopback);
    if (isLoopbackOnly && config.tlsDirectory() == null && !new HostPort(host, 1).isLoopback()) {
      throw new ConfigException(
          "host '%s' is not loopback, and the cluster has no TLS; set tls_directory first"
              .formatted(host));
    }
  }

  @Override
  public @Nullable String getListenHost() {
    return listenHost;
  }

  @Override
  public Location assignLocation(NodeRole role, int index, @Nullable Integer group) {
    return new Location(assignHost(role, index), null);
  }

  private String assignHost(NodeRole role, int index) {
    List<String> hosts = roleHosts.getOrDefault(role, List.of());
    if (!hosts.isEmpty()) {
      return hosts.get(index % hosts.size());
    }
    if (sharedHosts.isEmpty()) {
      String name = EnumNames.format(role);
      throw new ConfigException(
          "no host for role " + name + "; pass --hosts or --" + name + "-hosts");
    }
    return sharedHosts.get(sharedNodeCount++ % sharedHosts.size());
  }

  @Override
  public int allocatePort(String host) {
    return lastPorts.merge(
        HostPort.stripBrackets(host), firstPort, (previousPort, _) -> previousPort + 1);
  }

  /** Describes what a cluster on several hosts does not survive if it has no zones. */
  public static Optional<String> findZoneRisk(ClusterConfig config) {
    return ZoneRules.declaresZones(config.nodes())
            || ZoneRules.listZones(config.nodes()).size() == 1
        ? Optional.empty()
        : Optional.of(
            "the nodes have no zones, so the loss of several hosts at once, such as a rack or an availability zone, can stop the cluster or lose acknowledged events; see docs/reference/zones.md");
  }

  /**
   * Describes each way in which the loss of a host or a zone of {@code config} exceeds a guarantee.
   */
  public static List<String> findRisks(ClusterConfig config) {
    Set<String> risks = new LinkedHashSet<>();
    addSharedHostRisks(config.getNodes(NodeRole.CONTROLLER), 1, "controllers", risks);
    List<NodeConfig> sources = config.getNodes(NodeRole.SOURCE);
    addSharedHostRisks(sources, sources.size() - 1, "sources", risks);
    config.getSinkPairs().forEach(pair -> addSharedHostRisks(pair, 1, "sinks of one pair", risks));
    if (config.getNodes(NodeRole.PROCESSOR).stream()
        .collect(
            Collectors.groupingBy(
                node -> node.group() + " " + node.getHost(), Collectors.counting()))
        .values()
        .stream()
        .anyMatch(count -> count > config.parityPieceCount())) {
      risks.add(
          "a host has more than r=%d processors of one group, so its loss delays output"
              .formatted(config.parityPieceCount()));
    }
    findZoneRisk(config).ifPresent(risks::add);
    return List.copyOf(risks);
  }

  private static void addSharedHostRisks(
      List<NodeConfig> nodes, int maxCountPerHost, String description, Set<String> risks) {
    nodes.stream()
        .collect(
            Collectors.groupingBy(NodeConfig::getHost, LinkedHashMap::new, Collectors.counting()))
        .forEach(
            (host, count) -> {
              if (count > maxCountPerHost) {
                risks.add(
                    "host %s has %d %s, so its loss can stop the cluster or lose acknowledged events"
                        .formatted(host, count, description));
              }
            });
  }
}
