package io.ecstream.kafka.sharing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Repeats {@link ShardedTask#probeConnections} on its own thread. */
final class ConnectionMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Thread thread;
  private volatile long answerNanos = System.nanoTime();
  private volatile @Nullable RuntimeException failure;

  ConnectionMonitor(ShardedTask task) {
    this.thread = Thread.startVirtualThread(() -> repeatProbe(task));
  }

  /** Returns whether a probe has succeeded within the timeout. Throws the failure of a probe. */
  boolean isConnected() {
    RuntimeException probeFailure = failure;
    if (probeFailure != null) {
      throw probeFailure;
    }
    return System.nanoTime() - answerNanos < TIMEOUT.toNanos();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void repeatProbe(ShardedTask task) {
    try {
      while (true) {
        if (task.probeConnections()) {
          answerNanos = System.nanoTime();
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    } catch (RuntimeException e) {
      failure = e;
    }
  }
}
