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
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as a majority finds the leader disconnected or unresponsive. Ratis's
 * own timeout cannot be that short, because it also bounds the syncs of an election
 * (journal/fast-failover.md). Only the follower with the longest log stands, so no vote is split.
 * Safety does not depend on this class, and Ratis's timeout follows if that election fails.
 */
final class LeaderFailureDetector {

  private static final int MAX_TIMEOUT_DOUBLINGS = 3;
  private static final long TIMEOUT_DECAY_NANOS = 5_000_000_000L;

  /** A suspicion was needless if the leader is heard again within this time. */
  private static final long MIN_OUTAGE_NANOS = 200_000_000;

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
    if (lastContact != null && lastContact.leaderId().equals(peerId)) {
      lastHeardNanos = runningNanos;
    }
    Long suspicionNanos = suspicionNanosByPeer.remove(peerId);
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
    if (!contact.equals(lastContact)) {
      lastContact = contact;
      lastHeardNanos = runningNanos;
      return false;
    }
    if (isConnected.test(contact.leaderId())
        && runningNanos - lastHeardNanos < heartbeatTimeout.getTimeout(runningNanos)) {
      return false;
    }
    suspicionNanosByPeer.putIfAbsent(contact.leaderId(), runningNanos);
    LeaderSuspicion.Builder suspicion =
        LeaderSuspicion.newBuilder().setTerm(contact.term()).setLastIndex(contact.lastIndex());
    sendToPeers(ConsensusControl.newBuilder().setLeaderSuspicion(suspicion), nowNanos);
    if (electionTerm == contact.term() || !hasMajority(contact, runningNanos)) {
      return false;
    }
    electionTerm = contact.term();
    return true;
  }

  private boolean hasMajority(LeaderContact contact, long runningNanos) {
    long supporterCount =
        peerIds.stream().filter(peerId -> isSupporter(peerId, contact, runningNanos)).count();
    return 2 * (supporterCount + 1) > peerIds.size() + 1;
  }

  /** Between logs of equal length, the smaller node id stands. */
  private boolean isSupporter(String peerId, LeaderContact contact, long runningNanos) {
    Report report = reportsByPeer.get(peerId);
    if (report == null
        || report.suspicion().getTerm() != contact.term()
        || runningNanos - report.receivedNanos() > MIN_LEADER_TIMEOUT_NANOS) {
      return false;
    }
    long lead = contact.lastIndex() - report.suspicion().getLastIndex();
    return lead > 0 || (lead == 0 && nodeId.compareTo(peerId) < 0);
  }

  private void sendToPeers(ConsensusControl.Builder message, long nowNanos) {
    if (sendInterval.tryRestart(nowNanos)) {
      peerIds.forEach(peerId -> sender.accept(peerId, message));
    }
  }
}
