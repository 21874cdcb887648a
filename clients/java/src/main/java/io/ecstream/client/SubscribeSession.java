package io.ecstream.client;

import io.ecstream.client.receiving.Endpoint;
import io.ecstream.client.receiving.ResultReceiver;
import io.ecstream.client.receiving.ResultRun;
import io.ecstream.client.receiving.StripePolicy;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a subscriber's {@link ResultReceiver} on the I/O thread, and queues its results.
 *
 * <p>The next response is requested only while the queue is not full, so gRPC flow control holds
 * back the sinks.
 */
final class SubscribeSession implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscribeSession.class);

  /** Under a filter, a tick only reopens a failed call: a notice starts any fetch. */
  private static final int TICKS_PER_FILTERED_POLL = 5;

  private final NodeChannels channels;
  private final String subscription;
  private final ResultQueue queue;
  private final ResultReceiver receiver;
  private final CompletableFuture<SubscribeRequest> acceptance = new CompletableFuture<>();
  private final Map<Endpoint, CallListener> calls = new HashMap<>();
  private long tickCount;
  private boolean isStopped;
  private boolean isPollScheduled;
  private boolean isWatchingSinks;
  private boolean hasBeenFull;
  private long firstSkippedOffset = Long.MAX_VALUE;
  private List<String> activeSinks = List.of();
  private volatile boolean isFiltered;
  private volatile @Nullable ClientException fencing;
  private volatile long failoverCount;
  private volatile List<String> unreachableSinks = List.of();
  private volatile String problem = "no response";

  SubscribeSession(NodeChannels channels, SubscribeRequest request) {
    this.channels = channels;
    this.subscription = request.getSubscription();
    this.receiver =
        new ResultReceiver(channels.listAddresses(), request, new StripePolicy(), this, this);
    this.queue = new ResultQueue(() -> channels.execute(this::pollReceiver));
  }

  ResultQueue getQueue() {
    return queue;
  }

  /** Completes when a sink accepts the call, with its first offset and creation token. */
  CompletableFuture<SubscribeRequest> getAcceptance() {
    return acceptance;
  }

  /** Throws once the subscriber is fenced, since its queued results belong to the next reader. */
  void checkFencing() {
    ClientException failure = fencing;
    if (failure != null) {
      throw failure;
    }
  }

  /** Stops the session, since a commit has found that its results belong to another reader. */
  void recordFencing(ClientException failure) {
    fencing = failure;
    channels.execute(() -> stopSession(failure));
  }

  /** Returns whether the end of a call may be waiting behind responses that are not requested. */
  boolean isBackedUp() {
    boolean wasFull = hasBeenFull;
    hasBeenFull = false;
    return !isStopped && acceptance.isDone() && (wasFull || queue.isFull());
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

  List<String> listUnreachableSinks() {
    return unreachableSinks;
  }

  void handleTick() {
    if (isFiltered && tickCount++ % TICKS_PER_FILTERED_POLL != 0) {
      return;
    }
    // A call that is not read delivers no list of the pairs, and its sink may be removed meanwhile.
    if (!isWatchingSinks && queue.isFull()) {
      isWatchingSinks = true;
      SinkWatcher.startWatching(channels, this::recordActiveSinks);
    }
    if (!isStopped) {
      receiver.addSinks(activeSinks, getNowMillis());
      receiver.addSinks(channels.listConnectedAddresses(), getNowMillis());
    }
    pollReceiver();
    unreachableSinks = receiver.listUnreachableSinks();
    // Thousands of filtered subscribers may dial one failed sink, while its peer serves them.
    channels.setReconnectsLazily(isFiltered && unreachableSinks.isEmpty());
  }

  void pollReceiver() {
    if (!isStopped) {
      receiver.poll(getNowMillis());
    }
  }

  void stopSession(RuntimeException failure) {
    isStopped = true;
    List.copyOf(calls.keySet()).forEach(this::cancelCall);
    if (failure instanceof SubscriberFencedException exception) {
      fencing = exception;
    }
    queue.recordFailure(failure);
    acceptance.completeExceptionally(failure);
  }

  @Override
  public void setSinks(List<String> addresses) {
    channels.setNodes(Stream.concat(addresses.stream(), activeSinks.stream()).distinct().toList());
  }

  @Override
  public void openCall(Endpoint endpoint, SubscribeRequest request) {
    ResponseProgress progress = new ResponseProgress();
    var call =
        channels.createCall(
            channels.getNodeIndex(endpoint.address()),
            endpoint.stripeIndex(),
            ResultsGrpc.getSubscribeMethod(),
            progress.createCallOptions());
    CallListener listener = new CallListener(endpoint, call, progress);
    calls.put(endpoint, listener);
    call.start(listener, new Metadata());
    call.sendMessage(request);
    call.halfClose();
  }

  @Override
  public void cancelCall(Endpoint endpoint) {
    channels.cancelCall(
        Objects.requireNonNull(calls.remove(endpoint)).call, "the subscriber abandoned the call");
  }

  @Override
  public void requestResponse(Endpoint endpoint) {
    Objects.requireNonNull(calls.get(endpoint)).call.request(1);
  }

  @Override
  public boolean pollProgress(Endpoint endpoint) {
    return Objects.requireNonNull(calls.get(endpoint)).progress.pollProgress();
  }

  @Override
  public void replaceConnection(Endpoint endpoint) {
    channels.replaceConnection(channels.getNodeIndex(endpoint.address()), endpoint.stripeIndex());
  }

  @Override
  public boolean isFull() {
    return queue.isFull();
  }

  @Override
  public void onAccepted(SubscribeRequest request, boolean isFiltered) {
    this.isFiltered = isFiltered;
    // The receiver is past any skipped offsets at its start, but the subscriber has yet to poll
    // them.
    acceptance.complete(
        request.toBuilder()
            .setFirstOffset(Math.min(firstSkippedOffset, request.getFirstOffset()))
            .build());
  }

  @Override
  public void onResults(List<ResultRun> runs, long nextOffset) {
    queue.addResults(runs, nextOffset, receiver.getHistoryToken());
    hasBeenFull |= queue.isFull();
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the I/O thread writes failoverCount.
  public void onProblem(String address, Status status, boolean isFailover) {
    problem =
        channels.describeNode(channels.getNodeIndex(address))
            + ": "
            + CallStatuses.describeStatus(status);
    if (isFailover) {
      failoverCount++;
      LOGGER.debug("Subscription '{}' leaves {}", subscription, problem);
    }
  }

  @Override
  public void onStopped(String address, Status status) {
    Optional<OffsetRange> skipped = SkippedOffsets.findRange(status);
    if (skipped.isPresent()) {
      firstSkippedOffset = Math.min(firstSkippedOffset, skipped.get().getFirstOffset());
      queue.addSkippedRange(skipped.get(), receiver.getHistoryToken());
      receiver.continueAfterSkip(skipped.get().getEndOffset());
      return;
    }
    String message =
        "%s rejected subscription '%s': %s"
            .formatted(
                channels.describeNode(channels.getNodeIndex(address)),
                subscription,
                CallStatuses.describeStatus(status));
    stopSession(
        switch (status.getCode()) {
          case NOT_FOUND -> new UnknownSubscriptionException(subscription);
          case OUT_OF_RANGE -> new OffsetReleasedException(message);
          case ALREADY_EXISTS -> new SubscriberFencedException(message);
          default -> new ClientException(message);
        });
  }

  private void recordActiveSinks(List<String> addresses) {
    activeSinks = addresses;
    setSinks(receiver.listSinks());
  }

  /** A poll visits every call, so the responses that have arrived together share one. */
  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      channels.execute(
          () -> {
            isPollScheduled = false;
            pollReceiver();
          });
    }
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(channels.getClockNanos());
  }

  /** Ignores the late callbacks of a cancelled call. */
  private final class CallListener extends ClientCall.Listener<SubscribeResponse> {
    private final Endpoint endpoint;
    private final ClientCall<SubscribeRequest, SubscribeResponse> call;
    private final ResponseProgress progress;

    CallListener(
        Endpoint endpoint,
        ClientCall<SubscribeRequest, SubscribeResponse> call,
        ResponseProgress progress) {
      this.endpoint = endpoint;
      this.call = call;
      this.progress = progress;
    }

    @Override
    public void onMessage(SubscribeResponse response) {
      if (equals(calls.get(endpoint))) {
        receiver.handleResponse(endpoint, response, getNowMillis());
        schedulePoll();
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (calls.remove(endpoint, this)) {
        receiver.handleClose(endpoint, status, CallStatuses.isRetryable(status));
        pollReceiver();
      }
    }
  }
}
