package io.ecstream.client;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Makes idempotent unary calls on whichever node answers. While a node does not answer, the call is
 * repeated on the next one without cancelling the first, so a slow call still completes.
 */
final class UnaryCaller {
  static final String OLDER_RELEASE_MESSAGE =
      "the cluster runs an older release than this client; stop every node, and start them with this release";

  private static final long DEFAULT_HEDGE_DELAY_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 20;
  private static final long ATTEMPT_TIMEOUT_MILLIS = 5_000;

  /** As an attempt's timeout: it has none, and its progress extends the timeout of the call. */
  private static final long FOLLOWS_PROGRESS = -1;

  /** An upload shows progress only each time that the kernel has sent a part of its buffer. */
  private static final long UPLOAD_HEDGE_DELAY_MILLIS = 2_000;

  private static final SecureRandom TOKEN_GENERATOR = new SecureRandom();

  private final NodeChannels channels;
  private final Duration timeout;
  private final long hedgeDelayMillis;

  /** The node that answered last. The state of a call is confined to the I/O thread. */
  private volatile int firstNodeIndex;

  UnaryCaller(NodeChannels channels, Duration timeout, int firstNodeIndex) {
    this(channels, timeout, firstNodeIndex, DEFAULT_HEDGE_DELAY_MILLIS);
  }

  /** {@code hedgeDelayMillis} is rounded up to a multiple of {@link #RETRY_DELAY_MILLIS}. */
  UnaryCaller(NodeChannels channels, Duration timeout, int firstNodeIndex, long hedgeDelayMillis) {
    this.hedgeDelayMillis = hedgeDelayMillis;
    this.channels = channels;
    this.timeout = timeout;
    this.firstNodeIndex = firstNodeIndex;
  }

  /** Returns a caller whose calls have {@code newTimeout}. */
  UnaryCaller withTimeout(Duration newTimeout) {
    return new UnaryCaller(channels, newTimeout, firstNodeIndex, hedgeDelayMillis);
  }

  /** Returns a random nonzero number by which the cluster recognizes a repeated call. */
  static long createToken() {
    return TOKEN_GENERATOR.nextLong() | 1;
  }

  /** Returns the status code with which a node rejected a call, or UNKNOWN. */
  static Status.Code getRejectionCode(Throwable failure) {
    return Status.fromThrowable(failure).getCode();
  }

