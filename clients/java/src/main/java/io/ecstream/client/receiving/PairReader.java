package io.ecstream.client.receiving;

import io.ecstream.client.receiving.ResultReceiver.Listener;
import io.ecstream.client.receiving.ResultReceiver.Transport;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a Subscribe call to each sink of a pair, and passes the first copy of each result of the
 * pair, or of one stripe of them, to the merge.
 *
 * <p>One sink sends the results and the other notices. If {@link FetchPolicy} finds announced
 * results late, their sink sends results too, and the loser of that race returns to notices. Under
 * a filter, both sinks send results, except for a large share of the shards. A call changes its
 * kind, or skips ahead, by being replaced with one at the reader's next offset.
 */
final class PairReader {
  private static final Status NO_HEARTBEAT = Status.UNAVAILABLE.withDescription("no heartbeat");
  private static final Status OVERTAKEN =
      Status.CANCELLED.withDescription("another sink delivers sooner");

  private final SinkPair pair;
  private final ResultMerger.Input output;
  private final Transport transport;
  private final Listener listener;
  private final List<SinkCall> calls = new ArrayList<>();
  private final FetchPolicy fetchPolicy = new FetchPolicy();

  /** The reader has passed on all its results below the first_offset of this. */
  private SubscribeRequest.Builder request;

  private boolean usesNotices;

  PairReader(
      SinkPair pair,
      SubscribeRequest request,
      boolean usesNotices,
      ResultMerger.Input output,
      Transport transport,
      Listener listener) {
    this.pair = pair;
    this.request = request.toBuilder();
    this.usesNotices = usesNotices;
    this.output = output;
    this.transport = transport;
    this.listener = listener;
    for (String address : pair.getAddressesList()) {
      calls.add(new SinkCall(new Endpoint(address, request.getStripeIndex())));
    }
    // The first call becomes the sender, so stripes start on alternating sinks.
    Collections.rotate(calls, request.getStripeIndex());
  }

  List<SinkCall> getCalls() {
    return calls;
  }

  int getPairNumber() {
    return pair.getNumber();
  }

  long getNextOffset() {
    return request.getFirstOffset();
  }

  /** Sets the token of later calls. */
  void setHistoryToken(HistoryToken token) {
    request.setHistoryToken(token);
  }

  /** Returns whether the pair has no further result. */
  boolean isFinished() {
    return pair.hasEndOffset() && getNextOffset() >= pair.getEndOffset();
  }

  boolean hasFailed(long nowMillis) {
    return calls.stream().allMatch(call -> call.hasFailed(nowMillis));
  }

  /** Returns whether the reader is too far ahead of another to read responses. */
  boolean isPaused() {
    return output.isFull();
  }

  /**
   * Returns whether the reader needs results, and every sink has failed since its last progress.
   */
  boolean isUnavailable() {
    return !isFinished() && calls.stream().allMatch(call -> call.isUnavailable);
  }

  boolean isUnreachable() {
    return !isFinished() && calls.stream().allMatch(call -> call.isUnreachable);
  }

  /** Returns a call whose sink has refused the next offset, unless another sink may serve it. */
  Optional<SinkCall> findRejectedCall(long nowMillis) {
    for (SinkCall call : calls) {
      if (call.rejection != null && hasFailed(nowMillis)) {
        return Optional.of(call);
      }
    }
    return Optional.empty();
  }

  void closeSilentCalls(long nowMillis) {
    for (SinkCall call : calls) {
      if (call.isProgressCheckDue(nowMillis) && transport.pollProgress(call.endpoint)) {
        call.recordProgress(nowMillis);
      } else if (call.checkTimeout(nowMillis)) {
        transport.cancelCall(call.endpoint);
        transport.replaceConnection(call.endpoint);
        handleClose(call, NO_HEARTBEAT, true);
      }
    }
  }

  void cancelCalls() {
    for (SinkCall call : calls) {
      if (call.isOpen) {
        call.isOpen = false;
        transport.cancelCall(call.endpoint);
      }
    }
  }

