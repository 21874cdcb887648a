package io.ecstream.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;

/**
 * Makes the name of a new log file durable before any entry in it counts as synced. Ratis calls
 * {@link #flush} on its log thread ahead of each sync, and treats a failure as a failed write.
 */
final class LogDirectorySyncer implements StateMachine.DataApi {
  /** The time alone is too coarse, and a truncation can recreate a file under the same name. */
  private record DirectoryVersion(FileTime modifiedTime, List<Path> files) {}

  private final Path directory;
  private DirectoryVersion syncedVersion = new DirectoryVersion(FileTime.fromMillis(0), List.of());

  LogDirectorySyncer(Path directory) {
    this.directory = directory;
  }

  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      DirectoryVersion version =
          new DirectoryVersion(
              Files.getLastModifiedTime(directory), DurableFiles.listDirectory(directory));
      if (!version.equals(syncedVersion)) {
        DurableFiles.syncPath(directory);
        syncedVersion = version;
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }
}