  /** Waits for {@code future} and rethrows its failure. */
  static <R> R awaitResult(CompletableFuture<R> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ClientException failure
          ? failure
          : new ClientException("the call failed", e);
    }
  }

  <Q, R> R callMethod(MethodDescriptor<Q, R> method, Q request) throws InterruptedException {
    channels.checkMayBlock();
    return awaitResult(callMethodAsync(method, request));
  }

  /**
   * Calls a method that waits for scoring. Its attempts have the timeout of the call, because a new
   * attempt would also wait for the events that were committed since the first.
   */
  <Q, R> R callWaitingMethod(MethodDescriptor<Q, R> method, Q request) throws InterruptedException {
    channels.checkMayBlock();
    return awaitResult(
        startHedgedCall(method, request, TimeUnit.MILLISECONDS.convert(timeout), hedgeDelayMillis));
  }

  /**
   * Calls a method whose request or response can be large, and which may wait for scoring. The
   * timeout and the hedge delay count from an attempt's last byte of progress.
   */
  <Q extends MessageLite, R> R callBulkMethod(MethodDescriptor<Q, R> method, Q request)
      throws InterruptedException {
    channels.checkMayBlock();
    boolean isUpload = request.getSerializedSize() >= SendMonitor.MIN_BULK_BYTES;
    return awaitResult(
        startHedgedCall(
            method,
            request,
            FOLLOWS_PROGRESS,
            isUpload ? UPLOAD_HEDGE_DELAY_MILLIS : hedgeDelayMillis));
  }

  /** Returns a future that fails only with a {@link ClientException}. */
  <Q, R> CompletableFuture<R> callMethodAsync(MethodDescriptor<Q, R> method, Q request) {
    return startHedgedCall(method, request, ATTEMPT_TIMEOUT_MILLIS, hedgeDelayMillis);
  }

  private <Q, R> CompletableFuture<R> startHedgedCall(
      MethodDescriptor<Q, R> method, Q request, long attemptTimeoutMillis, long delayMillis) {
    HedgedCall<Q, R> call = new HedgedCall<>(method, request, attemptTimeoutMillis, delayMillis);
    channels.executeCall(call::startCall, call.result);
    return call.result;
  }

  private final class HedgedCall<Q, R> {
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final long attemptTimeoutMillis;
    private final long delayMillis;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final Map<Integer, ListenableFuture<R>> attemptsByNode = new HashMap<>();
    private final Map<Integer, TransferProgress> transfersByNode = new HashMap<>();
    private final Map<Integer, String> failuresByNode = new HashMap<>();
    private final long startNanos = System.nanoTime();
    private int nextNodeIndex;
    private long nextAttemptMillis;

    HedgedCall(
        MethodDescriptor<Q, R> method, Q request, long attemptTimeoutMillis, long delayMillis) {
      this.delayMillis = delayMillis;
      this.attemptTimeoutMillis = attemptTimeoutMillis;
      this.method = method;
      this.request = request;
    }

    void startCall() {
      nextNodeIndex = firstNodeIndex;
      pollAttempts();
    }

    private void pollAttempts() {
      for (TransferProgress transfer : transfersByNode.values()) {
        if (transfer.pollProgress()) {
          nextAttemptMillis = channels.getClockMillis() + delayMillis;
        }
      }
      // No attempt starts after the timeout, or repeated uploads could extend it without end.
      boolean isOverdue = Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0;
      if (isOverdue
          && transfersByNode.values().stream()
              .noneMatch(transfer -> transfer.hasProgressWithin(timeout))) {
        result.completeExceptionally(createTimeoutException());
      }
      if (result.isDone()) {
        cancelAttempts();
        return;
      }
      if (!isOverdue && channels.getClockMillis() >= nextAttemptMillis) {
        List<Integer> nodeIndexes = channels.listNodeIndexes();
        int nodeIndex =
            nodeIndexes.stream()
                .filter(index -> index >= nextNodeIndex)
                .findFirst()
                .orElse(nodeIndexes.get(0));
        if (!attemptsByNode.containsKey(nodeIndex)) {
          startAttempt(nodeIndex);
        }
        nextNodeIndex = nodeIndex + 1;
      }
      channels.schedule(this::pollAttempts, RETRY_DELAY_MILLIS);
    }

    private void startAttempt(int nodeIndex) {
      nextAttemptMillis = channels.getClockMillis() + delayMillis;
      CallOptions options;
      if (attemptTimeoutMillis == FOLLOWS_PROGRESS) {
        TransferProgress transfer =
            new TransferProgress(() -> channels.getSendMonitor(nodeIndex).getBulkWriteCount());
        transfersByNode.put(nodeIndex, transfer);
        options = transfer.createCallOptions();
      } else {
        options =
            CallOptions.DEFAULT.withDeadlineAfter(attemptTimeoutMillis, TimeUnit.MILLISECONDS);
      }
      ListenableFuture<R> attempt =
          ClientCalls.futureUnaryCall(channels.createCall(nodeIndex, method, options), request);
      attemptsByNode.put(nodeIndex, attempt);
      attempt.addListener(() -> finishAttempt(nodeIndex, attempt), channels::execute);
    }

    private void finishAttempt(int nodeIndex, ListenableFuture<R> attempt) {
      attemptsByNode.remove(nodeIndex);
      transfersByNode.remove(nodeIndex);
      if (result.isDone()) {
        return;
      }
      try {
        R response = Futures.getDone(attempt);
        firstNodeIndex = nodeIndex;
        cancelAttempts();
        result.complete(response);
      } catch (ExecutionException e) {
        Status status = Status.fromThrowable(e);
        String failure = CallStatuses.describeStatus(status);
        if (CallStatuses.isRetryable(status)) {
          failuresByNode.put(nodeIndex, failure);
          nextAttemptMillis = 0;
        } else {
          if (CallStatuses.isUnknownMethod(status)) {
            failure = OLDER_RELEASE_MESSAGE;
          }
          cancelAttempts();
          result.completeExceptionally(
              new ClientException(
                  "%s rejected %s: %s"
                      .formatted(
                          channels.describeNode(nodeIndex), method.getBareMethodName(), failure),
                  status.asRuntimeException()));
        }
      }
    }

    /** gRPC cancels a call only with {@code mayInterruptIfRunning}. */
    private void cancelAttempts() {
      attemptsByNode.values().forEach(attempt -> attempt.cancel(true));
    }

    private UnknownOutcomeException createTimeoutException() {
      List<String> failures =
          channels.listNodeIndexes().stream()
              .map(
                  index ->
                      channels.describeNode(index)
                          + ": "
                          + failuresByNode.getOrDefault(index, "no response"))
              .toList();
      return new UnknownOutcomeException(
          "no node answered %s within %d ms, so its outcome is unknown; check that the cluster is running. %s"
              .formatted(
                  method.getBareMethodName(), timeout.toMillis(), String.join("; ", failures)));
    }
  }
}
