package io.ecstream.server.consensus;

import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The applied part of a Raft log.
 *
 * @param term the term of its last entry
 * @param logIndex the index of its last entry
 * @param entryCount the number of submitted entries in it; Raft's own entries do not count
 */
record AppliedPrefix(long term, long logIndex, long entryCount) {
  static final AppliedPrefix EMPTY = new AppliedPrefix(0, RaftLog.INVALID_LOG_INDEX, 0);

  /** Returns whether no log with {@code entry} starts with this prefix, as terms never decrease. */
  boolean conflictsWith(LogPosition entry) {
    return (entry.index() <= logIndex && entry.term() > term)
        || (entry.index() >= logIndex && entry.term() < term);
  }
}
