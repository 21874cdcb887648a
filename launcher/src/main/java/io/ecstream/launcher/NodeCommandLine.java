package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.node.NodeMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command that runs a node. */
public final class NodeCommandLine {
  public static final int REMOVED_EXIT_CODE = NodeMain.REMOVED_EXIT_CODE;

  private NodeCommandLine() {}

  public static List<String> create(Path configFile, ClusterConfig config, String nodeId) {
    NodeConfig node = config.getNode(nodeId);
    // The other nodes of its host may be in containers of their own.
    JvmOptions.requireMemory(List.of(node));

    List<String> command = new ArrayList<>();
    command.add(Installation.getJavaExecutable().toString());
    // bin/ecstream sets it to the installed native libraries.
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(AotCaches.createOptions(config, node));
    command.addAll(JvmOptions.createOptions(config, node, ResourceLimits.readCurrent()));
    command.addAll(List.of("-cp", Installation.getClassPath(), NodeMain.class.getName()));
    command.addAll(List.of(configFile.toAbsolutePath().toString(), node.id()));
    return command;
  }
}
