package io.ecstream.bench.chaos;

import io.ecstream.verify.check.Invariant;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Waits for conditions that the cluster must reach unaided. The timeout only detects a hang. */
final class Liveness {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final long POLL_INTERVAL_MILLIS = 20;

  interface Condition {
    boolean isMet() throws ExecutionException, InterruptedException;
  }

  private Liveness() {}

  /** Returns once {@code condition} is met, or throws {@link LivenessException}. */
  static void waitUntil(Invariant invariant, Supplier<String> describeState, Condition condition)
      throws ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new LivenessException(
            invariant, "after " + TIMEOUT.toSeconds() + " s, " + describeState.get());
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
