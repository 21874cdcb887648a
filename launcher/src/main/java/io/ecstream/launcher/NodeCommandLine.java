package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.node.NodeMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command that runs a node. */
public final class NodeCommandLine {
  private NodeCommandLine() {}

  public static List<String> create(Path configFile, ClusterConfig config, String nodeId) {
    NodeConfig node = config.getNode(nodeId);
    List<String> cacheOptions =
        ProcessorAotCache.locate(config)
            .filter(_ -> node.role() == NodeRole.PROCESSOR)
            .map(ProcessorAotCache::getUsageOptions)
            .orElse(List.of());
    return createWithOptions(configFile, config, node, cacheOptions);
  }

  static List<String> createWithOptions(
      Path configFile, ClusterConfig config, NodeConfig node, List<String> cacheOptions) {
    List<String> command = new ArrayList<>();
    command.add(Installation.getJavaExecutable().toString());
    command.addAll(cacheOptions);
    command.addAll(JvmOptions.createOptions(config, node));
    command.addAll(List.of("-cp", Installation.getClassPath(), NodeMain.class.getName()));
    command.addAll(List.of(configFile.toAbsolutePath().toString(), node.id()));
    return command;
  }
}
