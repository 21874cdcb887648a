package io.ecstream.server.storage;

import io.ecstream.files.FileLostException;
import io.ecstream.server.runtime.FatalNodeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Stops a node that has lost a file. A sync detects only the loss of the file that it writes. */
public final class DiskWatcher {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private DiskWatcher() {}

  /**
   * Starts a daemon thread, which reports a loss to the uncaught exception handler.
   *
   * @param deletionHandler if not null, runs instead at each check that finds an open file deleted
   *     from an intact directory
   */
  public static void startWatching(FileDisk disk, @Nullable Runnable deletionHandler) {
    Thread.ofPlatform()
        .name("disk-watcher")
        .daemon()
        .start(() -> watchFiles(disk, deletionHandler));
  }

  static FatalNodeException createFailure(FileLostException loss) {
    return new FatalNodeException(
        loss.getMessage()
            + "; start this node again, and it fetches the missing data from its peers");
  }

  private static void watchFiles(FileDisk disk, @Nullable Runnable deletionHandler) {
    try {
      while (true) {
        disk.verifyFiles(deletionHandler);
        LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      }
    } catch (FileLostException e) {
      throw createFailure(e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use data_directory " + disk + ": " + e, e);
    }
  }
}
