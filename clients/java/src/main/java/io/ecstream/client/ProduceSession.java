package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a producer's requests to their commit: it sends to the source that {@link SourceSelector}
 * chooses, and resends after a refusal or a failover. Runs on the I/O thread;
 * journal/client-failover.md gives the reasons.
 *
 * <ul>
 *   <li>Refusal: wait until the call has answered everything, back off, then probe with the first
 *       uncommitted request.
 *   <li>The source failed, is unresponsive or unhealthy, or commits nothing: resend to a usable
 *       source. If there is none, stay.
 *   <li>The source is slow, or the preferred one has been usable for a while: stop sending, and
 *       move once nothing is in flight, so that nothing is sent twice.
 * </ul>
 */
final class ProduceSession implements SourceStream.Listener, SendWindow.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProduceSession.class);
  private static final long LINGER_MILLIS = 1;
  private static final long BUNDLE_LINGER_MILLIS = 4;
  private static final long STALL_TIMEOUT_MILLIS = 400;
  private static final int MAX_STALL_DOUBLINGS = 5;
  private static final long MIN_REFUSAL_BACKOFF_MILLIS = 10;
  private static final long MAX_REFUSAL_BACKOFF_MILLIS = 100;

  private final NodeChannels channels;
  private final String producerId;
  private final SendWindow window;
  private final RequestPipeline pipeline;
  private final List<SourceStream> streams;
  private final SourceSelector selector;
  private int unansweredCount;
  private boolean isRefused;
  private long refusalBackoffMillis;
  private long resumeMillis;
  private long lastProgressMillis;
  private int failoverCountSinceCommit;
  private boolean isStopped;
  private volatile ProducerStatus status;

  /**
   * Creates a session that {@link #handleTick} starts.
   *
   * @param template the producer id and epoch, and the committed sequence and cursor
   */
  ProduceSession(
      NodeChannels channels,
      ProduceRequest template,
      int maxRequestEvents,
      long maxWindowBytes,
      int preferredIndex) {
    this.channels = channels;
    this.producerId = template.getProducerId();
    this.status = new ProducerStatus(template.getFirstSequence(), template.getCursor(), 0, 0, "");
    this.window = new SendWindow(template, maxRequestEvents, maxWindowBytes, this);
    this.pipeline = new RequestPipeline(maxWindowBytes);
    this.streams =
        IntStream.range(0, channels.getNodeCount())
            .mapToObj(index -> new SourceStream(channels, index, this))
            .toList();
    this.selector = new SourceSelector(streams, preferredIndex);
  }

  SendWindow getWindow() {
    return window;
  }

  ProducerStatus getStatus() {
    return status;
  }

  /** Records that {@code cursor} was committed at {@code sequence}, without events. */
  void recordCursor(long sequence, ByteString cursor) {
    if (status.committedSequence() == sequence) {
      status = status.withCommit(sequence, cursor);
    }
  }

  void handleTick() {
    if (!isStopped) {
      streams.forEach(SourceStream::handleTick);
      onStateChanged();
    }
  }

  /** Ends the session; the outcome of its uncommitted events stays unknown. */
  void stopWithUnknownOutcome(String reason) {
    stopSession(
        new UnknownOutcomeException(
            ("%s, so the outcome of the events of producer '%s' from sequence %d on is unknown; open"
                    + " the producer again to learn its committed sequence")
                .formatted(reason, producerId, status.committedSequence())));
  }

  @Override
  public void onRequestsSealed(boolean isBusy) {
    if (isBusy) {
      channels.schedule(this::takeSealedRequests, BUNDLE_LINGER_MILLIS);
    } else {
      channels.execute(this::takeSealedRequests);
    }
  }

  @Override
  public void onBatchOpened() {
    channels.schedule(window::sealBatch, LINGER_MILLIS);
  }

  @Override
  public void onStateChanged() {
    if (!isStopped) {
      failOverIfNeeded();
      sendRequests();
    }
  }

  @Override
  public void onResponse(SourceStream stream, ProduceResponse response) {
    if (!stream.equals(selector.getActiveStream())) {
      return;
    }
    unansweredCount--;
    switch (response.getStatus()) {
      case STATUS_COMMITTED -> completeRequests(response.getCommittedSequence());
      case STATUS_FENCED -> handleFencing(response);
      case STATUS_INVALID -> handleInvalidRequest(response);
      default -> handleRefusal(response);
    }
    onStateChanged();
  }

  @Override
  public void onClosed(SourceStream stream, Status closeStatus) {
    if (!stream.equals(selector.getActiveStream())) {
      return;
    }
    status = status.withProblem(stream.describeProblem());
    if (NodeChannels.isRetryable(closeStatus)) {
      restartCall();
      onStateChanged();
    } else {
      stopWithUnknownOutcome(stream.describeProblem());
    }
  }

  private void takeSealedRequests() {
    if (pipeline.isEmpty()) {
      lastProgressMillis = channels.getClockMillis();
    }
    pipeline.addRequests(window.takeRequests());
    onStateChanged();
  }

  private void completeRequests(long committedSequence) {
    List<PendingRequest> requests = pipeline.removeRequests(committedSequence);
    if (requests.isEmpty()) {
      return;
    }
    PendingRequest last = requests.get(requests.size() - 1);
    status = status.withCommit(last.getEndSequence(), last.message().getCursor());
    lastProgressMillis = channels.getClockMillis();
    failoverCountSinceCommit = 0;
    refusalBackoffMillis = 0;
    long byteCount = 0;
    for (PendingRequest request : requests) {
      request.completeFutures();
      byteCount += request.byteCount();
    }
    window.releaseBytes(byteCount, last.getEndSequence());
  }

  private void handleFencing(ProduceResponse response) {
    if (response.hasCommittedSequence()) {
      completeRequests(response.getCommittedSequence());
      stopSession(new ProducerFencedException(producerId, response.getCommittedSequence()));
    } else {
      stopWithUnknownOutcome(
          "the producer id was deleted, or opened so often that the final sequence of this instance is no longer recorded");
    }
  }

  /** Fails only once the requests before the invalid one are committed; until then it is resent. */
  private void handleInvalidRequest(ProduceResponse response) {
    if (response.getFirstSequence() > status.committedSequence()) {
      handleRefusal(response);
      return;
    }
    stopSession(
        new ClientException(
            "the request at sequence %d of producer '%s' is invalid, and nothing from there on was committed: %s"
                .formatted(response.getFirstSequence(), producerId, response.getMessage())));
  }

  private void handleRefusal(ProduceResponse response) {
    selector.clearLag();
    // The later refusals of a call only follow from its first.
    status = status.withRefusal(isRefused ? status.problem() : "refused: " + response.getMessage());
    if (!isRefused) {
      isRefused = true;
      refusalBackoffMillis =
          Math.min(
              MAX_REFUSAL_BACKOFF_MILLIS,
              Math.max(MIN_REFUSAL_BACKOFF_MILLIS, 2 * refusalBackoffMillis));
      resumeMillis = channels.getClockMillis() + refusalBackoffMillis;
      pipeline.startProbing();
    }
  }

  private void failOverIfNeeded() {
    long stallTimeoutMillis =
        STALL_TIMEOUT_MILLIS << Math.min(failoverCountSinceCommit, MAX_STALL_DOUBLINGS);
    boolean isStalled =
        !pipeline.isEmpty() && channels.getClockMillis() - lastProgressMillis >= stallTimeoutMillis;
    selector.checkLag(
        status.committedSequence(), pipeline.getEndSequence(), channels.getClockMillis());
    Optional<SourceStream> target =
        selector.findFailoverTarget(isStalled, channels.getClockMillis());
    if (target.isPresent()) {
      failOver(target.get());
    } else if (isStalled && refusalBackoffMillis == 0) {
      status = status.withProblem(selector.getActiveStream().describeProblem());
    }
  }

  private void failOver(SourceStream target) {
    if (refusalBackoffMillis == 0) {
      String problem = selector.getActiveStream().describeProblem();
      LOGGER.info(
          "Producer '{}' resends to {} after {}",
          producerId,
          channels.describeNode(target.getNodeIndex()),
          problem);
      status = status.withFailover(problem);
    }
    if (!pipeline.isEmpty() && failoverCountSinceCommit++ > 0) {
      pipeline.startProbing();
    }
    SourceStream previousStream = selector.getActiveStream();
    selector.selectStream(target, channels.getClockMillis());
    previousStream.cancelCall();
    lastProgressMillis = channels.getClockMillis();
    restartCall();
  }

  private void restartCall() {
    pipeline.rewindRequests();
    unansweredCount = 0;
    isRefused = false;
  }

  private void sendRequests() {
    if (isRefused) {
      if (unansweredCount > 0 || channels.getClockMillis() < resumeMillis) {
        return;
      }
      restartCall();
    }
    Optional<SourceStream> target = selector.findMoveTarget(channels.getClockMillis());
    if (target.isPresent()) {
      if (unansweredCount > 0) {
        return;
      }
      selector.selectStream(target.get(), channels.getClockMillis());
      restartCall();
    }
    while (pipeline.canSend() && selector.getActiveStream().isWritable()) {
      ProduceRequest message = pipeline.takeNextMessage();
      selector.getActiveStream().sendRequest(message);
      unansweredCount += 1 + message.getBundledRequestsCount();
    }
  }

  private void stopSession(ClientException failure) {
    if (isStopped) {
      return;
    }
    isStopped = true;
    streams.forEach(SourceStream::cancelCall);
    pipeline.addRequests(window.recordFailure(failure));
    pipeline.removeRequests(Long.MAX_VALUE).forEach(request -> request.failFutures(failure));
  }
}
