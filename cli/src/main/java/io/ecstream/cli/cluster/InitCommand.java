package io.ecstream.cli.cluster;

import com.google.common.collect.Maps;
import io.ecstream.cli.NumberConverters;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.ConfigGenerator;
import io.ecstream.launcher.HostPlacement;
import io.ecstream.launcher.Location;
import io.ecstream.launcher.NodePlacement;
import io.ecstream.launcher.ZonePlacement;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Write the configuration and certificates of a cluster on several hosts.",
      "Host lists are comma-separated names or IP addresses. Nodes are placed in round-robin order.",
      "With three or more --zone options, the cluster survives the loss of any one zone, or is refused. The zones' hosts are then the default of --hosts."
    })
final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The directory for cluster.yaml and tls/.")
  private Path path;

  @Mixin private ClusterSpecOptions specOptions;
  @Mixin private ZoneOptions zoneOptions;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of every role that has no list of its own.")
  private List<String> sharedHosts = new ArrayList<>();

  @Option(
      names = "--controller-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of the controllers.")
  private List<String> controllerHosts = new ArrayList<>();

  @Option(
      names = "--source-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of the sources.")
  private List<String> sourceHosts = new ArrayList<>();

  @Option(
      names = "--sink-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of the sinks.")
  private List<String> sinkHosts = new ArrayList<>();

  @Option(
      names = "--processor-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of the processors.")
  private List<String> processorHosts = new ArrayList<>();

  @Option(
      names = "--first-port",
      converter = NumberConverters.Port.class,
      paramLabel = "PORT",
      description = "The first of each host's consecutive ports. Default: ${DEFAULT-VALUE}.")
  private int firstPort = HostPlacement.DEFAULT_FIRST_PORT;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description =
          "The host on which every node binds its ports, such as 0.0.0.0 behind NAT. Default: the node's host.")
  private @Nullable String listenHost;

  @Option(
      names = "--data-root",
      paramLabel = "PATH",
      description = "The parent of the data directories on every host. Default: DIR/data.")
  private @Nullable Path dataRoot;

  @Option(
      names = "--no-tls",
      description = "Use no encryption or authentication: whoever reaches a port has full access.")
  private boolean disablesTls;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    Map<NodeRole, List<String>> roleHosts =
        Map.of(
            NodeRole.CONTROLLER, controllerHosts,
            NodeRole.SOURCE, sourceHosts,
            NodeRole.SINK, sinkHosts,
            NodeRole.PROCESSOR, processorHosts);
    List<Location> locations = zoneOptions.parseLocations();
    ClusterSpec clusterSpec =
        specOptions.createSpec(
            !disablesTls, (int) locations.stream().map(Location::zone).distinct().count());
    NodePlacement placement = new HostPlacement(sharedHosts, roleHosts, firstPort, listenHost);
    if (!locations.isEmpty()) {
      placement =
          new ZonePlacement(
              placement,
              locations,
              Maps.transformValues(roleHosts, hosts -> hosts.isEmpty() ? sharedHosts : hosts),
              clusterSpec.code(),
              clusterSpec.processorCount());
    }
    ClusterConfig config = ConfigGenerator.writeConfig(directory, clusterSpec, placement, dataRoot);
    PrintWriter errors = spec.commandLine().getErr();
    HostPlacement.findRisks(config).forEach(risk -> errors.println("warning: " + risk));
    errors.printf(
        "Wrote %s with %d nodes. Copy it to each host%s, and run there:%n"
            + "  ecstream cluster format DIR --host NAME    # only before the first start%n"
            + "  ecstream cluster start DIR --host NAME%n",
        directory.getConfigFile(),
        config.nodes().size(),
        disablesTls ? "" : " with tls/ca.pem and the tls/ID.* files of its nodes");
    return 0;
  }
}
