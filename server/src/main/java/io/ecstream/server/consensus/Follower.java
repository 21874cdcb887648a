package io.ecstream.server.consensus;

import io.ecstream.server.wire.RaftAppend;
import io.ecstream.server.wire.RaftAppendReply;
import io.ecstream.server.wire.RaftEntry;
import org.jspecify.annotations.Nullable;

/** Copies the log of one leader during one term. */
final class Follower {
  private final RaftLog log;
  private final Peer leader;

  /** The log equals the leader's up to this index. */
  private long matchIndex;

  private RaftAppendReply.@Nullable Rejection rejection;

  Follower(RaftLog log, Peer leader) {
    this.log = log;
    this.leader = leader;
  }

  Peer getLeader() {
    return leader;
  }

  /**
   * Returns whether the sender of {@code append} lacks an entry up to {@code commitIndex}. That
   * happens if the entry's other copy was lost while this controller was unreachable. Also returns
   * true if the two logs have different histories at one position.
   */
  boolean hasDivergedFrom(RaftAppend append, long commitIndex) {
    LogPosition committed = log.getPosition(commitIndex);
    long index = append.getPrevious().getIndex();
    LogPosition previous = LogPosition.fromMessage(append.getPrevious());
    boolean hasConflict =
        committed.conflictsWith(previous)
            || (log.containsPosition(previous)
                && log.getHistoryHash(index) != append.getPreviousHash());
    for (RaftEntry entry : append.getEntriesList()) {
      LogPosition position = new LogPosition(entry.getTerm(), ++index);
      hasConflict |=
          committed.conflictsWith(position)
              || (index > log.getBaseIndex()
                  && log.containsPosition(position)
                  && !log.getEntry(index).equals(entry));
    }
    return hasConflict;
  }

  /** Appends the entries if they continue the log, and returns the new commit index. */
  long handleAppend(RaftAppend append, long commitIndex) {
    LogPosition previous = LogPosition.fromMessage(append.getPrevious());
    if (!log.containsPosition(previous)) {
      if (!append.hasSnapshot() || previous.index() <= commitIndex) {
        boolean isPastEnd = previous.index() > log.getLastIndex();
        rejection =
            RaftAppendReply.Rejection.newBuilder()
                .setRewindCount(append.getRewindCount())
                .setPreviousIndex(isPastEnd ? log.getLastIndex() : commitIndex)
                .build();
        return commitIndex;
      }
      log.replaceWithSnapshot(append.getSnapshot());
      log.setBaseHash(append.getPreviousHash());
    }
    long index = previous.index();
    for (RaftEntry entry : append.getEntriesList()) {
      if (!log.containsPosition(new LogPosition(entry.getTerm(), ++index))) {
        if (index <= commitIndex) {
          throw new IllegalStateException(
              "leader %s replaces entry %d, but commit_index is %d"
                  .formatted(leader.getId(), index, commitIndex));
        }
        log.truncateAfter(index - 1);
        log.appendEntry(entry);
      }
    }
    rejection = null;
    matchIndex = Math.max(matchIndex, index);
    return Math.max(commitIndex, Math.min(append.getCommitIndex(), matchIndex));
  }

  /** Returns the index up to which the disk has the leader's log. */
  long getSyncedIndex() {
    return Math.min(matchIndex, log.getSyncedIndex());
  }

  RaftAppendReply createReply() {
    RaftAppendReply.Builder reply = RaftAppendReply.newBuilder().setSyncedIndex(getSyncedIndex());
    return (rejection == null ? reply : reply.setRejection(rejection)).build();
  }
}
