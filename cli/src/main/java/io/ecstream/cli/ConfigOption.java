package io.ecstream.cli;

import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.ClusterConfigFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin for {@code --config FILE}. */
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's configuration, such as DIR/cluster.yaml.")
  private Path file;

  public Path getFile() {
    return file;
  }

  public ClusterConfig readConfig() {
    return ClusterConfigFile.read(file);
  }
}
