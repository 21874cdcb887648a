package io.ecstream.server.node;

import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import io.ecstream.server.runtime.FatalNodeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops a processor of {@code cluster start} whose cluster directory is deleted, since no command
 * could find it without its pid file. The other roles stop with their data directories.
 */
final class ClusterDirectoryWatcher {
  /** A check wakes an idle JVM, which takes over 100 us, so many processors check less often. */
  private static final int MAX_CLUSTER_CHECKS_PER_SECOND = 50;

  private ClusterDirectoryWatcher() {}

  /** Does nothing under a service manager, which sets no log file and keeps track of its nodes. */
  static void startIfLaunched(Path configFile, int processorCount) {
    if (System.getProperty(LogRotator.LOG_FILE_PROPERTY) != null) {
      Path directory = Objects.requireNonNull(configFile.toAbsolutePath().getParent());
      Duration interval =
          Duration.ofSeconds(Math.max(1, processorCount / MAX_CLUSTER_CHECKS_PER_SECOND));
      Thread.ofPlatform()
          .name("directory-watcher")
          .daemon()
          .start(() -> watchDirectory(directory, interval));
    }
  }

  private static void watchDirectory(Path directory, Duration interval) {
    try (var _ = FileChannel.open(directory)) {
      FileIdentity identity = new FileIdentity(directory);
      while (true) {
        LockSupport.parkNanos(interval.toNanos());
        identity.verifyPath();
      }
    } catch (FileLostException e) {
      throw new FatalNodeException("the cluster directory " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
