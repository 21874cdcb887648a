package io.ecstream.cli.cluster;

import io.ecstream.client.AdminClient;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "finalize-upgrade",
    description =
        "Commit the cluster version of the new release, once every controller, source and sink runs it. Afterwards no node can return to the earlier release.")
final class FinalizeUpgradeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Override
  public Integer call() throws InterruptedException {
    FinalizeUpgradeResponse response;
    try (AdminClient admin =
        new AdminClient(ClientConfigs.createAdmin(LocalCluster.open(directory).getConfig()))) {
      response = admin.finalizeUpgrade();
    }
    PrintWriter output = spec.commandLine().getOut();
    if (response.getVersion() == response.getPreviousVersion()) {
      output.printf(
          "The cluster version is %d, and no running controller, source or sink supports a later one.%n",
          response.getVersion());
    } else {
      output.printf(
          "Raised the cluster version from %d to %d.%n",
          response.getPreviousVersion(), response.getVersion());
    }
    if (response.getOutdatedProcessorIdsCount() > 0) {
      spec.commandLine()
          .getErr()
          .printf(
              "warning: these processors run an earlier release, and count as failed until they are upgraded: %s%n",
              String.join(", ", response.getOutdatedProcessorIdsList()));
    }
    return 0;
  }
}
