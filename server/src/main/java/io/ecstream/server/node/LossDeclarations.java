package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.files.FileSync;
import io.ecstream.server.consensus.ControllerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes {@code cluster declare-lost} to a running or starting controller, as an empty file beside
 * its log. The controller deletes the file durably before it acts, so only one process uses it.
 */
final class LossDeclarations {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossDeclarations.class);
  private static final String FILE_NAME_PREFIX = "declared-lost.";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Path directory;

  LossDeclarations(NodeConfig controller) {
    directory = ControllerDirectory.getLogDirectory(controller.dataDirectory());
  }

  void writeDeclaration(String lostId) throws IOException {
    Files.write(getFile(lostId), new byte[0]);
    FileSync.syncPath(directory);
  }

  /** Starts a daemon thread that passes each declared peer of {@code nodeId} to {@code handler}. */
  void startWatching(ClusterConfig config, String nodeId, Consumer<String> handler) {
    List<String> peerIds =
        config.getNodeIds(NodeRole.CONTROLLER).stream().filter(id -> !id.equals(nodeId)).toList();
    Thread.ofPlatform()
        .name("declaration-watcher")
        .daemon()
        .start(
            () -> {
              while (true) {
                peerIds.stream().filter(this::takeDeclaration).forEach(handler);
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
            });
  }

  /** Returns whether {@code lostId} was declared, and its file is now durably deleted. */
  private boolean takeDeclaration(String lostId) {
    Path file = getFile(lostId);
    if (!Files.exists(file)) {
      return false;
    }
    try {
      Files.delete(file);
      FileSync.syncPath(directory);
      return true;
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}, which cannot be deleted durably: {}", file, e.toString());
      return false;
    }
  }

  private Path getFile(String lostId) {
    return directory.resolve(FILE_NAME_PREFIX + lostId);
  }
}
