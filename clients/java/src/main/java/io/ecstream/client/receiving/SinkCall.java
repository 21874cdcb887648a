package io.ecstream.client.receiving;

import io.ecstream.protocol.StreamIndexDecoder;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** What a {@link PairReader} knows of one sink and of its latest Subscribe call. */
final class SinkCall {
  private static final long REOPEN_DELAY_MILLIS = 50;

  /** After this much inactivity, a new connection recovers sooner than TCP retransmission. */
  private static final long CONNECTION_TIMEOUT_MILLIS = 2_000;

  /** The margin for a link that several calls share. */
  private static final long TIMEOUT_PER_WAIT_MILLI = 4;

  private static final long MAX_LAG_MILLIS = 250;

  /** A response that arrives within this time costs no check of its progress. */
  private static final long PROGRESS_CHECK_DELAY_MILLIS = 100;

  final Endpoint endpoint;
  boolean isOpen;
  boolean isNoticesOnly;

  /** The next_offset of the last response, or the call's first offset. */
  long offset;

  /** The dictionary of the call's stream names. */
  StreamIndexDecoder streamDecoder = new StreamIndexDecoder();

  /** The sink has verified this token before it responds. */
  HistoryToken historyToken = HistoryToken.getDefaultInstance();

  /** The latest list of pairs that the sink has sent, without the results of its response. */
  SubscribeResponse pairList = SubscribeResponse.getDefaultInstance();

  boolean hasResponse;
  boolean hasDelivered;

  /** The last call has failed, or the last response says that the sink cannot make progress. */
  boolean isUnavailable;

  /** A call has ended, and the sink has not responded since. */
  boolean isUnreachable;

  /** The status with which the sink has refused to start at the subscriber's next offset. */
  @Nullable Status rejection;

  private boolean isAwaitingResponse;

  /** When the awaited response was requested, or a part of it last arrived. */
  private long requestedMillis;

  private long openMillis;

  /**
   * Doubles at each expiry, because gRPC reports only whole HTTP/2 frames, and in Python only whole
   * responses.
   */
  private long timeoutMillis = CONNECTION_TIMEOUT_MILLIS;

  private long reopenMillis = Long.MIN_VALUE;
  private long lagTargetOffset;
  private long lagStartMillis;

  SinkCall(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void recordOpen(long firstOffset, boolean isNoticesOnly, long nowMillis) {
    this.isNoticesOnly = isNoticesOnly;
    isOpen = true;
    offset = firstOffset;
    streamDecoder = new StreamIndexDecoder();
    hasResponse = false;
    hasDelivered = false;
    isAwaitingResponse = false;
    openMillis = nowMillis;
    reopenMillis = nowMillis + REOPEN_DELAY_MILLIS;
    lagTargetOffset = firstOffset;
  }

  /** Without {@code hasFirstOffset}, the sink has chosen the call's first offset. */
  void recordResponse(SubscribeResponse response, boolean hasFirstOffset, long nowMillis) {
    // The heartbeats that precede a call's first results say nothing about their transfer time.
    if (nowMillis - openMillis >= timeoutMillis) {
      long waitMillis = isAwaitingResponse ? nowMillis - requestedMillis : 0;
      timeoutMillis = Math.max(CONNECTION_TIMEOUT_MILLIS, TIMEOUT_PER_WAIT_MILLI * waitMillis);
    }
    if (!hasResponse && !hasFirstOffset) {
      offset = ResponseDecoder.getStartOffset(response);
    }
    if (response.getSinkPairsCount() > 0) {
      pairList = response.toBuilder().clearBatches().clearFiltered().build();
    }
    hasResponse = true;
    isUnreachable = false;
    isAwaitingResponse = false;
    isUnavailable = !response.getIsHealthy() && ResponseDecoder.isHeartbeat(response);
    if (!isUnavailable) {
      rejection = null;
    }
  }

  boolean isReopenDue(long nowMillis) {
    return !isOpen && nowMillis >= reopenMillis;
  }

  boolean isAvailable() {
    return isOpen && !isUnavailable;
  }

  /**
   * Returns whether the sink is unavailable, and no call has awaited its first response for under 2
   * s. A rejection holds until that response, since a call may be reopened as soon as it has ended.
   */
  boolean hasFailed(long nowMillis) {
    return isUnavailable
        && (!isOpen
            || hasResponse
            || rejection != null
            || isSilentFor(CONNECTION_TIMEOUT_MILLIS, nowMillis));
  }

  /** Starts to await a response, and returns false if one is awaited or no call is open. */
  boolean tryAwaitResponse(long nowMillis) {
    if (!isOpen || isAwaitingResponse) {
      return false;
    }
    isAwaitingResponse = true;
    requestedMillis = nowMillis;
    return true;
  }

  boolean isProgressCheckDue(long nowMillis) {
    return isSilentFor(PROGRESS_CHECK_DELAY_MILLIS, nowMillis);
  }

  /** Records that a part of the awaited response has arrived. */
  void recordProgress(long nowMillis) {
    requestedMillis = nowMillis;
  }

  /** Returns whether the call has timed out, and then doubles the timeout of the next one. */
  boolean checkTimeout(long nowMillis) {
    if (!isSilentFor(timeoutMillis, nowMillis)) {
      return false;
    }
    timeoutMillis *= 2;
    return true;
  }

  /** Returns whether the call is below an offset that the subscriber had reached 250 ms ago. */
  boolean checkLag(long subscriberOffset, long nowMillis) {
    if (offset >= lagTargetOffset) {
      lagTargetOffset = subscriberOffset;
      lagStartMillis = nowMillis;
    }
    return nowMillis - lagStartMillis >= MAX_LAG_MILLIS;
  }

  private boolean isSilentFor(long durationMillis, long nowMillis) {
    return isOpen && isAwaitingResponse && nowMillis - requestedMillis >= durationMillis;
  }
}
