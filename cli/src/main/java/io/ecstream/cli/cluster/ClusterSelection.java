package io.ecstream.cli.cluster;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin for {@code DIR [--host NAME]}. */
final class ClusterSelection {
  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  Path directory;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Only the nodes of this host, in a configuration from 'cluster init'.")
  @Nullable String host;

  LocalCluster openCluster() {
    LocalCluster cluster = LocalCluster.open(directory);
    return host == null ? cluster : cluster.selectHost(host);
  }

  /** Returns the nodes of {@code --host}, or else all, which must have loopback addresses. */
  List<NodeConfig> selectLocalNodes(ClusterConfig config) {
    requireLocalNodes(config.nodes());
    return host == null
        ? config.nodes()
        : LocalCluster.listHostNodes(config, host, new ClusterDirectory(directory).getConfigFile());
  }

  /** Throws if there is no {@code --host}, and one of {@code nodes} has no loopback address. */
  void requireLocalNodes(List<NodeConfig> nodes) {
    for (NodeConfig node : nodes) {
      if (host == null && !node.isOnLoopback()) {
        throw new ConfigException(
            "node %s belongs to host %s; run this command on each host with --host NAME"
                .formatted(node.id(), node.getHost()));
      }
    }
  }
}
