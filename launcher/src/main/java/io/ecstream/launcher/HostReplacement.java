package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.CertificateGenerator;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The move of one host's nodes to a new host, with the same ids, ports and data directories.
 *
 * @param config the configuration after the move
 */
public record HostReplacement(ClusterConfig config, String newHost) {

  /**
   * Rewrites {@code cluster.yaml} and the moved nodes' certificates. Starts and stops no node. The
   * nodes keep their zone if {@code newZone} is null.
   */
  public static HostReplacement replaceHost(
      Path directory, String oldHost, String newHost, @Nullable String newZone) {
    LocalCluster cluster = LocalCluster.open(directory).selectHost(oldHost);
    ClusterConfig oldConfig = cluster.getConfig();
    validateNewHost(oldConfig, newHost);
    List<NodeConfig> nodes =
        oldConfig.nodes().stream()
            .map(
                node ->
                    node.getHost().equals(oldHost)
                        ? moveNode(node, oldHost, newHost, newZone)
                        : node)
            .toList();
    HostReplacement replacement = new HostReplacement(oldConfig.withNodes(nodes), newHost);
    ClusterConfigValidator.validate(replacement.config());
    // The configuration is written last, so that a failed command can be repeated.
    replacement.reissueCertificates();
    ClusterConfigFile.rewriteFile(replacement.config(), cluster.getConfigFile());
    return replacement;
  }

  public List<NodeConfig> getMovedNodes() {
    return config.nodes().stream().filter(this::isMoved).toList();
  }

  /** Returns the nodes that dial a moved node and do not reload its address, in restart order. */
  public List<NodeConfig> getNodesToRestart() {
    if (!hasMovedNode(NodeRole.CONTROLLER) && !hasMovedApiAddress()) {
      return List.of();
    }
    // A moved source or sink can stand in for its peer only once the other role has reached it.
    List<NodeRole> roles =
        hasMovedNode(NodeRole.SOURCE)
            ? List.of(NodeRole.CONTROLLER, NodeRole.SINK, NodeRole.SOURCE)
            : List.of(NodeRole.CONTROLLER, NodeRole.SOURCE, NodeRole.SINK);
    return roles.stream()
        .filter(role -> role != NodeRole.CONTROLLER || hasMovedNode(role))
        .flatMap(role -> config.getNodes(role).stream())
        .filter(node -> !isMoved(node))
        .toList();
  }

  public boolean hasMovedApiAddress() {
    return hasMovedNode(NodeRole.SOURCE) || hasMovedNode(NodeRole.SINK);
  }

  private boolean hasMovedNode(NodeRole role) {
    return config.getNodes(role).stream().anyMatch(this::isMoved);
  }

  private boolean isMoved(NodeConfig node) {
    return node.getHost().equals(newHost);
  }

  private void reissueCertificates() {
    if (config.tlsDirectory() != null) {
      CertificateGenerator.writeCertificates(
          config, getMovedNodes().stream().map(NodeConfig::id).toList());
    }
  }

  private static void validateNewHost(ClusterConfig config, String newHost) {
    if (config.nodes().stream().anyMatch(node -> node.getHost().equals(newHost))) {
      throw new ConfigException(
          "host '%s' already has nodes of this cluster; choose a host that has none"
              .formatted(newHost));
    }
    HostPlacement.requireProtectedHost(config, newHost);
  }

  private static NodeConfig moveNode(
      NodeConfig node, String oldHost, String newHost, @Nullable String newZone) {
    UnaryOperator<String> moveAddress =
        address -> {
          HostPort parsed = HostPort.parse(address);
          return parsed.host().equals(oldHost)
              ? new HostPort(newHost, parsed.port()).toString()
              : address;
        };
    return new NodeConfig(
        node.id(),
        node.role(),
        moveAddress.apply(node.address()),
        mapAddress(node.apiAddress(), moveAddress),
        mapAddress(node.httpAddress(), moveAddress),
        node.dataDirectory(),
        node.group(),
        HostPlacement.findPortableListenHost(node),
        newZone == null ? node.zone() : newZone);
  }

  private static @Nullable String mapAddress(
      @Nullable String address, UnaryOperator<String> mapping) {
    return address == null ? null : mapping.apply(address);
  }
}
