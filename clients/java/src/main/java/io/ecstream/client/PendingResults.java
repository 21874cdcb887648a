package io.ecstream.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The results of a client's unanswered calls, which fail when it closes. Thread-safe. */
final class PendingResults {
  private final Set<CompletableFuture<?>> results = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** Fails {@code result} at once, and returns false, if the client is closed. */
  @SuppressWarnings({"UndefinedEquals", "FutureReturnValueIgnored"}) // Compared by identity.
  boolean tryAddResult(CompletableFuture<?> result) {
    results.add(result);
    result.whenComplete((response, failure) -> results.remove(result));
    if (isClosed) {
      failResults();
      return false;
    }
    return true;
  }

  /** Fails the current and all later results. */
  void failResults() {
    isClosed = true;
    for (CompletableFuture<?> result : results) {
      result.completeExceptionally(
          new UnknownOutcomeException(
              "the client was closed, so the outcome of the call is unknown"));
    }
  }
}
