package io.ecstream.cli.consume;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Delays the exit after SIGTERM or SIGINT until {@link #close}, so written rows are committed. */
final class StopSignal implements AutoCloseable {
  /** Ends the delay if the cluster is unreachable or the output blocks. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final CountDownLatch closeLatch = new CountDownLatch(1);
  private final Thread hook = new Thread(this::awaitClose, "consume-stop");
  private volatile boolean isReceived;

  /** Until this call, a signal ends the process at once. */
  void installHook() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  boolean isClosed() {
    return closeLatch.getCount() == 0;
  }

  boolean isReceived() {
    return isReceived;
  }

  private void awaitClose() {
    isReceived = true;
    var _ = Uninterruptibles.awaitUninterruptibly(closeLatch, CLOSE_TIMEOUT);
  }

  @Override
  public void close() {
    closeLatch.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running.
    }
  }
}
