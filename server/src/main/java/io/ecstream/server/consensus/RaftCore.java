package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.ECHO_REQUEST_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_LEADER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.QUORUM_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RaftAppend;
import io.ecstream.server.wire.RaftMessage;
import io.ecstream.server.wire.RaftPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One of three Raft members. It has no clock, thread or file: messages and polls go in, and
 * messages and changes of its {@link RaftLog} come out. It takes no part before {@link #setFloor}.
 *
 * <table>
 *   <caption>Transitions</caption>
 *   <tr><th>To<th>Trigger
 *   <tr><td>no role<td>a higher term, or {@link #abandonRole}
 *   <tr><td>follower<td>an append of the current term
 *   <tr><td>candidate<td>its {@link ElectionTimer} has expired, and a peer of lower rank has sent a
 *       pre-vote. The rank is the log position, and then the id. Also a leader in close contact with one peer, if the other has a higher term
 *   <tr><td>leader<td>two synced votes
 * </table>
 */
final class RaftCore {
  private static final int MAJORITY_COUNT = 2;

  private final String nodeId;
  private final RaftLog log;
  private final List<Peer> peers;
  private final Predicate<String> isConnected;
  private final LongFunction<Optional<ByteString>> createFirstEntry;
  private final ElectionTimer timer;
  private final Set<String> voterIds = new HashSet<>();
  private @Nullable LogPosition floorPosition;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private boolean isCandidate;
  private boolean hasDiverged;
  private long commitIndex;
  private long contactEndNanos;

  /** The last time at which a follower's commit index advanced or included its synced entries. */
  private long commitProgressNanos;

  /** {@code sender} returns false if it has dropped the message. */
  RaftCore(
      String nodeId,
      List<String> peerIds,
      RaftLog log,
      BiPredicate<String, RaftMessage> sender,
      Predicate<String> isConnected,
      LongFunction<Optional<ByteString>> createFirstEntry,
      long nowNanos) {
    Preconditions.checkArgument(peerIds.size() == 2, "expected 2 peers, found %s", peerIds);
    this.nodeId = nodeId;
    this.log = log;
    this.isConnected = isConnected;
    this.createFirstEntry = createFirstEntry;
    peers = peerIds.stream().map(peerId -> new Peer(peerId, sender, nowNanos)).toList();
    timer = new ElectionTimer(nowNanos);
    commitIndex = log.getSnapshot().getPosition().getIndex();
    contactEndNanos = nowNanos;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the leader of the current term, or "" if it is unknown. */
  String getLeaderId() {
    return leader != null ? nodeId : follower != null ? follower.getLeader().getId() : "";
  }

  /** Returns when the last round trip between this member and a leader or follower expires. */
  long getContactEndNanos() {
    return contactEndNanos;
  }

  /** Returns whether this member leads and has a majority. */
  boolean isLeader(long nowNanos) {
    return leader != null && nowNanos - contactEndNanos < 0;
  }

  /** Returns whether a leader lacks a committed entry of this member, which must then be reset. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  void setFloor(AdmissionFloor floor) {
    if (floorPosition == null || floor.term() > log.getTerm()) {
      raiseTerm(floor.term());
    }
    floorPosition = floor.position();
  }

  /** Moves to {@code term} unless it is past, and grants no further vote in the resulting term. */
  void raiseTerm(long term) {
    abandonRole();
    log.setVote(Math.max(term, log.getTerm()), nodeId);
  }

  /** Stops leading, following or standing. A follower resumes with its leader's next append. */
  void abandonRole() {
    leader = null;
    follower = null;
    isCandidate = false;
  }

  /** Appends {@code content} if this member leads. */
  void submitEntry(ByteString content) {
    if (leader != null) {
      leader.appendEntry(content);
    }
  }

  void handleMessage(String senderId, RaftMessage message, long nowNanos) {
    if (floorPosition == null || hasDiverged) {
      return;
    }
    Peer peer = peers.get(peers.getFirst().getId().equals(senderId) ? 0 : 1);
    peer.recordMessage(message, nowNanos);
    if (message.getTerm() > log.getTerm()) {
      Peer third = peers.get(peers.getFirst() == peer ? 1 : 0);
      if (leader != null
          && !message.hasAppend()
          && third.getContactAgeNanos(nowNanos) < MIN_LEADER_TIMEOUT_NANOS / 2) {
        // The third member still follows it, and would otherwise wait for its timeout.
        startElection(message.getTerm() + 1, nowNanos);
      } else if (message.getKindCase() == RaftMessage.KindCase.KIND_NOT_SET) {
        // A starting member raises the term without an election, which must not double the timeout.
        abandonRole();
        log.setVote(message.getTerm(), "");
      } else {
        startTerm(message.getTerm(), "", nowNanos);
      }
    }
    if (message.getTerm() < log.getTerm()) {
      return;
    }
    if (message.hasAppend()) {
      handleAppend(peer, message.getAppend(), nowNanos);
    } else if (message.hasAppendReply() && leader != null) {
      recordContact(peer);
      leader.handleReply(peer, message.getAppendReply());
    } else if (message.hasVoteRequest()
        && log.getVotedId().isEmpty()
        && LogPosition.fromMessage(message.getVoteRequest()).isAtLeast(getRequiredPosition())) {
      log.setVote(log.getTerm(), senderId);
    } else if (message.getIsVoteGranted() && isCandidate) {
      recordContact(peer);
      countVote(senderId, nowNanos);
    }
  }

  /**
   * Call after each group of messages and syncs, and at least every CONTROLLER_POLL_INTERVAL_NANOS.
   */
  void poll(long nowNanos) {
    if (floorPosition == null || hasDiverged) {
      return;
    }
    timer.poll(getAlternativeRoundTripNanos(), nowNanos);
    if (isCandidate && log.isVoteSynced()) {
      countVote(nodeId, nowNanos);
    }
    // The timeout of an election starts after its syncs, so that slow disks can elect too. Two
    // peers that ask for another election need no vote from this disk, which may be hung.
    boolean isVoting = !log.isVoteSynced() && !log.getVotedId().isEmpty();
    if (leader != null || (isVoting && !haveBothPeersPreVoted(nowNanos))) {
      timer.restartAt(nowNanos, nowNanos);
    }
    if (leader != null) {
      commitIndex = leader.poll(commitIndex, nowNanos);
      return;
    }
    if (follower == null || follower.getSyncedIndex() <= commitIndex) {
      commitProgressNanos = nowNanos;
    }
    if (shouldStand(nowNanos)) {
      startElection(log.getTerm() + 1, nowNanos);
    }
    for (Peer peer : peers) {
      sendState(peer, nowNanos);
    }
  }

  private void startElection(long term, long nowNanos) {
    startTerm(term, nodeId, nowNanos);
    timer.restartAt(nowNanos, nowNanos);
    isCandidate = true;
    voterIds.clear();
  }

  private void startTerm(long term, String votedId, long nowNanos) {
    abandonRole();
    timer.recordElection(nowNanos);
    log.setVote(term, votedId);
  }

  private void handleAppend(Peer peer, RaftAppend append, long nowNanos) {
    Preconditions.checkState(leader == null, "term %s has two leaders", log.getTerm());
    if (follower == null) {
      isCandidate = false;
      follower = new Follower(log, peer);
      commitProgressNanos = nowNanos;
      timer.restartAt(nowNanos, nowNanos);
    }
    if (follower.hasDivergedFrom(append, commitIndex)) {
      hasDiverged = true;
      return;
    }
    recordContact(peer);
    timer.restartAt(peer.getConfirmedNanos(), nowNanos);
    long previousCommitIndex = commitIndex;
    commitIndex = follower.handleAppend(append, commitIndex);
    if (commitIndex > previousCommitIndex) {
      commitProgressNanos = nowNanos;
    }
  }

  private void recordContact(Peer peer) {
    if (peer.hasConfirmedMessage()) {
      long endNanos = peer.getConfirmedNanos() + QUORUM_TIMEOUT_NANOS;
      contactEndNanos += Math.max(0, endNanos - contactEndNanos);
    }
  }

  private void countVote(String voterId, long nowNanos) {
    voterIds.add(voterId);
    if (voterIds.size() >= MAJORITY_COUNT) {
      isCandidate = false;
      leader = new Leader(log, peers, createFirstEntry.apply(log.getTerm()), nowNanos);
    }
  }

  /** A leader that answers but commits nothing has a hung disk and lacks the other follower. */
  private boolean isLeaderSuspected(long nowNanos) {
    long stallTimeoutNanos = REPLICATION_STALL_TIMEOUT_NANOS + timer.getTimeoutNanos(nowNanos);
    return timer.isExpired(nowNanos)
        || (follower != null
            && (!isConnected.test(follower.getLeader().getId())
                || nowNanos - commitProgressNanos > stallTimeoutNanos));
  }

  private boolean haveBothPeersPreVoted(long nowNanos) {
    long earliestNanos = nowNanos - timer.getTimeoutNanos(nowNanos);
    return peers.stream()
        .allMatch(peer -> peer.getRecentMessage(log.getTerm(), earliestNanos).hasPreVote());
  }

  /**
   * Returns whether a peer would vote for this member in the next term. A rival of lower rank
   * would, so a refused request or a split vote is followed by the next election at once.
   */
  private boolean shouldStand(long nowNanos) {
    boolean isSuspected = isLeaderSuspected(nowNanos);
    LogPosition last = log.getLastPosition();
    if (!(isSuspected || isCandidate) || !last.isAtLeast(getRequiredPosition())) {
      return false;
    }
    for (Peer peer : peers) {
      long earliestNanos = nowNanos - timer.getTimeoutNanos(nowNanos);
      RaftMessage message = peer.getRecentMessage(log.getTerm(), earliestNanos);
      // Behind a queue, a request may be from an election that is over.
      boolean isRival = message.hasVoteRequest() && peer.getConfirmedNanos() - earliestNanos >= 0;
      if (isRival || (isSuspected && message.hasPreVote())) {
        RaftPosition required =
            message.hasVoteRequest() ? message.getVoteRequest() : message.getPreVote();
        int order = last.compareTo(LogPosition.fromMessage(required));
        boolean winsTie = message.getIsBelowFloor() || nodeId.compareTo(peer.getId()) < 0;
        if (order > 0 || (order == 0 && winsTie)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the least position of a candidate that this member votes for, itself included. */
  private LogPosition getRequiredPosition() {
    LogPosition last = log.getLastPosition();
    return floorPosition == null || last.isAtLeast(floorPosition) ? last : floorPosition;
  }

  private long getAlternativeRoundTripNanos() {
    long minNanos = Long.MAX_VALUE;
    for (Peer peer : peers) {
      if (follower == null || follower.getLeader() != peer) {
        minNanos = Math.min(minNanos, peer.getRoundTripNanos());
      }
    }
    return minNanos;
  }

  private void sendState(Peer peer, long nowNanos) {
    RaftMessage.Builder state = RaftMessage.newBuilder().setTerm(log.getTerm());
    if (isLeaderSuspected(nowNanos)) {
      LogPosition required = getRequiredPosition();
      state
          .setPreVote(required.toMessage())
          .setIsBelowFloor(!log.getLastPosition().isAtLeast(required));
    }
    if (follower != null) {
      if (follower.getLeader() == peer) {
        state.setAppendReply(follower.createReply());
      }
    } else if (isCandidate) {
      state.setVoteRequest(log.getLastPosition().toMessage());
    } else if (log.isVoteSynced() && log.getVotedId().equals(peer.getId())) {
      state.setIsVoteGranted(true);
    }
    // Under load, the appends echo the replies. Two followers only measure their round trip.
    boolean needsEcho =
        follower == null
            || state.hasPreVote()
            || (state.hasAppendReply()
                && (state.getAppendReply().hasRejection()
                    || nowNanos - peer.getConfirmedNanos() >= ECHO_REQUEST_DELAY_NANOS));
    peer.sendState(state.build(), needsEcho, nowNanos);
  }
}
