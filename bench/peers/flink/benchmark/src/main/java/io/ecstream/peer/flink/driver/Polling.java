package io.ecstream.peer.flink.driver;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Waits for a condition. */
final class Polling {
  /** Exceeds the sink's transaction timeout, for which an open transaction can block readers. */
  private static final Duration TIMEOUT = Duration.ofSeconds(80);

  private Polling() {}

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "timed out after %d s waiting for %s".formatted(TIMEOUT.toSeconds(), description));
      }
      Thread.sleep(20);
    }
  }
}
