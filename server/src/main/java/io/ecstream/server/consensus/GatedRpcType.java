package io.ecstream.server.consensus;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Plugs {@link GatedServerRpc} and {@link RewindingLogAppender} into Ratis, which instantiates this
 * class by name.
 */
public final class GatedRpcType implements RpcType {
  static final String GATE_PARAMETER = "ecstream.admission.gate";

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return GatedRpcType.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return new GatedServerRpc(
            (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(server),
            parameters.getNonNull(GATE_PARAMETER, AdmissionGate.class),
            new AtomicLong());
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new RewindingLogAppender(server, state, follower);
      }
    };
  }
}
