package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.client.sending.RequestSender;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a producer's {@link RequestSender} on the I/O thread, and turns its outcomes into completed
 * futures, the status and exceptions.
 */
final class ProduceSession
    implements SourceStreams.Listener, SendWindow.Listener, RequestSender.Listener<PendingRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProduceSession.class);

  /** How long single events are collected into a request while others are uncommitted. */
  private static final long LINGER_MILLIS = 1;

  /** Below every timeout of the sender but its backoff, so a shorter wait needs no tick. */
  private static final long UNTIMED_WAIT_MILLIS = 20;

  /** The status names a problem after this long without a commit. */
  private static final long PROBLEM_DELAY_MILLIS = 400;

  private final ProducerChannels shared;
  private final NodeChannels channels;
  private final ProducerOwner owner;
  private final long epoch;
  private final SendWindow window;
  private final SourceStreams streams;
  private final RequestSender<PendingRequest> sender;
  private final int preferredIndex;
  private long progressMillis;
  private boolean isRefused;
  private boolean isPollScheduled;
  private boolean isSending = true;
  private boolean isStopped;
  private volatile ProducerStatus status;

  /**
   * Creates a session that {@link #startCalls} starts. For the I/O thread.
   *
   * @param template the producer id and epoch, and the committed sequence and cursor
   */
  ProduceSession(
      ProducerChannels shared,
      ProducerOwner owner,
      ProduceRequest template,
      int maxRequestEvents,
      long maxWindowBytes,
      int preferredIndex) {
    this.shared = shared;
    this.channels = shared.getChannels();
    this.owner = owner;
    this.epoch = template.getEpoch();
    this.status = new ProducerStatus(template.getFirstSequence(), template.getCursor(), 0, 0, "");
    this.window = new SendWindow(template, maxRequestEvents, maxWindowBytes, this);
    this.streams = new SourceStreams(shared, this);
    this.preferredIndex = preferredIndex;
    this.sender =
        new RequestSender<>(
            orderSources(shared.getSourceIndexes()),
            ThreadLocalRandom.current().nextInt(100),
            template.getFirstSequence(),
            streams,
            this,
            channels.getClockNanos());
  }

  void startCalls() {
    shared.addSession(this);
    pollSender();
  }

  boolean hasRequests() {
    return sender.hasRequests();
  }

  void replaceSources(List<Integer> indexes) {
    if (isSending) {
      sender.replaceSources(orderSources(indexes), channels.getClockNanos());
    }
  }

  void identifySource(int sourceIndex, NodeAddress node) {
    if (isSending) {
      sender.identifySource(sourceIndex, node);
    }
  }

  SendWindow getWindow() {
    return window;
  }

  ProducerStatus getStatus() {
    return status;
  }

  long getEpoch() {
    return epoch;
  }

  @Override
  public long getCommittedSequence() {
    return status.committedSequence();
  }

  /** Records that {@code cursor} was committed at {@code sequence}, without events. */
  void recordCursor(long sequence, ByteString cursor) {
    if (status.committedSequence() == sequence) {
      status = status.withCommit(sequence, cursor);
    }
  }

  /** An exception stops only this producer, since others share the tick. */
  void handleTick() {
    try {
      pollAtTick();
    } catch (RuntimeException e) {
      LOGGER.error("Producer '{}' has failed", owner.getProducerId(), e);
      stopWithUnknownOutcome("the producer has failed with " + e);
    }
  }

  private void pollAtTick() {
    if (sender.hasRequests()
        && !isRefused
        && channels.getClockMillis() - progressMillis < UNTIMED_WAIT_MILLIS) {
      return;
    }
    pollSender();
    if (sender.hasRequests()
        && !isRefused
        && channels.getClockMillis() - progressMillis >= PROBLEM_DELAY_MILLIS) {
      status = status.withProblem(describeProblem(sender.getActiveSourceIndex()));
    }
  }

  /** Ends the session; the outcome of its uncommitted events stays unknown. */
  void stopWithUnknownOutcome(String reason) {
    stopSession(
        new UnknownOutcomeException(
            ("%s, so the outcome of the events of producer '%s' from sequence %d on is unknown; open"
                    + " the producer again to learn its committed sequence")
                .formatted(reason, owner.getProducerId(), status.committedSequence())));
  }

  @Override
  public void onRequestsSealed() {
    channels.execute(
        () -> {
          if (!sender.hasRequests()) {
            progressMillis = channels.getClockMillis();
          }
          window.takeRequests().forEach(sender::addRequest);
          pollSender();
        });
  }

  @Override
  public void onBatchOpened() {
    channels.schedule(window::sealBatch, LINGER_MILLIS);
  }

  @Override
  public void onResponse(int sourceIndex, ProduceResponse response) {
    sender.handleResponse(sourceIndex, response, channels.getClockNanos());
    if (response.hasSources() && isSending) {
      shared.recordSources(this, sourceIndex, response.getSources());
    }
    if (sender.hasRequests() || response.getStatus() != ProduceResponse.Status.STATUS_COMMITTED) {
      schedulePoll();
    }
  }

  @Override
  public void onWritable() {
    schedulePoll();
  }

  @Override
  public void onClosed(int sourceIndex, Status closeStatus) {
    sender.handleClose(
        sourceIndex, CallStatuses.describeStatus(closeStatus), channels.getClockNanos());
    if (sourceIndex == sender.getActiveSourceIndex()) {
      status = status.withProblem(describeProblem(sourceIndex));
      if (!CallStatuses.isRetryable(closeStatus)) {
        stopWithUnknownOutcome(status.problem());
      }
    }
    schedulePoll();
  }

  @Override
  public void onCommitted(List<PendingRequest> requests) {
    PendingRequest last = requests.get(requests.size() - 1);
    status = status.withCommit(last.getEndSequence(), last.message().getCursor());
    progressMillis = channels.getClockMillis();
    isRefused = false;
    window.releaseRequests(requests);
    requests.forEach(PendingRequest::completeFutures);
    window.reportCommit(last.getEndSequence());
  }

  @Override
  public void onRefused(String message, boolean isFirst) {
    isRefused = true;
    status = status.withRefusal(isFirst ? "refused: " + message : status.problem());
  }

  @Override
  public void onFailover(int sourceIndex) {
    if (!isRefused) {
      status = status.withFailover(describeProblem(sourceIndex));
      LOGGER.debug(
          "Producer '{}' resends to {} after {}",
          owner.getProducerId(),
          channels.describeNode(sender.getActiveSourceIndex()),
          status.problem());
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback stops the session in every case.
  public void onStopped(ProduceResponse response) {
    if (response.getStatus() == ProduceResponse.Status.STATUS_INVALID) {
      stopSending();
      String reason =
          "the request at sequence %d is invalid: %s"
              .formatted(response.getFirstSequence(), response.getMessage());
      owner.fenceEpoch(epoch).whenComplete((opening, failure) -> reportInvalid(reason, opening));
    } else if (response.hasCommittedSequence()) {
      stopSession(
          new ProducerFencedException(owner.getProducerId(), response.getCommittedSequence()));
    } else {
      stopWithUnknownOutcome(
          "the producer id was deleted, restored from a backup, or opened so often that the final sequence of this instance is no longer recorded (%s)"
              .formatted(response.getMessage()));
    }
  }

  /** With a random order, the producers of a failed source spread over all others. */
  private List<Integer> orderSources(List<Integer> indexes) {
    List<Integer> order = new ArrayList<>(indexes);
    Collections.swap(order, 0, preferredIndex % order.size());
    Collections.shuffle(order.subList(1, order.size()));
    return order;
  }

  private void reportInvalid(String reason, @Nullable OpenProducerResponse opening) {
    if (opening == null
        || !opening.getIsOpened()
        || opening.getCommittedSequence() < getCommittedSequence()) {
      stopWithUnknownOutcome(reason + ". Fencing its earlier attempts failed");
      return;
    }
    List<PendingRequest> committed = sender.removeRequests(opening.getCommittedSequence());
    if (!committed.isEmpty()) {
      onCommitted(committed);
    }
    stopSession(
        new ClientException(
            "%s. Producer '%s' has stopped, and its events from sequence %d on were not committed"
                .formatted(reason, owner.getProducerId(), opening.getCommittedSequence())));
  }

  private String describeProblem(int sourceIndex) {
    return channels.describeNode(sourceIndex)
        + ": "
        + sender.describeProblem(sourceIndex, channels.getClockNanos());
  }

  /** Polls after the responses that have arrived together, so that one bundle follows them. */
  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      channels.execute(this::pollSender);
    }
  }

  private void pollSender() {
    isPollScheduled = false;
    if (isSending) {
      sender.poll(channels.getClockNanos());
      streams.flushBundle();
    }
  }

  private void stopSending() {
    isSending = false;
    streams.cancelCalls();
  }

  private void stopSession(ClientException failure) {
    if (!isStopped) {
      isStopped = true;
      stopSending();
      window.recordFailure(failure).forEach(sender::addRequest);
      sender.removeRequests(Long.MAX_VALUE).forEach(request -> request.failFutures(failure));
      window.releaseFailedRequests();
    }
  }
}
