package io.ecstream.client;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Commits a subscription's position with one call in flight, and coalesces the rest. Thread-safe.
 */
final class PositionCommitter {
  private final UnaryCaller caller;
  private final String subscription;
  private final Supplier<SubscribeRequest> acceptedRequest;
  private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);
  private CompletableFuture<Boolean> delay = CompletableFuture.completedFuture(true);
  private boolean isLastCommitQueued;
  private long requestedOffset;
  private HistoryToken historyToken = HistoryToken.getDefaultInstance();

  PositionCommitter(
      UnaryCaller caller, String subscription, Supplier<SubscribeRequest> acceptedRequest) {
    this.caller = caller;
    this.subscription = subscription;
    this.acceptedRequest = acceptedRequest;
  }

  /** Returns a future that completes when the position is at least {@code nextOffset}. */
  synchronized CompletableFuture<Void> commitPosition(
      long nextOffset, HistoryToken token, long delayMillis) {
    if (nextOffset > requestedOffset) {
      requestedOffset = nextOffset;
      historyToken = token;
    }
    if (!isLastCommitQueued) {
      isLastCommitQueued = true;
      if (delayMillis > 0) {
        delay =
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
      }
      lastCommit =
          CompletableFuture.allOf(lastCommit, delay)
              .exceptionally(failure -> null)
              .thenCompose(previous -> startCall());
    }
    return lastCommit.copy();
  }

  /** Lets a queued commit start without the rest of its {@code delayMillis}. */
  synchronized void cancelDelay() {
    delay.complete(true);
  }

  /** Returns a future that completes when the last requested commit has succeeded or failed. */
  synchronized CompletableFuture<Void> getLastCommit() {
    return lastCommit.copy();
  }

  private synchronized CompletableFuture<Void> startCall() {
    isLastCommitQueued = false;
    SubscribeRequest accepted = acceptedRequest.get();
    CommitPositionRequest request =
        CommitPositionRequest.newBuilder()
            .setSubscription(subscription)
            .setExpectedCreationToken(accepted.getExpectedCreationToken())
            .addAllShardIndexes(accepted.getShardIndexesList())
            .setReaderToken(accepted.getReaderToken())
            .setNextOffset(requestedOffset)
            .setHistoryToken(historyToken)
            .build();
    return caller
        .callMethodAsync(ResultsGrpc.getCommitPositionMethod(), request)
        .<Void>thenApply(response -> null)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure)));
  }

  private Throwable convertFailure(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    return switch (status.getCode()) {
      case NOT_FOUND -> new UnknownSubscriptionException(subscription);
      case OUT_OF_RANGE -> new OffsetReleasedException(CallStatuses.describeStatus(status));
      case ALREADY_EXISTS -> new SubscriberFencedException(CallStatuses.describeStatus(status));
      default -> failure;
    };
  }
}
