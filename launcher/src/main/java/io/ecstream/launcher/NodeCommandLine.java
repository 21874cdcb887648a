package io.ecstream.launcher;

import io.ecstream.server.config.ClusterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command that runs a node, with the JDK and class path of this process. */
public final class NodeCommandLine {
  private static final String MAIN_CLASS = "io.ecstream.server.node.NodeMain";

  private NodeCommandLine() {}

  public static List<String> create(Path configFile, ClusterConfig config, String nodeId) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.createOptions(config, config.getNode(nodeId)));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(MAIN_CLASS, configFile.toAbsolutePath().toString(), nodeId));
    return command;
  }
}
