package io.ecstream.client;

import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one Subscribe call open, and moves it to another sink at the same offset when it fails, is
 * unresponsive, lags or reports that it is unhealthy. Runs on the I/O thread.
 *
 * <p>The next response is requested only while the queue is not full, so gRPC flow control holds
 * back the sink. Inactivity counts only while a response is requested.
 */
final class SubscribeSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscribeSession.class);
  private static final long REOPEN_DELAY_MILLIS = 20;
  private static final int MAX_INACTIVITY_DOUBLINGS = 3;
  private static final long BACKOFF_RESET_MILLIS = 3_000;

  private final NodeChannels channels;
  private final ResultQueue queue;
  private final SubscribeRequest.Builder request;
  private final CompletableFuture<SubscribeRequest> acceptance = new CompletableFuture<>();
  private final SinkLagDetector lagDetector = new SinkLagDetector();
  private final ResultDelayDetector delayDetector = new ResultDelayDetector();
  private final SlowLinkDetector linkDetector = new SlowLinkDetector();
  private @Nullable ClientCall<SubscribeRequest, SubscribeResponse> call;
  private int nodeIndex;
  private boolean isAwaitingResponse;
  private long openedMillis = -REOPEN_DELAY_MILLIS;
  private long requestedMillis;
  private int inactivityDoublingCount;
  private int rejectionCount;
  private boolean isReceiving;
  private boolean isStopped;
  private volatile boolean isFiltered;
  private volatile long failoverCount;
  private volatile String problem = "no response";

  SubscribeSession(NodeChannels channels, SubscribeRequest request) {
    this.channels = channels;
    this.queue = new ResultQueue(() -> channels.execute(this::requestResponse));
    this.request =
        request.toBuilder()
            .setAcceptsPackedEvents(true)
            .setAcceptsTextIds(true)
            .setAcceptsFilteredResults(true);
  }

  ResultQueue getQueue() {
    return queue;
  }

  /** Completes when a sink accepts the call, with its first offset and creation token. */
  CompletableFuture<SubscribeRequest> getAcceptance() {
    return acceptance;
  }

  boolean isFiltered() {
    return isFiltered;
  }

  long getFailoverCount() {
    return failoverCount;
  }

  String getProblem() {
    return problem;
  }

  void handleTick() {
    long nowMillis = channels.getClockMillis();
    if (call == null) {
      openCallIfDue();
      return;
    }
    if (nowMillis - openedMillis >= BACKOFF_RESET_MILLIS) {
      inactivityDoublingCount = 0;
    }
    if (isFiltered) {
      // Heartbeats are less frequent, and hundreds of subscribers would reconnect at once.
      inactivityDoublingCount = Math.max(1, inactivityDoublingCount);
    }
    long inactivityMillis = isAwaitingResponse ? nowMillis - requestedMillis : 0;
    if (inactivityMillis >= NodeChannels.CONNECTION_TIMEOUT_MILLIS) {
      channels.replaceConnection(nodeIndex);
      switchSink("no heartbeat");
    } else if (inactivityMillis >= NodeChannels.INACTIVITY_TIMEOUT_MILLIS << inactivityDoublingCount
        && hasAlternative()) {
      // A large response on a slow link looks like inactivity, so repeated timeouts get longer.
      inactivityDoublingCount = Math.min(MAX_INACTIVITY_DOUBLINGS, inactivityDoublingCount + 1);
      channels.replaceConnection(nodeIndex);
      switchSink("no heartbeat");
    }
  }

  void stopSession(RuntimeException failure) {
    isStopped = true;
    cancelCall();
    queue.recordFailure(failure);
    acceptance.completeExceptionally(failure);
  }

  private boolean hasAlternative() {
    return findConnectedAlternative().isPresent();
  }

  private OptionalInt findConnectedAlternative() {
    int nodeCount = channels.getNodeCount();
    return IntStream.range(1, nodeCount)
        .map(step -> (nodeIndex + step) % nodeCount)
        .filter(channels::isConnected)
        .findFirst();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the I/O thread writes failoverCount.
  private void switchSink(String reason) {
    problem = channels.describeNode(nodeIndex) + ": " + reason;
    if (isReceiving) {
      isReceiving = false;
      failoverCount++;
      LOGGER.info("Subscription '{}' switches sink after {}", request.getSubscription(), problem);
    }
    cancelCall();
    nodeIndex = findConnectedAlternative().orElse((nodeIndex + 1) % channels.getNodeCount());
    openCallIfDue();
  }

  private void cancelCall() {
    if (call != null) {
      call.cancel("the subscriber abandoned the call", null);
      call = null;
    }
    isAwaitingResponse = false;
  }

  private void openCallIfDue() {
    if (isStopped || channels.getClockMillis() - openedMillis < REOPEN_DELAY_MILLIS) {
      return;
    }
    var newCall =
        channels.createCall(nodeIndex, ResultsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
    call = newCall;
    lagDetector.restartMeasurement();
    delayDetector.restartMeasurement();
    linkDetector.restartMeasurement();
    openedMillis = channels.getClockMillis();
    newCall.start(new CallListener(newCall), new Metadata());
    newCall.sendMessage(request.build());
    newCall.halfClose();
    requestResponse();
  }

  private void requestResponse() {
    if (call != null && !isAwaitingResponse && !queue.isFull()) {
      isAwaitingResponse = true;
      requestedMillis = channels.getClockMillis();
      call.request(1);
    }
  }

  private void handleResponse(SubscribeResponse response) {
    isAwaitingResponse = false;
    if (response.getIsHealthy()
        || response.getBatchesCount() > 0
        || getStartOffset(response) < response.getNextOffset()) {
      acceptResponse(response);
      checkLag(response);
    } else if (channels.getClockMillis() - openedMillis >= NodeChannels.INACTIVITY_TIMEOUT_MILLIS
        && hasAlternative()) {
      switchSink("reports that it cannot make progress");
    } else {
      problem = channels.describeNode(nodeIndex) + ": reports that it cannot make progress";
    }
    requestResponse();
  }

  /** Leaves a sink whose results are late, unless the application is the cause. */
  private void checkLag(SubscribeResponse response) {
    long nowMillis = channels.getClockMillis();
    if (queue.isFull() || isStopped) {
      lagDetector.restartMeasurement();
      delayDetector.restartMeasurement();
      linkDetector.restartMeasurement();
    } else if (lagDetector.recordResponse(
            request.getFirstOffset(), response.getEndOffset(), nowMillis)
        && hasAlternative()) {
      switchSink("results lag behind the commits");
    } else if (delayDetector.recordResponse(response, nowMillis) && hasAlternative()) {
      switchSink("results are suddenly delayed");
    } else if (linkDetector.recordResponse(response, nowMillis) && hasAlternative()) {
      switchSink("its link is slower than the results");
    }
  }

  private void acceptResponse(SubscribeResponse response) {
    isReceiving = true;
    rejectionCount = 0;
    if (!request.hasFirstOffset()) {
      request.setFirstOffset(getStartOffset(response));
    }
    if (!request.hasExpectedCreationToken()) {
      acceptance.complete(request.setExpectedCreationToken(response.getCreationToken()).build());
    }
    if (response.hasFiltered() && verifyOffset(response.getFiltered().getStartOffset())) {
      isFiltered = true;
      request.setFirstOffset(response.getNextOffset());
      queue.addFilteredRuns(
          FilteredResultsDecoder.decodeRuns(response.getFiltered()), response.getNextOffset());
    }
    for (ResultBatch message : response.getBatchesList()) {
      if (!verifyOffset(message.getFirstOffset())) {
        return;
      }
      ResultColumns batch = new ResultColumns(EventPacker.unpackResults(message));
      request.setFirstOffset(batch.getNextOffset());
      queue.addBatch(batch);
    }
  }

  private static long getStartOffset(SubscribeResponse response) {
    if (response.hasFiltered()) {
      return response.getFiltered().getStartOffset();
    }
    return response.getBatchesCount() > 0
        ? response.getBatches(0).getFirstOffset()
        : response.getNextOffset();
  }

  /** Stops the session and returns false unless {@code offset} is the next one. */
  private boolean verifyOffset(long offset) {
    if (offset != request.getFirstOffset()) {
      stopSession(
          new ClientException(
              "%s sent offset %d, expected %d"
                  .formatted(channels.describeNode(nodeIndex), offset, request.getFirstOffset())));
    }
    return !isStopped;
  }

  /**
   * A lagging sink may end an open call wrongly, but it rejects a new one only on current state.
   */
  private void handleClose(Status status) {
    call = null;
    String description = NodeChannels.describeStatus(status);
    if (NodeChannels.isRetryable(status) || ++rejectionCount < channels.getNodeCount()) {
      switchSink(description);
      return;
    }
    String message =
        "%s rejected subscription '%s': %s"
            .formatted(channels.describeNode(nodeIndex), request.getSubscription(), description);
    stopSession(
        switch (status.getCode()) {
          case NOT_FOUND -> new UnknownSubscriptionException(request.getSubscription());
          case OUT_OF_RANGE -> new OffsetReleasedException(message);
          default -> new ClientException(message);
        });
  }

  /** Ignores the late callbacks of a cancelled call. */
  @SuppressWarnings("ReferenceEquality") // Calls are compared by identity.
  private final class CallListener extends ClientCall.Listener<SubscribeResponse> {
    private final ClientCall<SubscribeRequest, SubscribeResponse> ownCall;

    CallListener(ClientCall<SubscribeRequest, SubscribeResponse> ownCall) {
      this.ownCall = ownCall;
    }

    @Override
    public void onMessage(SubscribeResponse response) {
      if (call == ownCall) {
        handleResponse(response);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (call == ownCall) {
        handleClose(status);
      }
    }
  }
}
