package io.ecstream.server.consensus;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;

/**
 * Ratis's gRPC endpoint, except that this controller asks for votes only if the gate allows it.
 *
 * @param voteRequestCount counts the attempts, allowed or not
 */
record GatedServerRpc(GrpcServicesImpl grpc, AdmissionGate gate, AtomicLong voteRequestCount)
    implements RaftServerRpc {
  static GatedServerRpc fromServer(RaftServer server) {
    return (GatedServerRpc) server.getServerRpc();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    voteRequestCount.incrementAndGet();
    if (!gate.allowsCandidacy(request)) {
      throw new IOException("this controller is below its admission floor or has just resigned");
    }
    // Ratis discards the vote of an empty log, which would leave an intact controller and a
    // replaced one without a leader. The voter's own gate has already made that vote safe.
    return grpc.requestVote(request).toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    return grpc.appendEntries(request);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    return grpc.installSnapshot(request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return grpc.startLeaderElection(request);
  }

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {
    grpc.handleException(peerId, exception, reconnect);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    grpc.addRaftPeers(peers);
  }

  @Override
  public RpcType getRpcType() {
    return grpc.getRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return grpc.getInetSocketAddress();
  }

  @Override
  public void start() throws IOException {
    grpc.start();
  }

  @Override
  public void close() throws IOException {
    grpc.close();
  }
}
