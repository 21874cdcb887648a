package io.ecstream.server.consensus;

import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * Replicates to a follower whose log may have gone backwards. Ratis resumes above the highest index
 * that the follower ever acknowledged, which one with an old or empty disk can never accept.
 */
final class RewindingLogAppender extends GrpcLogAppender {
  RewindingLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    super(server, state, follower);
  }

  @Override
  public GrpcServicesImpl getServerRpc() {
    return GatedServerRpc.fromServer(getServer().getRaftServer()).grpc();
  }

  /**
   * Ratis's follower takes a missing previous entry for one at index 0, and so commits one entry
   * more than the request verifies. If that is a conflicting entry 0, which a deposed first leader
   * has, the follower could never replace it and would reject every later append.
   */
  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
    if (request == null || request.hasPreviousLog()) {
      return request;
    }
    long verifiedIndex = request.getEntriesCount() - 1L;
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), verifiedIndex))
        .build();
  }

  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    return Math.min(
        replyNextIndex, super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex));
  }
}
