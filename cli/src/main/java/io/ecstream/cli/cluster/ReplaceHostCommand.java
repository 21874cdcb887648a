package io.ecstream.cli.cluster;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.HostReplacement;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replace-host",
    description = {
      "Move the nodes of a failed machine to a new host.",
      "Rewrites cluster.yaml and their certificates, and prints the remaining steps."
    })
final class ReplaceHostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Parameters(
      index = "1",
      paramLabel = "OLD_HOST",
      description = "The host that has failed permanently.")
  private String oldHost;

  @Parameters(index = "2", paramLabel = "NEW_HOST", description = "A host that has no nodes yet.")
  private String newHost;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The zone of NEW_HOST. Default: that of OLD_HOST.")
  private @Nullable String newZone;

  @Override
  public Integer call() {
    HostReplacement replacement =
        HostReplacement.replaceHost(
            directory, HostPort.stripBrackets(oldHost), HostPort.stripBrackets(newHost), newZone);
    PrintWriter errors = spec.commandLine().getErr();
    errors.printf("Moved to %s: %s. Next:%n", newHost, formatIds(replacement.getMovedNodes()));
    errors.println("- Copy cluster.yaml to every host.");
    if (replacement.config().tlsDirectory() != null) {
      errors.printf("- Copy tls/ca.pem and the tls/ID.* files of these nodes to %s.%n", newHost);
    }
    errors.printf("- Start them there: ecstream cluster start DIR --host %s%n", newHost);
    // A running client learns the address only from a node that has restarted.
    if (replacement.hasMovedApiAddress()) {
      errors.println("- Give the clients the new api_address.");
    }
    List<NodeConfig> nodesToRestart = replacement.getNodesToRestart();
    if (!nodesToRestart.isEmpty()) {
      errors.printf("- Restart one at a time, in this order: %s.%n", formatIds(nodesToRestart));
    }
    return 0;
  }

  private static String formatIds(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::id).collect(Collectors.joining(", "));
  }
}
