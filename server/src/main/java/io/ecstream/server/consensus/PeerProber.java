package io.ecstream.server.consensus;

import java.io.IOException;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/**
 * Keeps the connection to one peer ready for an election. Left alone, a follower connects only when
 * it asks for votes, and after an outage gRPC and TCP each back off for up to two minutes.
 */
final class PeerProber implements Runnable {
  private static final long PERIOD_MILLIS = 200;

  private final GrpcServicesImpl endpoint;
  private final RaftPeerId peerId;
  private final RequestVoteRequestProto probe;

  PeerProber(GrpcServicesImpl endpoint, RaftPeerId peerId) {
    this.endpoint = endpoint;
    this.peerId = peerId;
    // This log position is below every floor, so the peer's gate answers and Raft sees nothing.
    probe =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(peerId.toByteString()))
            .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(-1))
            .setPreVote(true)
            .build();
  }

  /** Probes until the thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        sendProbe();
        Thread.sleep(PERIOD_MILLIS);
      }
    } catch (InterruptedException stopRequest) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendProbe() {
    try {
      endpoint.requestVote(probe);
    } catch (IOException | StatusRuntimeException exception) {
      if (Status.fromThrowable(exception).getCode() != InboundFilter.REFUSED_BY_GATE.getCode()
          && !Thread.currentThread().isInterrupted()) {
        endpoint.handleException(peerId, exception, /* reconnect= */ true);
      }
    }
  }
}
