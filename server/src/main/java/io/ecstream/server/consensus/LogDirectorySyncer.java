package io.ecstream.server.consensus;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Makes the name of a new log file durable before any entry in it counts as synced, and fails if
 * that file was deleted. Ratis calls {@link #flush} on its log thread ahead of each sync, and
 * treats a failure as a failed write.
 */
final class LogDirectorySyncer implements StateMachine.DataApi {
  private final RaftDirectory directory;
  private final Runnable syncListener;
  private @Nullable FileTime syncedModifiedTime;
  private @Nullable Path syncedOpenSegment;

  LogDirectorySyncer(RaftDirectory directory, Runnable syncListener) {
    this.syncListener = syncListener;
    this.directory = directory;
  }

  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    syncListener.run();
    try {
      // Ratis renames the open segment before it creates the next. The time is too coarse to show
      // that, but is needed because a truncation can recreate a file under the same name.
      FileTime modifiedTime = Files.getLastModifiedTime(directory.getLogDirectory());
      if (!modifiedTime.equals(syncedModifiedTime)
          || syncedOpenSegment == null
          || !Files.exists(syncedOpenSegment)) {
        FileSync.syncPath(directory.getLogDirectory());
        syncedOpenSegment =
            directory
                .findOpenSegment()
                .orElseThrow(
                    () ->
                        new IOException(
                            "the open segment in " + directory.getLogDirectory() + " was deleted"));
        syncedModifiedTime = modifiedTime;
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }
}
