package io.ecstream.launcher.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Limits the wait for a file system during a backup. Another thread renews the lease, so a hung
 * call would retain results for ever, which can fill the nodes' disks and blocks a resize.
 */
record FileCallTimeout(Duration timeout) {
  interface FileCall {
    void run() throws IOException;
  }

  /** After a timeout, {@code call} keeps running: to interrupt it would block until it returns. */
  void runCall(Path path, FileCall call) throws IOException, InterruptedException {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              call.run();
              return true;
            });
    Thread.ofPlatform().name("backup-file").daemon().start(task);
    try {
      task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new IOException(
          "no backup was taken: the file system of %s did not complete a call within %d s"
              .formatted(path, timeout.toSeconds()),
          e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    }
  }
}
