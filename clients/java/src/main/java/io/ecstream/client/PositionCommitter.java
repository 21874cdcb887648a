package io.ecstream.client;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Commits a subscription's position with one call in flight, and coalesces the rest. Thread-safe.
 */
final class PositionCommitter {
  /**
   * A cluster may have thousands of filtered subscribers, so each coalesces its commits for this
   * long. From 200 ms without a commit on, the sinks scan for its next match.
   */
  private static final long DELAY_MILLIS = 150;

  /** A thread that waits for a commit does not poll, so a paused sink must not delay it long. */
  private static final long HEDGE_DELAY_MILLIS = 10;

  /** Exceeds the time of a commit under load, so that a busy sink does not get each one twice. */
  private static final long DELAYED_HEDGE_DELAY_MILLIS = 100;

  private static final long TOKEN_CHECK_INTERVAL_MILLIS = 200;

  private final UnaryCaller promptCaller;
  private final UnaryCaller delayedCaller;
  private final String subscription;
  private final Supplier<SubscribeRequest> acceptedRequest;
  private final Consumer<ClientException> fencingListener;
  private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);

  /** Completes with whether the queued commit has waited for all of DELAY_MILLIS. */
  private CompletableFuture<Boolean> delay = CompletableFuture.completedFuture(false);

  private CompletableFuture<Void> tokenCheck = CompletableFuture.completedFuture(null);
  private long nextTokenCheckMillis;
  private boolean isLastCommitQueued;
  private long requestedOffset;
  private HistoryToken historyToken = HistoryToken.getDefaultInstance();

  PositionCommitter(
      NodeChannels channels,
      Duration timeout,
      String subscription,
      Supplier<SubscribeRequest> acceptedRequest,
      Consumer<ClientException> fencingListener) {
    this.fencingListener = fencingListener;
    promptCaller = new UnaryCaller(channels, timeout, 0, HEDGE_DELAY_MILLIS);
    // Spreads the subscribers' commits over the sinks.
    int firstNodeIndex = ThreadLocalRandom.current().nextInt(channels.getNodeCount());
    delayedCaller = new UnaryCaller(channels, timeout, firstNodeIndex, DELAYED_HEDGE_DELAY_MILLIS);
    this.subscription = subscription;
    this.acceptedRequest = acceptedRequest;
  }

  /** Returns a future that completes when the position is at least {@code nextOffset}. */
  synchronized CompletableFuture<Void> commitPosition(
      long nextOffset, HistoryToken token, boolean mayWait) {
    if (nextOffset > requestedOffset) {
      requestedOffset = nextOffset;
      historyToken = token;
    }
    if (!isLastCommitQueued) {
      isLastCommitQueued = true;
      if (mayWait) {
        delay =
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
      lastCommit =
          CompletableFuture.allOf(lastCommit, delay)
              .exceptionally(failure -> null)
              .thenCompose(previous -> startCall());
    }
    return lastCommit.copy();
  }

  /** Commits offset 0, which only a fence makes fail, unless it has done so recently. */
  synchronized void checkReaderToken(long nowMillis) {
    if (tokenCheck.isDone() && nowMillis >= nextTokenCheckMillis) {
      nextTokenCheckMillis = nowMillis + TOKEN_CHECK_INTERVAL_MILLIS;
      tokenCheck =
          callCommit(delayedCaller, createRequest(0, HistoryToken.getDefaultInstance()).build());
    }
  }

  /** Lets a queued commit start without the rest of its delay. */
  synchronized void cancelDelay() {
    delay.complete(false);
  }

  /** Returns a future that completes when the last requested commit has succeeded or failed. */
  synchronized CompletableFuture<Void> getLastCommit() {
    return lastCommit.copy();
  }

  /** Is not coalesced, so the caller must have awaited its commits. */
  CompletableFuture<Void> commitSkip(long nextOffset, HistoryToken token) {
    return callCommit(promptCaller, createRequest(nextOffset, token).setIsSkip(true).build());
  }

  private synchronized CompletableFuture<Void> startCall() {
    isLastCommitQueued = false;
    return callCommit(
        delay.getNow(false) ? delayedCaller : promptCaller,
        createRequest(requestedOffset, historyToken).build());
  }

  private CommitPositionRequest.Builder createRequest(long nextOffset, HistoryToken token) {
    SubscribeRequest accepted = acceptedRequest.get();
    return CommitPositionRequest.newBuilder()
        .setSubscription(subscription)
        .setExpectedCreationToken(accepted.getExpectedCreationToken())
        .addAllShardIndexes(accepted.getShardIndexesList())
        .setReaderToken(accepted.getReaderToken())
        .setNextOffset(nextOffset)
        .setHistoryToken(token);
  }

  private CompletableFuture<Void> callCommit(UnaryCaller caller, CommitPositionRequest request) {
    return caller
        .callMethodAsync(ResultsGrpc.getCommitPositionMethod(), request)
        .<Void>thenApply(response -> null)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure)));
  }

  private Throwable convertFailure(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String message = CallStatuses.describeStatus(status);
    return switch (status.getCode()) {
      case NOT_FOUND -> reportFencing(new UnknownSubscriptionException(subscription));
      case OUT_OF_RANGE -> new OffsetReleasedException(message);
      case ALREADY_EXISTS -> reportFencing(new SubscriberFencedException(message));
      case INVALID_ARGUMENT -> {
        // The subscription was divided or restored, unless this subscriber only inspects shards.
        SubscribeRequest accepted = acceptedRequest.get();
        if (accepted.getShardIndexesCount() == 0 || accepted.getReaderToken() != 0) {
          fencingListener.accept(
              new ClientException(
                  "a commit of subscription '%s' was rejected: %s"
                      .formatted(subscription, message)));
        }
        yield failure;
      }
      default -> failure;
    };
  }

  private ClientException reportFencing(ClientException failure) {
    fencingListener.accept(failure);
    return failure;
  }
}
