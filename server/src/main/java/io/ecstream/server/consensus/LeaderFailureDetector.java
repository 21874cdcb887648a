package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.LEADER_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_LEADER_TIMEOUT_NANOS;

import io.ecstream.protocol.AdaptiveTimeout;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.RunningClock;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.LeaderSuspicion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as a majority finds the leader disconnected or unresponsive. Ratis's
 * own timeout cannot be that short, because it also bounds the syncs of an election
 * (journal/fast-failover.md). Only the follower with the longest log stands, so no vote is split.
 *
 * <p>A message shows that the leader was working when it sent it, so a queue on its link counts as
 * inactivity. Safety does not depend on this class, and Ratis's timeout follows if that election
 * fails.
 */
final class LeaderFailureDetector {

  private static final int MAX_TIMEOUT_DOUBLINGS = 3;
  private static final long TIMEOUT_DECAY_NANOS = 5_000_000_000L;

  /** A suspicion was needless if the leader is heard again within this time. */
  private static final long MIN_OUTAGE_NANOS = 200_000_000;

  /** The least delay rises by this fraction of the time, which exceeds the drift of clocks. */
  private static final long DRIFT_DIVISOR = 1000;

  private record Report(LeaderSuspicion suspicion, long receivedNanos) {}

  private final String nodeId;
  private final List<String> peerIds;
  private final Predicate<String> isConnected;
  private final BiConsumer<String, ConsensusControl.Builder> sender;
  private final RunningClock clock = new RunningClock();
  private final Interval sendInterval = Interval.ofNanos(LEADER_HEARTBEAT_INTERVAL_NANOS);
  private final AdaptiveTimeout heartbeatTimeout =
      new AdaptiveTimeout(MIN_LEADER_TIMEOUT_NANOS, MAX_TIMEOUT_DOUBLINGS, TIMEOUT_DECAY_NANOS);
  private final Map<String, Report> reportsByPeer = new HashMap<>();
  private final Map<String, Long> suspicionNanosByPeer = new HashMap<>();
  private @Nullable LeaderContact lastContact;
  private long lastHeardNanos;
  private long electionTerm;

  /** The least delay of the leader's messages in its term. It includes the offset of its clock. */
  private long minDelayNanos = Long.MAX_VALUE;

  private long lastReceivedNanos;
  private long suspicionStartNanos;

  LeaderFailureDetector(
      String nodeId,
      List<String> peerIds,
      Predicate<String> isConnected,
      BiConsumer<String, ConsensusControl.Builder> sender) {
    this.nodeId = nodeId;
    this.peerIds = peerIds;
    this.isConnected = isConnected;
    this.sender = sender;
  }

  /** Takes every control message. */
  void handleMessage(String peerId, ConsensusControl message, long nowNanos) {
    long runningNanos = clock.getRunningNanos(nowNanos);
    long heardNanos = runningNanos;
    if (lastContact != null && lastContact.leaderId().equals(peerId)) {
      heardNanos -= measureQueueDelay(message.getSentNanos(), nowNanos);
      lastHeardNanos = Math.max(lastHeardNanos, heardNanos);
    }
    Long suspicionNanos =
        isRecent(heardNanos, runningNanos) ? suspicionNanosByPeer.remove(peerId) : null;
    if (suspicionNanos != null && runningNanos - suspicionNanos < MIN_OUTAGE_NANOS) {
      heartbeatTimeout.recordExpiry(runningNanos);
    }
    if (message.hasLeaderSuspicion()) {
      reportsByPeer.put(peerId, new Report(message.getLeaderSuspicion(), runningNanos));
    }
  }

  /** Call in every poll of a follower. Returns true, once per term, if it must stand now. */
  boolean checkLeader(LeaderContact contact, long nowNanos) {
    long runningNanos = clock.advanceClock(nowNanos);
    if (lastContact == null || contact.term() != lastContact.term()) {
      lastContact = contact;
      lastHeardNanos = runningNanos;
      minDelayNanos = Long.MAX_VALUE;
      return false;
    }
    boolean hasGrown = contact.lastIndex() != lastContact.lastIndex();
    lastContact = contact;
    if (isConnected.test(contact.leaderId()) && isRecent(lastHeardNanos, runningNanos)) {
      return false;
    }
    if (suspicionNanosByPeer.putIfAbsent(contact.leaderId(), runningNanos) == null) {
      suspicionStartNanos = nowNanos;
    }
    LeaderSuspicion.Builder suspicion =
        LeaderSuspicion.newBuilder().setTerm(contact.term()).setLastIndex(contact.lastIndex());
    if (sendInterval.tryRestart(nowNanos) || hasGrown) {
      peerIds.forEach(
          peerId ->
              sender.accept(peerId, ConsensusControl.newBuilder().setLeaderSuspicion(suspicion)));
    }
    if (electionTerm == contact.term() || !hasMajority(contact, runningNanos)) {
      return false;
    }
    electionTerm = contact.term();
    return true;
  }

  /**
   * Returns whether both followers have just suspected {@code leaderId}. They then ignore its
   * delayed entries, so that the candidate's log is still the longest when it asks for the vote.
   */
  boolean isBeingReplaced(String leaderId, long nowNanos) {
    LeaderContact contact = lastContact;
    long runningNanos = clock.getRunningNanos(nowNanos);
    return contact != null
        && contact.leaderId().equals(leaderId)
        && nowNanos - suspicionStartNanos < MIN_OUTAGE_NANOS
        && !isRecent(lastHeardNanos, runningNanos)
        && peerIds.stream()
            .anyMatch(peerId -> findSuspicion(peerId, contact.term(), runningNanos).isPresent());
  }

  private boolean isRecent(long heardNanos, long runningNanos) {
    return runningNanos - heardNanos < heartbeatTimeout.getTimeout(runningNanos);
  }

  /** Returns how much longer than the fastest one a message of the leader has taken. */
  private long measureQueueDelay(long sentNanos, long nowNanos) {
    long delayNanos = nowNanos - sentNanos;
    long driftNanos = (nowNanos - lastReceivedNanos) / DRIFT_DIVISOR;
    minDelayNanos =
        Math.min(delayNanos, Math.min(delayNanos, minDelayNanos) + Math.max(0, driftNanos));
    lastReceivedNanos = nowNanos;
    return delayNanos - minDelayNanos;
  }

  private boolean hasMajority(LeaderContact contact, long runningNanos) {
    long supporterCount =
        peerIds.stream().filter(peerId -> isSupporter(peerId, contact, runningNanos)).count();
    return 2 * (supporterCount + 1) > peerIds.size() + 1;
  }

  /** Between logs of equal length, the smaller node id stands. */
  private boolean isSupporter(String peerId, LeaderContact contact, long runningNanos) {
    LeaderSuspicion suspicion = findSuspicion(peerId, contact.term(), runningNanos).orElse(null);
    if (suspicion == null) {
      return false;
    }
    long lead = contact.lastIndex() - suspicion.getLastIndex();
    return lead > 0 || (lead == 0 && nodeId.compareTo(peerId) < 0);
  }

  private Optional<LeaderSuspicion> findSuspicion(String peerId, long term, long runningNanos) {
    return Optional.ofNullable(reportsByPeer.get(peerId))
        .filter(report -> runningNanos - report.receivedNanos() <= MIN_LEADER_TIMEOUT_NANOS)
        .map(Report::suspicion)
        .filter(suspicion -> suspicion.getTerm() == term);
  }
}
