package io.ecstream.server.consensus;

import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link AdmissionFloor} to Raft requests; without a floor none passes. Thread-safe.
 */
final class AdmissionGate {
  private volatile @Nullable AdmissionFloor floor;
  private volatile boolean isCandidacySuspended;
  private volatile boolean isClosed;
  private volatile Predicate<AppendEntriesRequestProto> appendCheck = _ -> true;
  private volatile long leaderCommitIndex;
  private volatile @Nullable LeaderContact leaderContact;

  void setFloor(AdmissionFloor floor) {
    this.floor = floor;
  }

  void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  void setCandidacySuspended(boolean isSuspended) {
    isCandidacySuspended = isSuspended;
  }

  /** Sets a further condition for append requests and heartbeats. */
  void setAppendCheck(Predicate<AppendEntriesRequestProto> check) {
    appendCheck = check;
  }

  /** Returns the commit index of the last append request or heartbeat. */
  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  Optional<LeaderContact> findLeaderContact() {
    return Optional.ofNullable(leaderContact);
  }

  boolean allowsCandidacy(RequestVoteRequestProto request) {
    return !isCandidacySuspended && allowsRequest(request);
  }

  /** Returns whether to handle or send {@code request}. Ratis's other calls are never allowed. */
  boolean allowsRequest(Object request) {
    AdmissionFloor current = floor;
    if (current == null || isClosed) {
      return false;
    }
    return switch (request) {
      case AppendEntriesRequestProto append -> {
        leaderCommitIndex = append.getLeaderCommit();
        boolean isAllowed =
            current.allowsLeader(append.getLeaderTerm()) && appendCheck.test(append);
        if (isAllowed) {
          leaderContact = LeaderContact.fromRequest(append);
        }
        yield isAllowed;
      }
      case StartLeaderElectionRequestProto transfer ->
          current.allowsLeader(transfer.getLeaderLastEntry().getTerm());
      case InstallSnapshotRequestProto install -> current.allowsLeader(install.getLeaderTerm());
      case RequestVoteRequestProto vote -> {
        TermIndexProto lastEntry = vote.getCandidateLastEntry();
        yield current.allowsVote(
            vote.getCandidateTerm(),
            new LogPosition(lastEntry.getTerm(), lastEntry.getIndex()),
            vote.getPreVote());
      }
      default -> false;
    };
  }
}
