package io.ecstream.client.sending;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.SourceWeight;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a producer knows about its Produce call to one source, which is open while it is needed.
 *
 * <p>The source sends heartbeats regularly only while it has unanswered requests of the call. So
 * the silence of an idle call means nothing, and its failure shows at the next request.
 */
final class SourceCall {
  private static final long REOPEN_DELAY_NANOS = 20_000_000;

  /** A call to an unreachable source only updates the reason of its failure. */
  private static final long UNREACHABLE_REOPEN_DELAY_NANOS = 1_000_000_000;

  /** Two missed heartbeats. Exceeds their interval plus what a pause of this process counts. */
  private static final long INACTIVITY_TIMEOUT_NANOS = 50_000_000;

  /** The first heartbeat for a request comes at most three intervals after its arrival. */
  private static final long FIRST_RESPONSE_TIMEOUT_NANOS = 100_000_000;

  /** A call that is connecting or unhealthy for this long needs a substitute. */
  private static final long SUBSTITUTION_DELAY_NANOS = 200_000_000;

  /** An unneeded call stays open for this long, so that each stall does not cost a connection. */
  private static final long RELEASE_DELAY_NANOS = 1_000_000_000;

  /** After this long, a new connection recovers sooner than TCP retransmission. */
  private static final long CONNECTION_TIMEOUT_NANOS = 2_000_000_000L;

  private static final long OVERLOAD_TIMEOUT_NANOS = 100_000_000;

  /**
   * The time in which a producer's budget normally recovers from the hedge of a throttled queue.
   */
  private static final long RECENT_STALL_NANOS = 5_000_000_000L;

  private static final long MAX_ANSWER_TIMEOUT_NANOS = 32 * CONNECTION_TIMEOUT_NANOS;

  /**
   * An unanswered request.
   *
   * @param isRepeated whether an earlier attempt may commit it, so that its latency means nothing
   */
  record Attempt(long byteCount, long sentNanos, boolean isRepeated) {}

  final int sourceIndex;

  /** By first sequence, in the order of sending. */
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  private long attemptBytes;
  private long creditBytes;
  private long nextSequence;
  private boolean isOpen;
  private boolean isHealthy;
  private boolean isRefusing;
  private boolean hasHeartbeat;

  /** The requests that the source had received at its latest heartbeat. */
  private long receivedCount;

  private long answerCount;

  /** By how much the latest heartbeat has lengthened the interval to the next. */
  private long addedIntervalNanos;

  private long neededNanos;

  /** Since when the call has been opening or unhealthy. */
  private long unhealthyNanos;

  private long activityNanos;
  private long progressNanos;
  private long answerTimeoutNanos = CONNECTION_TIMEOUT_NANOS;

  /** The time up to which a wait is not the fault of this source. */
  private long waitStartNanos;

  private long throttledNanos = Long.MIN_VALUE;
  private long lastStallNanos = Long.MIN_VALUE;
  private @Nullable String closeReason;
  private String sourceId = "";
  private String zone = "";
  private List<SourceWeight> reportedWeights = List.of();

  SourceCall(int sourceIndex, long nowNanos) {
    this.sourceIndex = sourceIndex;
    activityNanos = nowNanos - REOPEN_DELAY_NANOS;
    waitStartNanos = nowNanos;
    neededNanos = nowNanos - RELEASE_DELAY_NANOS;
  }

  /** Allows a request before the first heartbeat. */
  void presumeHealthy() {
    isHealthy = true;
  }

  void identifySource(String sourceId, String zone) {
    this.sourceId = sourceId;
    this.zone = zone;
  }

  void markNeeded(long nowNanos) {
    neededNanos = nowNanos;
  }

  /**
   * Returns whether to open the call now. Unless it {@code isUrgent}, it waits while its source is
   * unreachable, and then for its turn at {@code transport}.
   */
  boolean tryOpen(RequestSender.Transport<?> transport, boolean isUrgent, long nowNanos) {
    if (isOpen || neededNanos != nowNanos || nowNanos - activityNanos < REOPEN_DELAY_NANOS) {
      return false;
    }
    if (isReconnecting() && transport.isUnreachable(sourceIndex)) {
      if (!isUrgent || nowNanos - activityNanos < UNREACHABLE_REOPEN_DELAY_NANOS) {
        return false;
      }
    } else if (!isUrgent && !transport.tryReserveOpening()) {
      return false;
    }
    isOpen = true;
    activityNanos = nowNanos;
    unhealthyNanos = nowNanos;
    return true;
  }

