package io.ecstream.cli.cluster;

import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "format",
    description = {
      "Allow the empty controllers of a cluster from 'cluster init' to form it, once.",
      "Run it on each controller's host before the first start, and never as part of a start script."
          + " It refuses a data_directory that has a log."
    })
final class FormatCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterSelection selection;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = selection.openCluster();
    List<NodeConfig> controllers = cluster.listControllers();
    selection.requireLocalNodes(controllers);
    cluster.formatControllers();
    PrintWriter errors = spec.commandLine().getErr();
    controllers.forEach(
        node -> errors.printf("Formatted %s in %s.%n", node.id(), node.dataDirectory()));
    if (controllers.isEmpty()) {
      errors.printf("Host %s has no controller, so it needs no formatting.%n", selection.host);
    }
    return 0;
  }
}
