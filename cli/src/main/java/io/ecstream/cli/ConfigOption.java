package io.ecstream.cli;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin for {@code --config FILE}. */
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's configuration: DIR/cluster.yaml, or just DIR.")
  private Path file;

  public Path getFile() {
    return resolveFile(file);
  }

  /** Returns {@code path}, or its {@code cluster.yaml} if it is a directory. */
  public static Path resolveFile(Path path) {
    return Files.isDirectory(path) ? new ClusterDirectory(path).getConfigFile() : path;
  }

  public ClusterConfig readConfig() {
    return ClusterConfigFile.read(getFile());
  }

  public AdminClient createAdminClient() {
    return new AdminClient(ClientConfigs.createAdmin(readConfig()));
  }
}