  /**
   * Returns whether the call is no longer needed, or only keeps a replaced connection open, and if
   * so records its end.
   */
  boolean tryRelease(RequestSender.Transport<?> transport, long nowNanos) {
    if (!isOpen) {
      return false;
    }
    boolean isObsolete = hasHeartbeat && isIdle() && transport.isConnectionReplaced(sourceIndex);
    if (!isObsolete && nowNanos - neededNanos < RELEASE_DELAY_NANOS) {
      return false;
    }
    resetCall();
    return true;
  }

  /**
   * Returns whether the call must be replaced, because it has no heartbeats or no answers. The
   * timeouts count from the last bytes that the source has received ahead of those.
   */
  boolean checkTimeout(RequestSender.Transport<?> transport, long nowNanos) {
    boolean lacksAnswer = !isIdle() && nowNanos - progressNanos >= answerTimeoutNanos;
    boolean lacksHeartbeat =
        isOpen && isHeartbeatExpected() && nowNanos - activityNanos >= CONNECTION_TIMEOUT_NANOS;
    if (!lacksAnswer && !lacksHeartbeat) {
      return false;
    }
    long lastTransferNanos = transport.getTransferNanos(sourceIndex);
    lacksAnswer &= lastTransferNanos <= nowNanos - answerTimeoutNanos;
    lacksHeartbeat &= lastTransferNanos <= nowNanos - CONNECTION_TIMEOUT_NANOS;
    if (lacksAnswer) {
      // A source of 0.5.0 reports only whole messages, whose transfer can exceed the timeout.
      answerTimeoutNanos = Math.min(MAX_ANSWER_TIMEOUT_NANOS, 2 * answerTimeoutNanos);
    }
    return lacksAnswer || lacksHeartbeat;
  }

  void recordClose(String reason, long nowNanos) {
    resetCall();
    activityNanos = nowNanos;
    closeReason = reason;
  }

  private void resetCall() {
    receivedCount = 0;
    answerCount = 0;
    addedIntervalNanos = 0;
    attempts.clear();
    attemptBytes = 0;
    creditBytes = 0;
    nextSequence = 0;
    isOpen = false;
    isHealthy = false;
    isRefusing = false;
    hasHeartbeat = false;
    reportedWeights = List.of();
  }

  void recordHeartbeat(ProduceResponse heartbeat, long nowNanos) {
    activityNanos = nowNanos;
    hasHeartbeat = true;
    closeReason = null;
    unhealthyNanos = isHealthy ? nowNanos : unhealthyNanos;
    isHealthy = heartbeat.getIsHealthy();
    receivedCount = heartbeat.getReceivedRequestCount();
    addedIntervalNanos = TimeUnit.MILLISECONDS.toNanos(heartbeat.getAddedIntervalMillis());
    reportedWeights = heartbeat.getSourceWeightsList();
    creditBytes = heartbeat.hasCreditBytes() ? heartbeat.getCreditBytes() : Long.MAX_VALUE;
    if (heartbeat.getIsThrottled()) {
      throttledNanos = nowNanos;
      restartWait(nowNanos + addedIntervalNanos);
    }
    if (heartbeat.getIsThrottled() || !isHealthy) {
      progressNanos = nowNanos;
    }
  }

  void restartWait(long nowNanos) {
    waitStartNanos = nowNanos;
  }

  void recordAttempt(RequestSender.Request request, boolean isRepeated, long nowNanos) {
    if (isIdle()) {
      progressNanos = nowNanos;
    }
    attempts.put(
        request.getFirstSequence(), new Attempt(request.getByteCount(), nowNanos, isRepeated));
    attemptBytes += request.getByteCount();
    nextSequence = request.getEndSequence();
  }

  /**
   * Records an answer, and returns its attempt. After a refusal nothing is sent until every attempt
   * is answered, and then the call restarts at the first uncommitted request.
   */
  @Nullable Attempt recordAnswer(long firstSequence, boolean isRefusal, long nowNanos) {
    activityNanos = nowNanos;
    progressNanos = nowNanos;
    answerCount++;
    Attempt attempt = attempts.remove(firstSequence);
    attemptBytes -= attempt == null ? 0 : attempt.byteCount();
    nextSequence = isRefusal ? 0 : nextSequence;
    isRefusing = (isRefusing || isRefusal) && !isIdle();
    return attempt;
  }

  /** Returns the source's node id, or an empty string while that is unknown. */
  String getSourceId() {
    return sourceId;
  }

