package io.ecstream.server.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Plugs {@link RaftEndpoint} and {@link NetworkLogAppender} into Ratis, which instantiates this
 * class by name.
 */
public final class NetworkRpcType implements RpcType {
  static final String ENDPOINT_PARAMETER = "ecstream.raft.endpoint";

  @Override
  public String name() {
    return NetworkRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    RaftEndpoint endpoint = parameters.getNonNull(ENDPOINT_PARAMETER, RaftEndpoint.class);
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return NetworkRpcType.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return endpoint;
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new NetworkLogAppender(server, state, follower, endpoint);
      }
    };
  }
}