  void pollCalls(long nowMillis) {
    if (isFinished()) {
      cancelCalls();
      return;
    }
    for (SinkCall call : calls) {
      if (call.isReopenDue(nowMillis)) {
        // Only a call for results can show that a rejection no longer holds.
        openCall(call, usesNotices && call.rejection == null && hasSender(), nowMillis);
      }
    }
    if (listener.isFull() || output.isFull()) {
      fetchPolicy.clearTarget();
      return;
    }
    if (usesNotices) {
      calls.stream()
          .filter(call -> call.isOpen && call.isNoticesOnly && isFetchCandidate(call))
          .max(Comparator.comparingLong(call -> call.offset))
          .filter(call -> isFetchDue(call, nowMillis))
          .ifPresent(call -> openCall(call, false, nowMillis));
    }
    for (SinkCall call : calls) {
      if (call.tryAwaitResponse(nowMillis)) {
        transport.requestResponse(call.endpoint);
      }
    }
  }

  /**
   * Continues {@code call}, which has fixed the request. The other calls may have started at
   * another position, or on another subscription.
   */
  void acceptCall(SinkCall call, SubscribeRequest accepted, boolean usesNotices, long nowMillis) {
    request = accepted.toBuilder();
    this.usesNotices = usesNotices;
    for (SinkCall other : calls) {
      other.rejection = null;
      if (other.isOpen && !other.equals(call)) {
        openCall(other, usesNotices, nowMillis);
      }
    }
  }

  /** Returns whether {@code response} is a first copy, which {@link #settleRace} must follow. */
  boolean handleResponse(SinkCall call, SubscribeResponse response, long nowMillis) {
    call.offset = response.getNextOffset();
    boolean isDuplicate = call.offset <= getNextOffset();
    if (!isDuplicate || !response.getFiltered().getRows().hasEvents()) {
      output.addResults(
          ResponseDecoder.decodeResults(response, getNextOffset(), call.streamDecoder));
    }
    if (response.getIsNotice() || isDuplicate) {
      if (call.checkLag(getNextOffset(), nowMillis)) {
        openCall(call, call.isNoticesOnly, nowMillis);
      }
      return false;
    }
    call.hasDelivered = true;
    advanceTo(call.offset);
    return true;
  }

  /** Returns the other sinks to notices if {@code call} has won the race. */
  void settleRace(SinkCall call, long nowMillis) {
    if (!usesNotices
        || !fetchPolicy.recordProgress(getNextOffset(), nowMillis)
        || call.isNoticesOnly) {
      return;
    }
    for (SinkCall other : calls) {
      if (other.isOpen && !other.isNoticesOnly && !other.equals(call)) {
        listener.onProblem(other.endpoint.address(), OVERTAKEN, other.hasDelivered);
        openCall(other, true, nowMillis);
      }
    }
  }

  /** Records that the subscriber has every result below {@code offset}, from other readers. */
  void skipTo(long offset) {
    if (offset > getNextOffset()) {
      advanceTo(offset);
      fetchPolicy.recordSkip(offset);
    }
  }

  /**
   * Handles the end of a call. A status counts as a rejection only at the start of a call for the
   * next results: a lagging sink may end an open call wrongly, and another sink may have delivered
   * the offset that this one reports as released.
   */
  void handleClose(SinkCall call, Status status, boolean isRetryable) {
    call.isOpen = false;
    call.isUnavailable = true;
    call.isUnreachable = true;
    if (!isRetryable
        && !call.hasResponse
        && !call.isNoticesOnly
        && call.offset == getNextOffset()) {
      call.rejection = status;
    }
    listener.onProblem(call.endpoint.address(), status, call.hasDelivered);
  }

  private void advanceTo(long offset) {
    request.setFirstOffset(offset);
    output.setMarkOffset(isFinished() ? Long.MAX_VALUE : offset);
    for (SinkCall call : calls) {
      call.rejection = null;
    }
  }

  private boolean hasSender() {
    return calls.stream().anyMatch(call -> call.isAvailable() && !call.isNoticesOnly);
  }

  private boolean isFetchCandidate(SinkCall call) {
    return call.offset > getNextOffset() || call.isAvailable();
  }

  private boolean isFetchDue(SinkCall call, long nowMillis) {
    return !hasSender()
        || (call.offset > getNextOffset() && fetchPolicy.tryStartRace(call.offset, nowMillis));
  }

  private void openCall(SinkCall call, boolean isNoticesOnly, long nowMillis) {
    if (call.isOpen) {
      transport.cancelCall(call.endpoint);
    }
    call.recordOpen(getNextOffset(), isNoticesOnly, nowMillis);
    call.historyToken = request.getHistoryToken();
    transport.openCall(call.endpoint, request.setNoticesOnly(isNoticesOnly).build());
  }
}
