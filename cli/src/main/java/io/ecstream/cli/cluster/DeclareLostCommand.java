package io.ecstream.cli.cluster;

import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "declare-lost",
    description = {
      "State that a controller's disk is gone, so that the other two resume without it after a power loss.",
      "Run it on the hosts of both. It applies to their running processes, or else to their next start, and is refused if that controller answers."
          + " Their disks must be current: an old copy can lose the last acknowledged events."
    })
final class DeclareLostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Parameters(index = "1", paramLabel = "ID", description = "The lost controller's id.")
  private String lostId;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    List<NodeConfig> receivers = cluster.declareLost(lostId);
    PrintWriter errors = spec.commandLine().getErr();
    for (NodeConfig node : cluster.listControllers()) {
      if (receivers.contains(node)) {
        errors.printf("Declared %s lost for one start of %s.%n", lostId, node.id());
      } else if (!node.id().equals(lostId)) {
        errors.printf(
            "%s has no log on this machine; run this command on its host %s too.%n",
            node.id(), node.getHost());
      }
    }
    return 0;
  }
}
