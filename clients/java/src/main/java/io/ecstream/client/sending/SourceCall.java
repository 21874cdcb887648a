package io.ecstream.client.sending;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.SourceWeight;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a producer knows about its Produce call to one source, which is reopened when it ends. */
final class SourceCall {
  private static final long REOPEN_DELAY_NANOS = 20_000_000;

  /** Two missed heartbeats. Exceeds their interval plus what a pause of this process counts. */
  private static final long INACTIVITY_TIMEOUT_NANOS = 50_000_000;

  /** After this long, a new connection recovers sooner than TCP retransmission. */
  private static final long CONNECTION_TIMEOUT_NANOS = 2_000_000_000L;

  private static final long OVERLOAD_TIMEOUT_NANOS = 100_000_000;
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
  private boolean isHealthy = true;
  private boolean isRefusing;
  private boolean hasHeartbeat;
  private long activityNanos;
  private long progressNanos;
  private long answerTimeoutNanos = CONNECTION_TIMEOUT_NANOS;

  /** The time up to which a wait is not the fault of this source. */
  private long waitStartNanos;

  private long throttledNanos = Long.MIN_VALUE;
  private @Nullable String closeReason;
  private String sourceId = "";
  private List<SourceWeight> reportedWeights = List.of();

  SourceCall(int sourceIndex, long nowNanos) {
    this.sourceIndex = sourceIndex;
    activityNanos = nowNanos - REOPEN_DELAY_NANOS;
    waitStartNanos = nowNanos;
  }

  boolean tryOpen(long nowNanos) {
    if (isOpen || nowNanos - activityNanos < REOPEN_DELAY_NANOS) {
      return false;
    }
    isOpen = true;
    activityNanos = nowNanos;
    return true;
  }

  /** Returns whether the call must be replaced, because it has no heartbeats or no answers. */
  boolean checkTimeout(long nowNanos) {
    if (!isIdle() && nowNanos - progressNanos >= answerTimeoutNanos) {
      // Otherwise a message whose transfer takes longer than the timeout would never arrive.
      answerTimeoutNanos = Math.min(MAX_ANSWER_TIMEOUT_NANOS, 2 * answerTimeoutNanos);
      return true;
    }
    return isOpen && nowNanos - activityNanos >= CONNECTION_TIMEOUT_NANOS;
  }

  void recordClose(String reason, long nowNanos) {
    attempts.clear();
    attemptBytes = 0;
    creditBytes = 0;
    nextSequence = 0;
    isOpen = false;
    isHealthy = false;
    isRefusing = false;
    hasHeartbeat = false;
    reportedWeights = List.of();
    activityNanos = nowNanos;
    closeReason = reason;
  }

  void recordHeartbeat(ProduceResponse heartbeat, long nowNanos) {
    activityNanos = nowNanos;
    hasHeartbeat = true;
    closeReason = null;
    isHealthy = heartbeat.getIsHealthy();
    reportedWeights = heartbeat.getSourceWeightsList();
    if (heartbeat.hasSources()) {
      sourceId = heartbeat.getSources().getSenderId();
    }
    creditBytes = heartbeat.hasCreditBytes() ? heartbeat.getCreditBytes() : Long.MAX_VALUE;
    if (heartbeat.getIsThrottled()) {
      throttledNanos = nowNanos;
      restartWait(nowNanos);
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

  /** Returns how long the oldest attempt, which must exist, has waited for this source. */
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

  /** Returns for how long an established call has been unresponsive, or 0. */
  long getStallNanos(long nowNanos) {
    return hasHeartbeat && !isResponsive(nowNanos) ? nowNanos - activityNanos : 0;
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
    return nowNanos - activityNanos < INACTIVITY_TIMEOUT_NANOS;
  }
}
