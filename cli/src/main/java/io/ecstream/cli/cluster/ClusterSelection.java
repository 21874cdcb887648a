package io.ecstream.cli.cluster;

import io.ecstream.launcher.LocalCluster;
import java.nio.file.Path;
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
}
