package io.ecstream.kafka;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Repeats an administrative call while it is pending. Kafka's client sends each call to the broker
 * with the fewest requests, but retries one that an unresponsive broker holds only if another call
 * wakes its thread.
 */
final class HedgedCall {
  private HedgedCall() {}

  /** Returns or throws with the first attempt that ends. */
  // Each attempt reports to the outcome.
  @SuppressWarnings("FutureReturnValueIgnored")
  static void awaitFirstOutcome(Supplier<CompletionStage<?>> startAttempt, Duration interval)
      throws InterruptedException {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    while (!outcome.isDone()) {
      startAttempt
          .get()
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  outcome.complete(true);
                } else {
                  outcome.completeExceptionally(failure);
                }
              });
      try {
        outcome.get(interval.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // A timeout starts the next attempt, and awaitResult throws a failure.
      }
    }
    KafkaClients.awaitResult(outcome);
  }
}
