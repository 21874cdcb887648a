package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ProcessSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The nodes that have a pid file in {@code directory}, but are no longer in {@code config}. */
public record UnlistedNodes(ClusterDirectory directory, ClusterConfig config) {
  private static final String PID_SUFFIX = ".pid";

  /** Terminates all of them, and returns the number that were running. */
  public int stopNodes() throws IOException, InterruptedException {
    return stopNodes(listIds());
  }

  int stopNodes(List<String> nodeIds) throws IOException, InterruptedException {
    ProcessSet processes =
        new ProcessSet(
            nodeIds.stream()
                .flatMap(id -> DetachedProcess.find(directory.getPidFile(id)).stream())
                .toList());
    processes.terminate();
    return processes.members().size();
  }

  List<String> listIds() throws IOException {
    if (!Files.isDirectory(directory.getRunDirectory())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory.getRunDirectory())) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(PID_SUFFIX))
          .map(name -> name.substring(0, name.length() - PID_SUFFIX.length()))
          .filter(id -> config.nodes().stream().noneMatch(node -> node.id().equals(id)))
          .toList();
    }
  }
}
