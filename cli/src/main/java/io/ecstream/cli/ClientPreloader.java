package io.ecstream.cli;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Initializes the classes of the YAML parser and of gRPC on a second thread, while the main thread
 * builds the argument parser. Each takes about half of a short command (journal/start-time.md).
 */
final class ClientPreloader {
  private static final Set<String> COMMAND_NAMES =
      Set.of("subscription", "producer", "model", "job");

  private ClientPreloader() {}

  /** The future never fails: the command repeats these steps, and reports their failure. */
  static CompletableFuture<Void> startPreloading(List<String> arguments) {
    int valueIndex = arguments.indexOf("--config") + 1;
    if (valueIndex == 0
        || valueIndex == arguments.size()
        || !COMMAND_NAMES.contains(arguments.getFirst())) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(() -> openClient(Path.of(arguments.get(valueIndex))))
        .exceptionally(_ -> null);
  }

  private static void openClient(Path path) {
    Path configFile = ConfigOption.resolveFile(path);
    // A pipe can be read only once.
    if (Files.isRegularFile(configFile)) {
      new AdminClient(ClientConfigs.create(ClusterConfigFile.read(configFile))).close();
    }
  }
}
