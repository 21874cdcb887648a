package io.ecstream.cli.cluster;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ConfigException;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.ZoneRules;
import io.ecstream.launcher.AotCacheCreator;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.HostPlacement;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Start one process per node, and return when the cluster serves.",
      "A new DIR gets a cluster.yaml with free loopback ports. On an existing DIR, the nodes that"
          + " are down are started. With --host, the command does not wait for other hosts."
    })
final class StartCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private ClusterSelection selection;
  @Mixin private ClusterSpecOptions specOptions;

  @Option(names = "--tls", description = "Give a new cluster certificates, and require mutual TLS.")
  private boolean usesTls;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "Spread a new cluster over N zones, at least 3, so that it survives the loss of one.")
  private @Nullable Integer zoneCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isNew =
        selection.host == null && !new ClusterDirectory(selection.directory).hasConfigFile();
    PrintWriter errors = spec.commandLine().getErr();
    LocalCluster cluster = isNew ? createCluster(errors) : openExistingCluster();
    if (selection.host != null) {
      // The command returns before the controllers can refuse to form a cluster.
      for (NodeConfig node : cluster.listEmptyControllers()) {
        errors.printf(
            "warning: %s has no log in %s, so it can only join an existing cluster; for a new cluster, stop it and run 'ecstream cluster format'%n",
            node.id(), node.dataDirectory());
      }
    }
    try {
      cluster.startStoppedNodes(errors::println);
      cluster.requireNoPausedNode();
      cluster.requireSpaceToStart();
      if (selection.host != null) {
        HostPlacement.findZoneRisk(cluster.getConfig())
            .ifPresent(risk -> errors.println("warning: " + risk));
        errors.println("The nodes of host " + selection.host + " are started.");
        return 0;
      }
      cluster.waitUntilStarted(errors::println);
    } catch (IOException e) {
      if (isNew) {
        cluster.stop();
      }
      throw e;
    }
    if (!isNew) {
      verifyFirstJob(cluster);
    }
    errors.printf(
        "The cluster serves with %d nodes. Configuration: %s%n",
        cluster.getConfig().nodes().size(), cluster.getConfigFile());
    errors.println("Dashboard: " + cluster.getDashboardUrl());
    return 0;
  }

  /** Nodes that were already running have not seen an edit of the file. */
  private static void verifyFirstJob(LocalCluster cluster) throws InterruptedException {
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(cluster.getConfig()))) {
      if (!JobFile.parseText(admin.fetchJobFile(0).getJobFile())
          .computeFingerprint()
          .equals(cluster.getConfig().job().computeFingerprint())) {
        throw new ConfigException(
            "the job in %s is not the job that this cluster recorded at its first start; restore it, then change the job with 'ecstream job update'"
                .formatted(cluster.getConfigFile()));
      }
    }
  }

  private LocalCluster createCluster(PrintWriter errors) throws IOException, InterruptedException {
    ClusterSpec clusterSpec =
        specOptions.createSpec(usesTls, ClusterSpec.parseZoneCount(zoneCount));
    // Before the ports are chosen, because another process could take them during the training.
    Optional<AotCacheCreator> cacheCreator = AotCacheCreator.findForInstallation();
    if (cacheCreator.isPresent()) {
      cacheCreator.get().createCachesIfAffordable(errors::println);
    }
    return LocalCluster.create(selection.directory, clusterSpec);
  }

  private LocalCluster openExistingCluster() throws IOException {
    LocalCluster cluster = selection.openCluster();
    specOptions.requireAgreement(cluster.getConfig());
    List<NodeConfig> nodes = cluster.getConfig().nodes();
    ClusterSpecOptions.requireEqual(
        "--zones",
        zoneCount,
        ZoneRules.declaresZones(nodes) ? ZoneRules.listZones(nodes).size() : 0,
        "or label the nodes as docs/reference/zones.md describes");
    if (usesTls && cluster.getConfig().tlsDirectory() == null) {
      throw new ConfigException("--tls is given, but this cluster was created without TLS");
    }
    selection.requireLocalNodes(nodes);
    cluster.changeSettings(specOptions.settings);
    return selection.openCluster();
  }
}
