package io.ecstream.client.receiving;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a Subscribe call to every sink, and delivers the first copy of each result in offset order.
 *
 * <p>One sink sends the results and the others notices. If {@link FetchPolicy} finds announced
 * results late, their sink sends results too, and the loser of that race returns to notices. Under
 * a filter, whose scans are further apart than the fetch delay, every sink sends results. A call
 * changes its kind, or skips ahead, by being replaced with one at the subscriber's next offset.
 *
 * <p>Does no I/O, and is not thread-safe. Call {@link #poll} after each other method, and every 10
 * ms. The Python client follows the same rules: see clients/subscriber-traces.txt.
 */
public final class ResultReceiver {
  /** The calls to the sinks, at most one for each. */
  public interface Transport {
    void openCall(int sinkIndex, SubscribeRequest request);

    /** Ends the call without further responses. */
    void cancelCall(int sinkIndex);

    /** Lets the call deliver one more response. */
    void requestResponse(int sinkIndex);

    void replaceConnection(int sinkIndex);
  }

  /** The subscriber. */
  public interface Listener {
    /** Returns whether to hold back further responses. */
    boolean isFull();

    /** Called once, before any results, with the first offset and the creation token. */
    void onAccepted(SubscribeRequest request, boolean isFiltered);

    /** {@code runs} are unpacked, and are the subscription's results up to {@code nextOffset}. */
    void onResults(List<ResultBatch> runs, long nextOffset);

    /** Reports why a sink is not used now. With {@code isFailover}, it was delivering. */
    void onProblem(int sinkIndex, Status status, boolean isFailover);

    /** No sink can continue at the next offset. Call no further method of the receiver. */
    void onStopped(int sinkIndex, Status status);
  }

  private static final Status NO_HEARTBEAT = Status.UNAVAILABLE.withDescription("no heartbeat");
  private static final Status OVERTAKEN =
      Status.CANCELLED.withDescription("another sink delivers sooner");
  private static final Status UNHEALTHY =
      Status.UNAVAILABLE.withDescription("reports that it cannot make progress");

  private final SubscribeRequest.Builder request;
  private final Transport transport;
  private final Listener listener;
  private final List<SinkCall> calls;
  private final FetchPolicy fetchPolicy = new FetchPolicy();
  private boolean isAccepted;
  private boolean isFiltered;

  public ResultReceiver(
      int sinkCount, SubscribeRequest request, Transport transport, Listener listener) {
    this.request =
        request.toBuilder()
            .setAcceptsPackedEvents(true)
            .setAcceptsTextIds(true)
            .setAcceptsFilteredResults(true);
    this.transport = transport;
    this.listener = listener;
    calls = IntStream.range(0, sinkCount).mapToObj(SinkCall::new).toList();
  }

  public void poll(long nowMillis) {
    for (SinkCall call : calls) {
      if (call.hasTimedOut(nowMillis)) {
        transport.cancelCall(call.sinkIndex);
        transport.replaceConnection(call.sinkIndex);
        handleClose(call.sinkIndex, NO_HEARTBEAT, true);
      }
    }
    for (SinkCall call : calls) {
      if (call.rejection != null && calls.stream().allMatch(SinkCall::hasFailed)) {
        listener.onStopped(call.sinkIndex, call.rejection);
        return;
      }
    }
    for (SinkCall call : calls) {
      if (call.isReopenDue(nowMillis)) {
        // Only a call for results can show that a rejection no longer holds.
        openCall(call, usesNotices() && call.rejection == null && hasSender(), nowMillis);
      }
    }
    if (listener.isFull()) {
      fetchPolicy.clearTarget();
      return;
    }
    calls.stream()
        .filter(call -> call.isOpen && call.isNoticesOnly && isFetchCandidate(call))
        .max(Comparator.comparingLong(call -> call.offset))
        .filter(call -> isFetchDue(call, nowMillis))
        .ifPresent(call -> openCall(call, false, nowMillis));
    for (SinkCall call : calls) {
      if (call.tryAwaitResponse(nowMillis)) {
        transport.requestResponse(call.sinkIndex);
      }
    }
  }

  public void handleResponse(int sinkIndex, SubscribeResponse response, long nowMillis) {
    SinkCall call = calls.get(sinkIndex);
    long startOffset = ResultDecoder.getStartOffset(response);
    call.recordResponse();
    call.isUnavailable = !response.getIsHealthy() && startOffset == response.getNextOffset();
    if (call.isUnavailable) {
      listener.onProblem(sinkIndex, UNHEALTHY, false);
    } else {
      call.rejection = null;
    }
    if (!isAccepted) {
      if (call.isUnavailable) {
        return;
      }
      acceptSubscription(call, response, nowMillis);
    }
    if (!response.getIsNotice() && startOffset != call.offset) {
      listener.onStopped(
          sinkIndex,
          Status.INTERNAL.withDescription(
              "sent offset %d, expected %d".formatted(startOffset, call.offset)));
      return;
    }
    call.offset = response.getNextOffset();
    if (!response.getIsNotice() && call.offset > request.getFirstOffset()) {
      deliverResults(call, response, nowMillis);
    } else if (call.checkLag(request.getFirstOffset(), nowMillis)) {
      openCall(call, call.isNoticesOnly, nowMillis);
    }
  }

  /**
   * Handles the end of a call. A status counts as a rejection only at the start of a call for the
   * next results: a lagging sink may end an open call wrongly, and another sink may have delivered
   * the offset that this one reports as released.
   */
  public void handleClose(int sinkIndex, Status status, boolean isRetryable) {
    SinkCall call = calls.get(sinkIndex);
    call.isOpen = false;
    call.isUnavailable = true;
    if (!isRetryable
        && !call.hasResponse
        && !call.isNoticesOnly
        && call.offset == request.getFirstOffset()) {
      call.rejection = status;
    }
    listener.onProblem(sinkIndex, status, call.hasDelivered);
  }

  /** The other calls may have started at another position, or on another subscription. */
  private void acceptSubscription(SinkCall call, SubscribeResponse response, long nowMillis) {
    isAccepted = true;
    isFiltered = response.hasFiltered();
    if (!request.hasFirstOffset()) {
      call.offset = ResultDecoder.getStartOffset(response);
      request.setFirstOffset(call.offset);
    }
    request.setExpectedCreationToken(response.getCreationToken());
    listener.onAccepted(request.build(), isFiltered);
    for (SinkCall other : calls) {
      other.rejection = null;
      if (other.isOpen && other.sinkIndex != call.sinkIndex) {
        openCall(other, usesNotices(), nowMillis);
      }
    }
  }

  private void deliverResults(SinkCall call, SubscribeResponse response, long nowMillis) {
    listener.onResults(
        ResultDecoder.decodeResults(response, request.getFirstOffset()), call.offset);
    request.setFirstOffset(call.offset);
    call.hasDelivered = true;
    boolean isWinner =
        usesNotices() && fetchPolicy.recordProgress(call.offset, nowMillis) && !call.isNoticesOnly;
    for (SinkCall other : calls) {
      other.rejection = null;
      if (isWinner && other.isOpen && !other.isNoticesOnly && other.sinkIndex != call.sinkIndex) {
        listener.onProblem(other.sinkIndex, OVERTAKEN, other.hasDelivered);
        openCall(other, true, nowMillis);
      }
    }
  }

  private boolean usesNotices() {
    return isAccepted && !isFiltered;
  }

  private boolean hasSender() {
    return calls.stream().anyMatch(call -> call.isAvailable() && !call.isNoticesOnly);
  }

  private boolean isFetchCandidate(SinkCall call) {
    return call.offset > request.getFirstOffset() || call.isAvailable();
  }

  private boolean isFetchDue(SinkCall call, long nowMillis) {
    return !hasSender()
        || (call.offset > request.getFirstOffset()
            && fetchPolicy.tryStartRace(call.offset, nowMillis));
  }

  private void openCall(SinkCall call, boolean isNoticesOnly, long nowMillis) {
    if (call.isOpen) {
      transport.cancelCall(call.sinkIndex);
    }
    call.recordOpen(request.getFirstOffset(), isNoticesOnly, nowMillis);
    transport.openCall(call.sinkIndex, request.setNoticesOnly(isNoticesOnly).build());
  }
}
