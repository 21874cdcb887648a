package io.ecstream.server.storage;

import io.ecstream.files.FileLostException;
import io.ecstream.server.runtime.FatalNodeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Stops a node that has lost a file. A sync detects only the loss of the file that it writes. */
public final class DiskWatcher {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private DiskWatcher() {}

  /** Starts a daemon thread, which reports a loss to the uncaught exception handler. */
  public static void startWatching(FileDisk disk) {
    Thread.ofPlatform().name("disk-watcher").daemon().start(() -> watchFiles(disk));
  }

  static FatalNodeException createFailure(FileLostException loss) {
    return new FatalNodeException(
        loss.getMessage()
            + "; start this node again, and it fetches the missing data from its peers");
  }

  private static void watchFiles(FileDisk disk) {
    try {
      while (true) {
        disk.verifyFiles();
        LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      }
    } catch (FileLostException e) {
      throw createFailure(e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use data_directory " + disk + ": " + e, e);
    }
  }
}
