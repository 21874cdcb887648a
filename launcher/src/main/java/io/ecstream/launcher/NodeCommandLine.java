package io.ecstream.launcher;

import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeConfig;
import io.ecstream.server.config.NodeRole;
import io.ecstream.server.node.NodeMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command that runs a node. */
public final class NodeCommandLine {
  /**
   * Processors that start or exit together would otherwise keep the threads of their host's other
   * nodes waiting for a core (journal/processor-priority.md).
   */
  private static final List<String> LOW_PRIORITY_PREFIX = List.of("nice", "-n", "5");

  private NodeCommandLine() {}

  public static List<String> create(Path configFile, ClusterConfig config, String nodeId) {
    NodeConfig node = config.getNode(nodeId);
    return createWithOptions(configFile, config, node, getCacheOptions(config, node));
  }

  static List<String> getCacheOptions(ClusterConfig config, NodeConfig node) {
    return ProcessorAotCache.locate(config)
        .filter(_ -> node.role() == NodeRole.PROCESSOR)
        .map(ProcessorAotCache::getUsageOptions)
        .orElse(List.of());
  }

  static List<String> createWithOptions(
      Path configFile, ClusterConfig config, NodeConfig node, List<String> extraOptions) {
    List<String> command = new ArrayList<>();
    if (node.role() == NodeRole.PROCESSOR && JvmOptions.doProcessorsShareCores(config, node)) {
      command.addAll(LOW_PRIORITY_PREFIX);
    }
    command.add(Installation.getJavaExecutable().toString());
    command.addAll(extraOptions);
    command.addAll(JvmOptions.createOptions(config, node));
    command.addAll(List.of("-cp", Installation.getClassPath(), NodeMain.class.getName()));
    command.addAll(List.of(configFile.toAbsolutePath().toString(), node.id()));
    return command;
  }
}
