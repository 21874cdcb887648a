package io.ecstream.client;

import io.ecstream.client.receiving.SinkSelector;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a subscriber's {@link SinkSelector} on the I/O thread, and queues the results of its calls.
 *
 * <p>The next response is requested only while the queue is not full, so gRPC flow control holds
 * back the sink.
 */
final class SubscribeSession implements SinkSelector.Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscribeSession.class);

  private final NodeChannels channels;
  private final ResultQueue queue;
  private final SubscribeRequest.Builder request;
  private final CompletableFuture<SubscribeRequest> acceptance = new CompletableFuture<>();
  private final SinkSelector selector;
  private @Nullable ClientCall<SubscribeRequest, SubscribeResponse> call;
  private int rejectionCount;
  private boolean isReceiving;
  private boolean isStopped;
  private volatile boolean isFiltered;
  private volatile long failoverCount;
  private volatile String problem = "no response";

  SubscribeSession(NodeChannels channels, SubscribeRequest request) {
    this.channels = channels;
    this.selector = new SinkSelector(channels.getNodeCount(), 0, this);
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
    if (!isStopped) {
      selector.poll(channels.getClockMillis());
    }
  }

  void stopSession(RuntimeException failure) {
    isStopped = true;
    cancelCall();
    queue.recordFailure(failure);
    acceptance.completeExceptionally(failure);
  }

  @Override
  public void openCall(int sinkIndex) {
    var newCall =
        channels.createCall(sinkIndex, ResultsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
    call = newCall;
    newCall.start(new CallListener(newCall), new Metadata());
    newCall.sendMessage(request.build());
    newCall.halfClose();
    requestResponse();
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the I/O thread writes failoverCount.
  public void leaveSink(int sinkIndex, String reason) {
    problem = channels.describeNode(sinkIndex) + ": " + reason;
    if (isReceiving) {
      isReceiving = false;
      failoverCount++;
      LOGGER.info("Subscription '{}' switches sink after {}", request.getSubscription(), problem);
    }
    cancelCall();
  }

  @Override
  public boolean isConnected(int sinkIndex) {
    return channels.isConnected(sinkIndex);
  }

  @Override
  public void replaceConnection(int sinkIndex) {
    channels.replaceConnection(sinkIndex);
  }

  private String describeSink() {
    return channels.describeNode(selector.getSinkIndex());
  }

  private void cancelCall() {
    if (call != null) {
      call.cancel("the subscriber abandoned the call", null);
      call = null;
    }
  }

  private void requestResponse() {
    if (call != null && !queue.isFull() && selector.tryAwaitResponse(channels.getClockMillis())) {
      call.request(1);
    }
  }

  private void handleResponse(SubscribeResponse response) {
    if (SinkSelector.showsProgress(response)) {
      acceptResponse(response);
    } else {
      problem = describeSink() + ": reports that it cannot make progress";
    }
    if (!isStopped) {
      selector.handleResponse(
          response, request.getFirstOffset(), queue.isFull(), channels.getClockMillis());
      requestResponse();
    }
  }

  private void acceptResponse(SubscribeResponse response) {
    isReceiving = true;
    rejectionCount = 0;
    if (!request.hasFirstOffset()) {
      request.setFirstOffset(SinkSelector.getStartOffset(response));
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

  /** Stops the session and returns false unless {@code offset} is the next one. */
  private boolean verifyOffset(long offset) {
    if (offset != request.getFirstOffset()) {
      stopSession(
          new ClientException(
              "%s sent offset %d, expected %d"
                  .formatted(describeSink(), offset, request.getFirstOffset())));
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
      selector.switchSink(description, channels.getClockMillis());
      return;
    }
    String message =
        "%s rejected subscription '%s': %s"
            .formatted(describeSink(), request.getSubscription(), description);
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
