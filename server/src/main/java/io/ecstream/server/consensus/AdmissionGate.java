package io.ecstream.server.consensus;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link AdmissionFloor} to Raft requests; without a floor none passes. Thread-safe.
 */
final class AdmissionGate {
  private volatile @Nullable AdmissionFloor floor;

  void setFloor(AdmissionFloor floor) {
    this.floor = floor;
  }

  /** Returns whether to handle or send {@code request}. Ratis's other calls are never allowed. */
  boolean allowsRequest(Object request) {
    AdmissionFloor current = floor;
    if (current == null) {
      return false;
    }
    return switch (request) {
      case AppendEntriesRequestProto append -> current.allowsLeader(append.getLeaderTerm());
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
