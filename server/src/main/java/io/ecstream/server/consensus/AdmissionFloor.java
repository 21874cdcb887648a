package io.ecstream.server.consensus;

/**
 * An upper bound on what a restarted controller may have promised and forgotten. By acting as if it
 * had made all of those promises, it keeps Raft's guarantees whatever its disk holds.
 *
 * @param term it may have voted in any term up to this one
 * @param position a log that is at least this up to date has every entry that it helped to commit
 */
record AdmissionFloor(long term, LogPosition position) {
  /** Applies to the controller's vote for itself too. A pre-vote binds nobody to a term. */
  boolean allowsVote(long candidateTerm, LogPosition candidatePosition, boolean isPreVote) {
    return candidatePosition.isAtLeast(position) && (isPreVote || candidateTerm > term);
  }

  boolean allowsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }
}
