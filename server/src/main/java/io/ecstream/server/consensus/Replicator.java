package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.LEADER_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.QUORUM_TIMEOUT_NANOS;

import io.ecstream.server.wire.RaftAppend;
import io.ecstream.server.wire.RaftAppendReply;
import io.ecstream.server.wire.RaftMessage;

/**
 * Sends the leader's log to one follower during one term, without waiting for replies. After a lost
 * message the follower rejects the next one, at the latest a heartbeat, and the replicator rewinds.
 */
final class Replicator {
  private static final long MAX_UNSYNCED_BYTES = 2 << 20;
  private static final long MESSAGE_TARGET_BYTES = 256 << 10;

  private final RaftLog log;
  private final Peer peer;
  private long sentIndex;

  /** The entries after this one, up to {@code sentIndex}, are in flight. */
  private long windowStartIndex;

  private long syncedIndex;
  private long rewindCount;
  private long contactEndNanos;
  private boolean hasSendFailed;

  /** Assumes that the follower has the whole {@code log}. */
  Replicator(RaftLog log, Peer peer, long nowNanos) {
    this.log = log;
    this.peer = peer;
    sentIndex = log.getLastIndex();
    windowStartIndex = sentIndex;
    contactEndNanos = nowNanos;
  }

  /** Returns 0 without recent contact, since the follower may have lost its disk meanwhile. */
  long getSyncedIndex(long nowNanos) {
    return nowNanos - contactEndNanos < 0 ? syncedIndex : 0;
  }

  void handleReply(RaftAppendReply reply) {
    contactEndNanos = peer.getConfirmedNanos() + QUORUM_TIMEOUT_NANOS;
    // It decreases if the follower has restarted.
    syncedIndex = reply.getSyncedIndex();
    if (reply.hasRejection() && reply.getRejection().getRewindCount() == rewindCount) {
      rewindCount++;
      sentIndex = Math.min(reply.getRejection().getPreviousIndex(), log.getLastIndex());
      windowStartIndex = sentIndex;
    }
    windowStartIndex = Math.clamp(syncedIndex, windowStartIndex, sentIndex);
  }

  /** Sends the entries that the window allows, or a heartbeat if one is due. */
  void sendAppends(long commitIndex, long nowNanos) {
    boolean isHeartbeatDue =
        peer.isEchoRequested() || peer.isMessageDue(LEADER_HEARTBEAT_INTERVAL_NANOS, nowNanos);
    boolean isInContact = nowNanos - contactEndNanos < 0;
    // A snapshot is large, so it goes only to a follower that answers.
    while (sentIndex < log.getLastIndex()
        && !hasSendFailed
        && (sentIndex < log.getBaseIndex()
            ? isInContact
            : log.countBytes(windowStartIndex, sentIndex) < MAX_UNSYNCED_BYTES)) {
      sendEntries(commitIndex, nowNanos);
      isHeartbeatDue = false;
    }
    if (isHeartbeatDue) {
      long previousIndex = Math.max(sentIndex, log.getBaseIndex());
      sendAppend(createAppend(log.getPosition(previousIndex), commitIndex), nowNanos);
    }
  }

  private void sendEntries(long commitIndex, long nowNanos) {
    boolean needsSnapshot = sentIndex < log.getBaseIndex();
    long previousIndex = needsSnapshot ? log.getSnapshot().getPosition().getIndex() : sentIndex;
    RaftAppend.Builder append =
        createAppend(log.getPosition(previousIndex), commitIndex)
            .addAllEntries(log.readEntriesAfter(previousIndex, MESSAGE_TARGET_BYTES));
    if (needsSnapshot) {
      append.setSnapshot(log.getSnapshot());
      // Rejections of earlier heartbeats must not repeat the snapshot.
      append.setRewindCount(++rewindCount);
    }
    if (sendAppend(append, nowNanos)) {
      sentIndex = previousIndex + append.getEntriesCount();
      windowStartIndex = needsSnapshot ? previousIndex : windowStartIndex;
    }
  }

  private RaftAppend.Builder createAppend(LogPosition previous, long commitIndex) {
    return RaftAppend.newBuilder()
        .setPrevious(previous.toMessage())
        .setPreviousHash(log.getHistoryHash(previous.index()))
        .setCommitIndex(commitIndex)
        .setRewindCount(rewindCount);
  }

  private boolean sendAppend(RaftAppend.Builder append, long nowNanos) {
    RaftMessage.Builder message = RaftMessage.newBuilder().setTerm(log.getTerm()).setAppend(append);
    hasSendFailed = !peer.sendMessage(message, nowNanos);
    return !hasSendFailed;
  }
}
