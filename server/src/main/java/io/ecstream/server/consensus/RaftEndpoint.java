package io.ecstream.server.consensus;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Sends Ratis's requests over the connections between the controllers, and routes their replies. It
 * asks for votes only if the gate allows it. Thread-safe.
 */
final class RaftEndpoint implements RaftServerRpc {
  /** Queues a message for a peer without blocking, and returns false if it was dropped. */
  interface Sender {
    boolean sendMessage(String peerId, RaftMessage message);
  }

  static final long REQUEST_TIMEOUT_MILLIS = 1000;

  /**
   * For an election without a pre-vote. If its requests outlast Ratis's election timeout, Ratis
   * repeats it in ever higher terms, which keeps every other controller from leading. If they fail
   * before, the candidate becomes a follower, whose next election has a pre-vote.
   */
  static final long FORCED_VOTE_TIMEOUT_MILLIS = RaftSettings.MIN_ELECTION_TIMEOUT_MILLIS - 20;

  private final Sender sender;
  private final AdmissionGate gate;
  private final Map<Long, CompletableFuture<RaftMessage>> repliesByCallId =
      new ConcurrentHashMap<>();
  private final Map<String, NetworkLogAppender> appendersByPeer = new ConcurrentHashMap<>();
  private final AtomicLong voteRequestCount = new AtomicLong();

  /** Begins at a random value, so that no reply to an earlier Raft server matches a call. */
  private final AtomicLong nextCallId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  private volatile long preVoteTerm = Long.MIN_VALUE;

  RaftEndpoint(Sender sender, AdmissionGate gate) {
    this.sender = sender;
    this.gate = gate;
  }

  /** Returns the number of attempts to request a vote, allowed or not. */
  long getVoteRequestCount() {
    return voteRequestCount.get();
  }

  /** Routes the append replies of its follower to {@code appender}, instead of an earlier one. */
  void registerAppender(NetworkLogAppender appender) {
    appendersByPeer.put(appender.getFollowerId().toString(), appender);
  }

  long allocateCallId() {
    return nextCallId.getAndIncrement();
  }

  /** Returns false if the request was dropped. */
  boolean sendRequest(String peerId, RaftMessage.Type type, long callId, MessageLite request) {
    return sender.sendMessage(
        peerId,
        RaftMessage.newBuilder()
            .setType(type)
            .setCallId(callId)
            .setPayload(UnsafeByteOperations.unsafeWrap(request.toByteArray()))
            .build());
  }

  /** Returns whether {@code reply} comes from a follower of this leader. */
  boolean handleReply(String peerId, RaftMessage reply) throws IOException {
    if (reply.getType() != RaftMessage.Type.TYPE_APPEND_ENTRIES) {
      CompletableFuture<RaftMessage> call = repliesByCallId.get(reply.getCallId());
      if (call != null) {
        call.complete(reply);
      }
      return false;
    }
    NetworkLogAppender appender = appendersByPeer.get(peerId);
    return appender != null
        && !reply.hasError()
        && appender.handleReply(
            reply.getCallId(), AppendEntriesReplyProto.parseFrom(reply.getPayload().toByteArray()));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    voteRequestCount.incrementAndGet();
    if (!gate.allowsCandidacy(request)) {
      throw new IOException("this controller is below its admission floor or has just resigned");
    }
    if (request.getPreVote()) {
      preVoteTerm = request.getCandidateTerm();
    }
    boolean isForced = request.getCandidateTerm() > preVoteTerm + 1;
    byte[] reply =
        callPeer(
            request.getServerRequest(),
            RaftMessage.Type.TYPE_REQUEST_VOTE,
            request,
            isForced ? FORCED_VOTE_TIMEOUT_MILLIS : REQUEST_TIMEOUT_MILLIS);
    // Ratis discards the vote of an empty log, which would leave an intact controller and a
    // replaced one without a leader. The voter's own gate has already made that vote safe.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(
            request.getServerRequest(),
            RaftMessage.Type.TYPE_INSTALL_SNAPSHOT,
            request,
            REQUEST_TIMEOUT_MILLIS));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(
            request.getServerRequest(),
            RaftMessage.Type.TYPE_START_ELECTION,
            request,
            REQUEST_TIMEOUT_MILLIS));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("NetworkLogAppender does not wait for replies");
  }

  @Override
  public RpcType getRpcType() {
    return new NetworkRpcType();
  }

  /** Ratis only prints this address. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  // The transport opens, restores and closes the connections.

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void start() {}

  @Override
  public void close() {}

  /** Blocks, and returns the payload of the reply. */
  private byte[] callPeer(
      RaftRpcRequestProto header, RaftMessage.Type type, MessageLite request, long timeoutMillis)
      throws IOException {
    String peerId = header.getReplyId().toStringUtf8();
    long callId = allocateCallId();
    CompletableFuture<RaftMessage> call = new CompletableFuture<>();
    repliesByCallId.put(callId, call);
    try {
      if (!sendRequest(peerId, type, callId, request)) {
        throw new IOException(peerId + " is disconnected");
      }
      RaftMessage reply = call.get(timeoutMillis, TimeUnit.MILLISECONDS);
      if (reply.hasError()) {
        throw new IOException(peerId + " refused " + type + ": " + reply.getError());
      }
      return reply.getPayload().toByteArray();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + peerId);
    } catch (ExecutionException | TimeoutException exception) {
      throw new IOException(
          "%s did not answer %s within %d ms".formatted(peerId, type, timeoutMillis), exception);
    } finally {
      repliesByCallId.remove(callId);
    }
  }
}