  boolean isIdentified() {
    return !sourceId.isEmpty();
  }

  String getZone() {
    return zone;
  }

  /** Returns the weights of the sources in this call's latest heartbeat. */
  List<SourceWeight> getReportedWeights() {
    return reportedWeights;
  }

  boolean isLatencySample(Attempt attempt) {
    return !attempt.isRepeated() && attempt.sentNanos() >= throttledNanos;
  }

  /** Returns the sequence up to which this call has sent requests that were not refused. */
  long getNextSequence() {
    return nextSequence;
  }

  int getAttemptCount() {
    return attempts.size();
  }

  /**
   * Returns how long the oldest attempt, which must exist, has waited for this source. It is
   * negative while a throttled heartbeat covers the present.
   */
  long getAgeNanos(long nowNanos) {
    return nowNanos - Math.max(waitStartNanos, attempts.values().iterator().next().sentNanos());
  }

  /**
   * Returns whether the oldest attempt, which must exist, is late even if this source throttles.
   * Producers then return to their assigned sources without budget, which spreads the load evenly.
   */
  boolean isOverloaded(long nowNanos) {
    return nowNanos - attempts.values().iterator().next().sentNanos() > OVERLOAD_TIMEOUT_NANOS;
  }

  void recordStall(long nowNanos) {
    lastStallNanos = nowNanos;
  }

  /**
   * Returns whether this source has stalled recently, and later than that of {@code other}. A
   * producer without budget must not return to it, because it could not leave at the next stall.
   */
  boolean hasStalledAfter(SourceCall other, long nowNanos) {
    return lastStallNanos > other.lastStallNanos && nowNanos - lastStallNanos < RECENT_STALL_NANOS;
  }

  /** Returns for how long an established call has lacked an expected heartbeat, or 0. */
  long getStallNanos(long nowNanos) {
    return hasHeartbeat && isHeartbeatExpected() && !isResponsive(nowNanos)
        ? nowNanos - activityNanos
        : 0;
  }

  /**
   * Returns whether the source owes a heartbeat, and has sent nothing for {@code timeoutNanos} of
   * the wait of the oldest attempt, which must exist.
   */
  boolean isSilent(long timeoutNanos, long nowNanos) {
    return !isResponsive(nowNanos)
        && Math.min(getAgeNanos(nowNanos), nowNanos - activityNanos) > timeoutNanos;
  }

  boolean hasAttempt(long firstSequence) {
    return attempts.containsKey(firstSequence);
  }

  boolean isOpen() {
    return isOpen;
  }

  boolean isIdle() {
    return attempts.isEmpty();
  }

  boolean isHealthy() {
    return isHealthy;
  }

  /** Returns whether a call has ended, and no later one has had a heartbeat. */
  boolean isReconnecting() {
    return closeReason != null;
  }

  boolean isRefusing() {
    return isRefusing;
  }

  boolean isUsable(long nowNanos) {
    return isOpen && isHealthy && !isRefusing && isResponsive(nowNanos);
  }

  /** Returns whether the producer needs a call to a further source in place of this one. */
  boolean hasFailed(boolean requiresHealth, long nowNanos) {
    if (!isOpen || isReconnecting()) {
      return isReconnecting();
    }
    boolean isOverdue = nowNanos - unhealthyNanos >= SUBSTITUTION_DELAY_NANOS;
    return hasHeartbeat
        ? !isResponsive(nowNanos) || (requiresHealth && !isHealthy && isOverdue)
        : isOverdue;
  }

  /** One request is always allowed, which is all that a call sends before its first heartbeat. */
  boolean canSend(long byteCount) {
    return isOpen && !isRefusing && (isIdle() || attemptBytes + byteCount <= creditBytes);
  }

  String describeProblem(long nowNanos) {
    if (closeReason != null) {
      return closeReason;
    }
    if (!isResponsive(nowNanos)) {
      return "no heartbeat";
    }
    return isHealthy ? "no commit" : "reports that it cannot commit";
  }

  private boolean isResponsive(long nowNanos) {
    return isHeartbeatExpected()
        ? nowNanos - activityNanos < INACTIVITY_TIMEOUT_NANOS + addedIntervalNanos
        : isIdle()
            || nowNanos - Math.max(activityNanos, progressNanos) < FIRST_RESPONSE_TIMEOUT_NANOS;
  }

  private boolean isHeartbeatExpected() {
    return !hasHeartbeat || receivedCount > answerCount;
  }
}
