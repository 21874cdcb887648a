package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.CLIENT_HEARTBEAT_INTERVAL_NANOS;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.ProducerRange;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The state of one Produce call. Used on the role thread. */
public final class ProduceCall {
  private final ResponseStream<ProduceResponse> responses;

  private final boolean hasOnDemandHeartbeats;

  /** The first refused request that has not been sent again. */
  private @Nullable ProducerRange refusedRange;

  private @Nullable ProduceResponse sentHeartbeat;
  private long receivedCount;

  /** The values of {@link #receivedCount} at the starts of this interval and the previous one. */
  private long earlierReceivedCount;

  private long earliestReceivedCount;

  /** The {@link #receivedCount} of the latest heartbeat, and the intervals to skip after it. */
  private long reportedCount;

  private int skippedIntervalCount;
  private long sentEpoch;
  private long pendingBytes;
  private int unansweredCount;
  private boolean isInputFinished;

  public ProduceCall(ResponseStream<ProduceResponse> responses) {
    this(responses, false);
  }

  public ProduceCall(ResponseStream<ProduceResponse> responses, boolean hasOnDemandHeartbeats) {
    this.responses = responses;
    this.hasOnDemandHeartbeats = hasOnDemandHeartbeats;
  }

  /** Ends the call as soon as every request has its response. */
  public void finishInput() {
    isInputFinished = true;
    closeIfFinished();
  }

  boolean isClosed() {
    return responses.isClosed();
  }

  /**
   * Registers a request, and returns whether it follows a refused one. The controllers would reject
   * it as a gap, so it is not worth storing.
   */
  boolean beginRequest(ProducerRange range, ProducerTable producers) {
    receivedCount++;
    unansweredCount++;
    if (refusedRange != null
        && (!isAfterRefusal(range)
            || producers.getCommittedSequence(range.getProducerId())
                > refusedRange.getFirstSequence())) {
      refusedRange = null;
    }
    return refusedRange != null;
  }

  /**
   * Refuses a request on arrival, and with it those that follow until the producer sends it again.
   */
  void refuseRequest(ProducerRange range, String reason) {
    if (refusedRange == null) {
      refusedRange = range;
    }
    answerRequest(ProducerTable.createRefusal(range, reason));
  }

  void answerRequest(ProduceResponse response) {
    unansweredCount--;
    responses.send(response);
    closeIfFinished();
  }

  /** {@code byteCount} is positive when a request is accepted, and negative at its end. */
  void addPendingBytes(int byteCount) {
    pendingBytes += byteCount;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns whether no heartbeat is due in this interval, whatever its figures are. */
  boolean isIdle() {
    return hasOnDemandHeartbeats
        && sentHeartbeat != null
        && unansweredCount == 0
        && receivedCount == earlierReceivedCount;
  }

  int getUnansweredCount() {
    return unansweredCount;
  }

  /**
   * Returns whether to send {@code heartbeat} at the end of the current interval. On demand, that
   * is so for a new call, and otherwise in the first of these cases that applies:
   *
   * <ol>
   *   <li>The latest heartbeat has reported a request that is still unanswered: when its interval,
   *       with {@code added_interval_millis}, has elapsed.
   *   <li>A request has been unanswered for a whole such interval, or for 40 ms.
   *   <li>The call has new requests, and is throttled or has outdated figures.
   * </ol>
   *
   * <p>So a prompt answer needs no heartbeat. Call it once per interval.
   */
  boolean isHeartbeatDue(ProduceResponse heartbeat) {
    if (!hasOnDemandHeartbeats || sentHeartbeat == null) {
      return true;
    }
    long answerCount = receivedCount - unansweredCount;
    if (answerCount < reportedCount) {
      return skippedIntervalCount-- <= 0;
    }
    // So the first heartbeat comes within 60 ms, which is before the request's usual hedge.
    if (answerCount
        < (heartbeat.getAddedIntervalMillis() > 0 ? earliestReceivedCount : earlierReceivedCount)) {
      return true;
    }
    if (receivedCount == earlierReceivedCount) {
      return false;
    }
    long sentBytes = sentHeartbeat.getCreditBytes();
    long creditBytes = heartbeat.getCreditBytes();
    return (heartbeat.getIsThrottled() && unansweredCount > 0)
        || Math.max(sentBytes, creditBytes) >= 2 * Math.min(sentBytes, creditBytes)
        || isOutdated(heartbeat);
  }

  void startInterval() {
    earliestReceivedCount = earlierReceivedCount;
    earlierReceivedCount = receivedCount;
  }

  /** Returns whether the producer would choose among the sources differently after this one. */
  boolean isOutdated(ProduceResponse heartbeat) {
    return sentHeartbeat == null
        || sentHeartbeat.getIsHealthy() != heartbeat.getIsHealthy()
        || !sentHeartbeat.getSourceWeightsList().equals(heartbeat.getSourceWeightsList());
  }

  boolean lacksSources(ActiveNodes sources) {
    return sources.getEpoch() > sentEpoch;
  }

  void sendHeartbeat(ProduceResponse heartbeat, ActiveNodes sources) {
    if (!responses.isReady()) {
      return;
    }
    // Another call's throttling must not keep a producer on a link that delivers nothing.
    ProduceResponse.Builder response =
        heartbeat.toBuilder()
            .setIsThrottled(heartbeat.getIsThrottled() && unansweredCount > 0)
            .setReceivedRequestCount(receivedCount);
    if (!hasOnDemandHeartbeats) {
      response.clearAddedIntervalMillis();
    }
    sentHeartbeat = heartbeat;
    reportedCount = receivedCount;
    skippedIntervalCount = countIntervals(heartbeat) - 1;
    if (lacksSources(sources)) {
      sentEpoch = sources.getEpoch();
      response.setSources(sources);
    }
    responses.send(response.build());
  }

  void failCall(Status status) {
    responses.close(status);
  }

  private static int countIntervals(ProduceResponse heartbeat) {
    long addedNanos = TimeUnit.MILLISECONDS.toNanos(heartbeat.getAddedIntervalMillis());
    return 1 + (int) (addedNanos / CLIENT_HEARTBEAT_INTERVAL_NANOS);
  }

  private boolean isAfterRefusal(ProducerRange range) {
    return refusedRange != null
        && range.getProducerId().equals(refusedRange.getProducerId())
        && range.getEpoch() == refusedRange.getEpoch()
        && range.getFirstSequence() > refusedRange.getFirstSequence();
  }

  private void closeIfFinished() {
    if (isInputFinished && unansweredCount == 0) {
      responses.close(Status.OK);
    }
  }
}
