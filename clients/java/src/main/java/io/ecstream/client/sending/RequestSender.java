package io.ecstream.client.sending;

import io.ecstream.protocol.HedgePolicy;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import io.ecstream.protocol.v1.SourceWeight;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Drives a producer's requests to their commit. It keeps calls to two working sources ({@link
 * SourceCallSet}), and sends to one, the active source. When that changes, every uncommitted
 * request that the new call lacks is repeated there. Nothing is cancelled, and the first commit
 * counts. The active source changes:
 *
 * <ul>
 *   <li>if it is unhealthy or has no unanswered request, to the one that {@link HedgePolicy}
 *       selects;
 *   <li>as a hedge, if the policy finds its oldest request late, or the source stalls or is silent;
 *   <li>to the assigned source, once that has answered everything and is not clearly slower.
 * </ul>
 *
 * <p>The assigned source is the first usable one by rank: the producer's order of preference, with
 * those sources last whose {@link SourceWeight} is too low for it.
 *
 * <p>After a refusal it backs off and probes with one request. journal/client-failover.md gives the
 * reasons, and clients/producer-traces.txt examples that the Python client passes too.
 *
 * <p>Does no I/O, and is not thread-safe. Call {@link #poll} after other calls, and every 10 ms.
 */
public final class RequestSender<R extends RequestSender.Request> {
  private static final int MAX_ATTEMPT_COUNT = 4096;
  private static final int LIMIT_INCREASE_PER_COMMIT = 3;
  private static final long MIN_BACKOFF_NANOS = 10_000_000;
  private static final long MAX_BACKOFF_NANOS = 100_000_000;

  /** Such a hedge has no budget, and in an overload every source can be silent in turn. */
  private static final long SILENCE_HEDGE_INTERVAL_NANOS = 1_000_000_000;

  /** Has the same events and boundaries in every attempt. */
  public interface Request {
    long getFirstSequence();

    long getEndSequence();

    /** Returns the serialized size, which counts against a call's credit. */
    long getByteCount();
  }

  /** The calls to the sources. Its methods must not call the sender. */
  public interface Transport<R> {
    void openCall(int sourceIndex);

    /** Ends the call without further responses, and closes its connection. */
    void abortCall(int sourceIndex);

    /** Like {@link #abortCall}, for a call that is not needed. Its connection may be working. */
    default void releaseCall(int sourceIndex) {
      abortCall(sourceIndex);
    }

    /** Returns whether a call would fail at once, while the transport reconnects by itself. */
    default boolean isUnreachable(int sourceIndex) {
      return false;
    }

    /**
     * Returns whether a producer that has a usable call may open another now. A source's failure
     * ends thousands of calls at once, and their replacement must not delay the requests.
     */
    default boolean tryReserveOpening() {
      return true;
    }

    /** Returns whether later calls use another connection than this open one. */
    default boolean isConnectionReplaced(int sourceIndex) {
      return false;
    }

    /** Returns whether the connection of this open call has a backlog of other calls' messages. */
    default boolean isCongested(int sourceIndex, long nowNanos) {
      return false;
    }

    /** Returns how long the messages on the connection of this open call wait for the link. */
    default long getQueueDelayNanos(int sourceIndex, long nowNanos) {
      return 0;
    }

    /**
     * Returns when the source last received bytes that this open call has waited behind, or {@link
     * Long#MIN_VALUE}.
     */
    default long getTransferNanos(int sourceIndex) {
      return Long.MIN_VALUE;
    }

    /** Returns false, and sends nothing, if the call's buffer is full. */
    boolean trySend(int sourceIndex, R request);
  }

  /** Receives the outcomes. */
  public interface Listener<R> {
    void onCommitted(List<R> requests);

    /** An attempt was refused; {@code isFirst} is false if that only follows from another. */
    void onRefused(String message, boolean isFirst);

    /** The producer has left {@code sourceIndex}, because it has failed or is late. */
    void onFailover(int sourceIndex);

    /**
     * The producer is fenced, or its first uncommitted request is invalid; stop using the sender.
     * An attempt on a call that has ended can still commit an invalid request, after a job update.
     * So only fencing the epoch tells which events are committed.
     */
    void onStopped(ProduceResponse response);
  }

  private final Transport<R> transport;
  private final Listener<R> listener;
  private final HedgePolicy policy;
  private final SourceCallSet calls;

  /** The uncommitted requests, by first sequence. */
  private final Map<Long, R> requests = new HashMap<>();

  private SourceCall activeCall;
  private long committedSequence;

  /** The end of the requests that have been sent at least once. */
  private long sentSequence;

  private int attemptLimit = MAX_ATTEMPT_COUNT;
  private long backoffNanos;
  private long resumeNanos;
  private long nextSilenceHedgeNanos;

  /**
   * Creates a sender without requests.
   *
   * @param sourceOrder the index of every source, by preference. Removed sources leave gaps
   * @param weightThreshold a random number from 0 to 99; see {@link SourceWeight}
   */
  public RequestSender(
      List<Integer> sourceOrder,
      int weightThreshold,
      long committedSequence,
      Transport<R> transport,
      Listener<R> listener,
      long nowNanos) {
    this.committedSequence = committedSequence;
    this.transport = transport;
    this.listener = listener;
    policy = new HedgePolicy(Collections.max(sourceOrder) + 1, nowNanos);
    calls = new SourceCallSet(sourceOrder, weightThreshold, nowNanos);
    activeCall = calls.listCalls().get(0);
    resumeNanos = nowNanos;
    nextSilenceHedgeNanos = nowNanos;
  }

  /**
   * Uses only the sources of {@code sourceOrder} from now on. An added one gets no request before
   * its first heartbeat.
   */
  public void replaceSources(List<Integer> sourceOrder, long nowNanos) {
    policy.addPeersUpTo(Collections.max(sourceOrder) + 1, nowNanos);
    calls.replaceSources(sourceOrder, transport::abortCall, nowNanos);
  }

  /** Records which node a source index reaches, as the sources' lists say. */
  public void identifySource(int sourceIndex, NodeAddress node) {
    SourceCall call = calls.getCall(sourceIndex);
    if (!call.getSourceId().equals(node.getId()) || !call.getZone().equals(node.getZone())) {
      call.identifySource(node.getId(), node.getZone());
      calls.rankCalls();
    }
  }

  /** Adds the request that follows the previous one. */
  public void addRequest(R request) {
    requests.put(request.getFirstSequence(), request);
    // Counted now, because a slow source completes too few requests to earn a hedge in time.
    policy.recordCompletedItems(1);
  }

  public boolean hasRequests() {
    return !requests.isEmpty();
  }

  public int getActiveSourceIndex() {
    return activeCall.sourceIndex;
  }

  /** Returns the likely reason why a source commits nothing. */
  public String describeProblem(int sourceIndex, long nowNanos) {
    return calls.getCall(sourceIndex).describeProblem(nowNanos);
  }

  /** Removes and returns the requests that end at or before {@code sequence}. */
  public List<R> removeRequests(long sequence) {
    List<R> removed = new ArrayList<>();
    for (R request = requests.get(committedSequence);
        request != null && request.getEndSequence() <= sequence;
        request = requests.get(committedSequence)) {
      requests.remove(committedSequence);
      committedSequence = request.getEndSequence();
      removed.add(request);
    }
    return removed;
  }

  /** Handles one response other than STATUS_RECEIVING; the caller unbundles them. */
  public void handleResponse(int sourceIndex, ProduceResponse response, long nowNanos) {
    SourceCall call = calls.getCall(sourceIndex);
    recordStall(call, nowNanos);
    Status status = response.getStatus();
    if (status == Status.STATUS_HEARTBEAT) {
      if (call.isReconnecting()) {
        // The failure lasted until now, and a source that has just started is still slow.
        policy.recordFailure(sourceIndex, nowNanos);
      }
      List<SourceWeight> previousWeights = call.getReportedWeights();
      call.recordHeartbeat(response, nowNanos);
      if (!previousWeights.equals(call.getReportedWeights())) {
        calls.rankCalls();
      }
      if (response.getIsThrottled()) {
        policy.recordActivity(sourceIndex, nowNanos);
      }
      return;
    }
    boolean wasRefusing = call.isRefusing();
    boolean isCommitted = status == Status.STATUS_COMMITTED;
    SourceCall.Attempt attempt =
        call.recordAnswer(response.getFirstSequence(), !isCommitted, nowNanos);
    if (isCommitted && attempt != null && call.isLatencySample(attempt)) {
      policy.recordProgress(sourceIndex, nowNanos - attempt.sentNanos(), nowNanos);
    } else {
      policy.recordActivity(sourceIndex, nowNanos);
    }
    if (!call.isIdle()) {
      policy.recordSend(sourceIndex, nowNanos);
    }
    completeRequests(response.getCommittedSequence());
    if (status == Status.STATUS_FENCED
        || (status == Status.STATUS_INVALID
            && response.getFirstSequence() == committedSequence
            && calls.listCalls().stream()
                .noneMatch(other -> other.hasAttempt(committedSequence)))) {
      listener.onStopped(response);
    } else if (!isCommitted && response.getFirstSequence() >= committedSequence) {
      // A source that returns from a fault refuses requests that another has committed meanwhile.
      handleRefusal(call, response.getMessage(), !wasRefusing, nowNanos);
    }
  }

  /** Handles the end of a call, whose requests will not be answered but may still commit. */
  public void handleClose(int sourceIndex, String reason, long nowNanos) {
    calls.getCall(sourceIndex).recordClose(reason, nowNanos);
    calls.rankCalls();
    policy.recordFailure(sourceIndex, nowNanos);
  }

  public void poll(long nowNanos) {
    boolean hasUsableCall = calls.hasUsableCall(nowNanos);
    // An outage of all sources must not make every idle producer call all of them.
    calls.markNeededCalls(activeCall, hasRequests() || hasUsableCall, nowNanos);
    for (SourceCall call : calls.listCalls()) {
      recordStall(call, nowNanos);
      if (call.tryOpen(transport, !hasUsableCall, nowNanos)) {
        transport.openCall(call.sourceIndex);
      } else if (call.tryRelease(transport, nowNanos)) {
        transport.releaseCall(call.sourceIndex);
        calls.rankCalls();
      } else if (call.checkTimeout(transport, nowNanos)) {
        transport.abortCall(call.sourceIndex);
        handleClose(call.sourceIndex, "no response", nowNanos);
      }
    }
    if (hasRequests() && nowNanos >= resumeNanos) {
      selectSource(nowNanos);
      sendRequests(nowNanos);
    }
  }

  private void recordStall(SourceCall call, long nowNanos) {
    long stallNanos = call.getStallNanos(nowNanos);
    if (stallNanos > 0) {
      call.recordStall(nowNanos);
      policy.recordStall(call.sourceIndex, stallNanos, nowNanos);
    }
  }

  private void completeRequests(long sequence) {
    List<R> committed = removeRequests(sequence);
    if (!committed.isEmpty()) {
      attemptLimit =
          Math.min(MAX_ATTEMPT_COUNT, attemptLimit + LIMIT_INCREASE_PER_COMMIT * committed.size());
      backoffNanos = 0;
      listener.onCommitted(committed);
    }
  }

  private void handleRefusal(SourceCall call, String message, boolean isFirst, long nowNanos) {
    if (isFirst && call.equals(activeCall)) {
      if (backoffNanos > 0) {
        policy.recordFailure(call.sourceIndex, nowNanos);
      }
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
      resumeNanos = nowNanos + backoffNanos;
      attemptLimit = 1;
    }
    listener.onRefused(message, isFirst);
  }

  private void selectSource(long nowNanos) {
    if (activeCall.isIdle() || !activeCall.isHealthy()) {
      boolean hasFailed = !activeCall.isUsable(nowNanos);
      List<Integer> candidates = calls.listUsable(call -> hasFailed || call.isIdle(), nowNanos);
      // Without a need, it moves only if a hedge could undo that.
      if (!candidates.isEmpty() && (hasFailed || backoffNanos > 0 || policy.hasBudget())) {
        activateSource(policy.selectPeer(candidates, nowNanos), hasFailed, nowNanos);
      }
      return;
    }
    int activeIndex = activeCall.sourceIndex;
    long ageNanos = activeCall.getAgeNanos(nowNanos);
    if (activeCall.equals(calls.listCalls().get(0))
        && !policy.mayBeLate(activeIndex, ageNanos, nowNanos)) {
      return;
    }
    // A stall that all sources share must not spread a request over more than two of them.
    List<Integer> candidates =
        calls.listUsable(
            call -> !call.equals(activeCall) && call.hasAttempt(committedSequence), nowNanos);
    if (candidates.isEmpty()) {
      candidates = calls.listUsable(call -> !call.equals(activeCall), nowNanos);
    }
    candidates.removeIf(index -> isQueueTooLong(index, ageNanos, nowNanos));
    if (candidates.isEmpty()) {
      return;
    }
    int alternativeIndex = policy.selectPeer(candidates, nowNanos);
    SourceCall assignedCall =
        calls.listCalls().stream()
            .filter(call -> call.equals(activeCall) || call.isUsable(nowNanos))
            .findFirst()
            .orElseThrow();
    if (policy.tryHedge(
            activeIndex, alternativeIndex, ageNanos, activeCall.getAttemptCount(), nowNanos)
        || tryLeaveSilentSource(nowNanos)) {
      activateSource(alternativeIndex, true, nowNanos);
    } else if (assignedCall.isIdle()
        && (policy.hasBudget()
            || (activeCall.isOverloaded(nowNanos)
                && !assignedCall.hasStalledAfter(activeCall, nowNanos)))
        && candidates.contains(assignedCall.sourceIndex)) {
      activateSource(
          policy.selectPeer(List.of(assignedCall.sourceIndex, activeIndex), nowNanos),
          false,
          nowNanos);
    }
  }

  /**
   * Returns whether a copy of a request of {@code ageNanos} would not be clearly sooner at {@code
   * sourceIndex}. If the sources share a slow link, it would only delay the other requests.
   */
  private boolean isQueueTooLong(int sourceIndex, long ageNanos, long nowNanos) {
    long delayNanos = transport.getQueueDelayNanos(sourceIndex, nowNanos);
    return delayNanos > HedgePolicy.MARGIN_NANOS
        && ageNanos < HedgePolicy.MARGIN_NANOS + 2 * delayNanos;
  }

  /**
   * The policy's timeouts grow with the recent latencies, which this process's stalls raise too.
   */
  private boolean tryLeaveSilentSource(long nowNanos) {
    if (nowNanos < nextSilenceHedgeNanos
        || !activeCall.isSilent(policy.getBaselineLimitNanos(), nowNanos)) {
      return false;
    }
    nextSilenceHedgeNanos = nowNanos + SILENCE_HEDGE_INTERVAL_NANOS;
    return true;
  }

  private void activateSource(int sourceIndex, boolean isFailover, long nowNanos) {
    int previousIndex = activeCall.sourceIndex;
    if (sourceIndex != previousIndex) {
      activeCall = calls.getCall(sourceIndex);
      activeCall.restartWait(nowNanos);
      if (isFailover) {
        listener.onFailover(previousIndex);
      }
    }
  }

  /**
   * A call on a replaced connection must become idle, so that it can move. The calls of a congested
   * one take turns with one request each, since whole bundles would delay the last call.
   */
  private boolean mustAwaitAnswers(long nowNanos) {
    int index = activeCall.sourceIndex;
    return !activeCall.isIdle()
        && (transport.isConnectionReplaced(index) || transport.isCongested(index, nowNanos));
  }

  private void sendRequests(long nowNanos) {
    while (activeCall.getAttemptCount() < attemptLimit) {
      R request = requests.get(Math.max(committedSequence, activeCall.getNextSequence()));
      if (request == null
          || !activeCall.canSend(request.getByteCount())
          || mustAwaitAnswers(nowNanos)
          || !transport.trySend(activeCall.sourceIndex, request)) {
        return;
      }
      activeCall.recordAttempt(request, request.getFirstSequence() < sentSequence, nowNanos);
      policy.recordSend(activeCall.sourceIndex, nowNanos);
      sentSequence = Math.max(sentSequence, request.getEndSequence());
    }
  }
}
