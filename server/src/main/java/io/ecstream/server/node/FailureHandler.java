package io.ecstream.server.node;

import io.ecstream.config.ConfigException;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.NodeRemovedException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Reports an uncaught exception and halts, because the state of the node is then unknown. */
final class FailureHandler implements Thread.UncaughtExceptionHandler {
  private static final int EXIT_CODE = 1;

  /** Bounds the time for which a blocked log keeps a failed node running. */
  private static final Duration LOG_TIMEOUT = Duration.ofMillis(200);

  private final LogQueue log;

  FailureHandler(LogQueue log) {
    this.log = log;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    try {
      if (failure instanceof FatalNodeException
          || failure instanceof ConfigException
          || failure instanceof UncheckedIOException) {
        System.err.println(NodeMain.FATAL_ERROR_PREFIX + failure.getMessage());
      } else {
        System.err.print(NodeMain.FATAL_ERROR_PREFIX + "thread " + thread.getName() + " failed: ");
        failure.printStackTrace(System.err);
      }
      log.waitUntilWritten(LOG_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      Runtime.getRuntime()
          .halt(failure instanceof NodeRemovedException ? NodeMain.REMOVED_EXIT_CODE : EXIT_CODE);
    }
  }
}
