package io.ecstream.cli.cluster;

import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.UnlistedNodes;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "stop",
    description =
        "Stop the processes of 'cluster start', and keep the data. Fail if another process may still run a node.")
final class StopCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterSelection selection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = selection.openCluster();
    int stoppedCount =
        cluster.stop()
            + new UnlistedNodes(new ClusterDirectory(selection.directory), cluster.getConfig())
                .stopNodes();
    spec.commandLine().getErr().println("Stopped " + stoppedCount + " nodes.");
    cluster.requireStopped();
    return 0;
  }
}
