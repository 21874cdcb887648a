package io.ecstream.cli.cluster;

import io.ecstream.cli.NumberConverters;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterResizer;
import io.ecstream.launcher.HostPlacement;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.ResizeRequest;
import io.ecstream.launcher.ZoneRecorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "resize",
    sortOptions = false,
    description = {
      "Add or remove nodes while the cluster runs, and return when that is complete.",
      "If the command is interrupted, run it again. Without options, it completes the changes that have begun."
    })
final class ResizeCommand implements Callable<Integer> {
  private final Map<NodeRole, Integer> nodeCounts = new EnumMap<>(NodeRole.class);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Option(
      names = "--remove",
      split = ",",
      paramLabel = "ID",
      description =
          "The sources or sink pairs to remove. Default: the last ones, if the number is lowered.")
  private List<String> removedIds = new ArrayList<>();

  @Option(
      names = "--source-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "On several hosts: those of the added sources.")
  private List<String> sourceHosts = new ArrayList<>();

  @Option(
      names = "--sink-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "On several hosts: those of the added sinks.")
  private List<String> sinkHosts = new ArrayList<>();

  @Mixin private ZoneOptions zoneOptions;

  @Option(
      names = "--record-zones",
      description = "First make the zones in cluster.yaml those of the running sources and sinks.")
  private boolean recordsZones;

  @Option(
      names = "--first-port",
      converter = NumberConverters.Port.class,
      paramLabel = "PORT",
      description = "The first port on a host without nodes. Default: ${DEFAULT-VALUE}.")
  private int firstPort = HostPlacement.DEFAULT_FIRST_PORT;

  @Option(
      names = "--processors",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The new number of processors of a local cluster, a multiple of k+r.")
  void setProcessorCount(int count) {
    nodeCounts.put(NodeRole.PROCESSOR, count);
  }

  @Option(
      names = "--sources",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The new number of sources, at least 2.")
  void setSourceCount(int count) {
    nodeCounts.put(NodeRole.SOURCE, count);
  }

  @Option(
      names = "--sinks",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The new number of sinks, an even one.")
  void setSinkCount(int count) {
    nodeCounts.put(NodeRole.SINK, count);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter errors = spec.commandLine().getErr();
    if (recordsZones) {
      ZoneRecorder.recordZones(LocalCluster.open(directory).getConfig());
      errors.println("Recorded the zones. Copy cluster.yaml to every host.");
    }
    new ClusterResizer(directory)
        .resizeCluster(
            new ResizeRequest(
                nodeCounts,
                removedIds,
                Map.of(NodeRole.SOURCE, sourceHosts, NodeRole.SINK, sinkHosts),
                firstPort,
                zoneOptions.parseLocations()),
            errors::println);
    ClusterConfig config = LocalCluster.open(directory).getConfig();
    errors.printf(
        "The cluster has %d sources, %d sinks and %d processors.%n",
        config.getNodes(NodeRole.SOURCE).size(),
        config.getNodes(NodeRole.SINK).size(),
        config.getNodes(NodeRole.PROCESSOR).size());
    return 0;
  }
}
