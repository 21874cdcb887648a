package io.ecstream.cli.cluster;

import io.ecstream.cli.ConfigOption;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.launcher.NodeCommandLine;
import io.ecstream.launcher.process.SystemCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Replaces this JVM with one that has the options of the node's role. */
@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "The node keeps this command's pid, so a service manager can signal it directly."
    })
public final class NodeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;

  @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's id.")
  private String nodeId;

  @Option(
      names = "--print-command",
      description = "Print the java command, one argument per line, instead of running it.")
  private boolean printsCommand;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    try {
      config.getNode(nodeId);
    } catch (ConfigException e) {
      // 'cluster resize' deletes a removed node from the file.
      spec.commandLine().getErr().println("ecstream: " + e.getMessage());
      return NodeCommandLine.REMOVED_EXIT_CODE;
    }
    List<String> command = NodeCommandLine.create(configOption.getFile(), config, nodeId);
    if (printsCommand) {
      command.forEach(spec.commandLine().getOut()::println);
    } else {
      SystemCalls.replaceProcess(command);
    }
    return 0;
  }
}
