package io.ecstream.server.consensus;

import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;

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

  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    return Math.min(
        replyNextIndex, super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex));
  }
}
