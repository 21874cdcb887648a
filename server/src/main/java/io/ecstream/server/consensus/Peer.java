package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.PING_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.RAFT_RETRY_INTERVAL_NANOS;

import io.ecstream.server.wire.RaftMessage;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Another controller. Each message echoes the send time of the last one in the other direction, so
 * a controller knows by its own clock how long ago a complete round trip began.
 */
final class Peer {
  private static final int ROUND_TRIP_SAMPLE_COUNT = 4;

  private final String id;
  private final BiPredicate<String, RaftMessage> sender;
  private final long startNanos;
  private final long[] roundTripNanos = new long[ROUND_TRIP_SAMPLE_COUNT];
  private int sampleIndex;
  private long confirmedNanos;

  /** How long the peer waited before it echoed {@code confirmedNanos}. */
  private long confirmationDelayNanos;

  private boolean isEchoRequested;
  private long sentNanos;
  private long receivedNanos;
  private @Nullable RaftMessage lastReceived;
  private RaftMessage lastSentState = RaftMessage.getDefaultInstance();

  /** {@code sender} returns false if it has dropped the message. */
  Peer(String id, BiPredicate<String, RaftMessage> sender, long nowNanos) {
    this.id = id;
    this.sender = sender;
    startNanos = nowNanos;
    confirmedNanos = nowNanos;
    sentNanos = nowNanos;
  }

  String getId() {
    return id;
  }

  boolean hasConfirmedMessage() {
    return confirmedNanos != startNanos;
  }

  /** Returns the send time of the newest message that the peer is known to have received. */
  long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Returns the age of the last complete round trip, less the peer's wait before its echo. */
  long getContactAgeNanos(long nowNanos) {
    return nowNanos - confirmedNanos - confirmationDelayNanos;
  }

  /** Returns whether the peer has requested an echo since the last message to it. */
  boolean isEchoRequested() {
    return isEchoRequested;
  }

  /** Returns the least of the recent round-trip times, which ignores a single pause. */
  long getRoundTripNanos() {
    long minNanos = Long.MAX_VALUE;
    for (long sampleNanos : roundTripNanos) {
      minNanos = Math.min(minNanos, sampleNanos);
    }
    return minNanos;
  }

  /** Returns the last message if it has {@code term} and arrived since {@code earliestNanos}. */
  RaftMessage getRecentMessage(long term, long earliestNanos) {
    return lastReceived != null
            && lastReceived.getTerm() == term
            && receivedNanos - earliestNanos >= 0
        ? lastReceived
        : RaftMessage.getDefaultInstance();
  }

  void recordMessage(RaftMessage message, long nowNanos) {
    lastReceived = message;
    receivedNanos = nowNanos;
    isEchoRequested |= message.getRequestsEcho();
    long echoedNanos = message.getEchoedNanos();
    // An echo of an earlier process has the clock of that process.
    if (message.hasEchoedNanos()
        && echoedNanos - confirmedNanos > 0
        && nowNanos - echoedNanos >= 0) {
      long sampleNanos = Math.max(0, nowNanos - echoedNanos - message.getEchoDelayNanos());
      if (!hasConfirmedMessage()) {
        Arrays.fill(roundTripNanos, sampleNanos);
      }
      roundTripNanos[sampleIndex] = sampleNanos;
      sampleIndex = (sampleIndex + 1) % ROUND_TRIP_SAMPLE_COUNT;
      confirmedNanos = echoedNanos;
      confirmationDelayNanos = message.getEchoDelayNanos();
    }
  }

  boolean isMessageDue(long intervalNanos, long nowNanos) {
    return nowNanos - sentNanos >= intervalNanos;
  }

  /**
   * Sends {@code state} if it has changed. Otherwise it is repeated often while {@code needsEcho},
   * and else only to measure the round trip.
   */
  void sendState(RaftMessage state, boolean needsEcho, long nowNanos) {
    if (isMessageDue(needsEcho ? RAFT_RETRY_INTERVAL_NANOS : PING_INTERVAL_NANOS, nowNanos)
        || !state.equals(lastSentState)) {
      lastSentState = state;
      sendMessage(state.toBuilder().setRequestsEcho(needsEcho), nowNanos);
    }
  }

  /** Returns false if the message was dropped. */
  boolean sendMessage(RaftMessage.Builder message, long nowNanos) {
    sentNanos = nowNanos;
    isEchoRequested = false;
    if (lastReceived != null) {
      message
          .setEchoedNanos(lastReceived.getSentNanos())
          .setEchoDelayNanos(nowNanos - receivedNanos);
    }
    return sender.test(id, message.setSentNanos(nowNanos).build());
  }
}
