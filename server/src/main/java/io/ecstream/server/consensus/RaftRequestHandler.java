package io.ecstream.server.consensus;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Passes the peers' requests through the {@link AdmissionGate} to Ratis, in order, and replies.
 *
 * <p>An append in the current term only queues its entries, so it runs on the role thread. Any
 * other request can wait for a sync or for one of Ratis's threads, and runs on a worker thread.
 */
final class RaftRequestHandler implements AutoCloseable {
  /** Further requests are dropped while the worker thread is blocked; the peers repeat them. */
  private static final int MAX_QUEUED_REQUESTS = 32;

  private static final String REFUSED_BY_GATE =
      "not admitted yet, or the request's term or log position is below the admission floor";

  private final RaftServer.Division division;
  private final AdmissionGate gate;
  private final RaftEndpoint.Sender sender;
  private final Consumer<Throwable> failureListener;
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final ExecutorService worker =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("raft-requests").daemon().factory());

  /**
   * Completes when all entries received so far are synced. Ratis confirms a repeated entry at once,
   * even if the sync of its first copy is pending.
   */
  private volatile CompletableFuture<?> syncCompletion = CompletableFuture.completedFuture(null);

  RaftRequestHandler(
      RaftServer.Division division,
      AdmissionGate gate,
      RaftEndpoint.Sender sender,
      Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
    this.division = division;
    this.gate = gate;
    this.sender = sender;
  }

  /** For the role thread. */
  void handleRequest(String peerId, RaftMessage message) throws IOException {
    byte[] payload = message.getPayload().toByteArray();
    MessageLite request =
        switch (message.getType()) {
          case TYPE_APPEND_ENTRIES -> AppendEntriesRequestProto.parseFrom(payload);
          case TYPE_REQUEST_VOTE -> RequestVoteRequestProto.parseFrom(payload);
          case TYPE_INSTALL_SNAPSHOT -> InstallSnapshotRequestProto.parseFrom(payload);
          case TYPE_START_ELECTION -> StartLeaderElectionRequestProto.parseFrom(payload);
          case UNRECOGNIZED -> throw new IOException("unknown type " + message.getTypeValue());
        };
    if (queuedCount.get() == 0 && isAppendInCurrentTerm(request)) {
      answerRequest(peerId, message, request);
    } else if (queuedCount.get() < MAX_QUEUED_REQUESTS) {
      queuedCount.incrementAndGet();
      try {
        worker.execute(
            () -> {
              try {
                answerRequest(peerId, message, request);
              } finally {
                queuedCount.decrementAndGet();
              }
            });
      } catch (RejectedExecutionException closed) {
        queuedCount.decrementAndGet();
        sendReply(peerId, message, null, closed);
      }
    }
  }

  /** Does not wait for a request in progress. */
  @Override
  public void close() {
    worker.shutdown();
  }

  private boolean isAppendInCurrentTerm(MessageLite request) {
    DivisionInfo info = division.getInfo();
    return request instanceof AppendEntriesRequestProto append
        && info.isFollower()
        && append.getLeaderTerm() == info.getCurrentTerm();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void answerRequest(String peerId, RaftMessage message, MessageLite request) {
    try {
      if (!gate.allowsRequest(request)) {
        throw new IOException(REFUSED_BY_GATE);
      }
      callServer(request)
          .whenComplete((reply, failure) -> sendReply(peerId, message, reply, failure));
    } catch (IOException | RuntimeException failure) {
      sendReply(peerId, message, null, failure);
    }
  }

  private CompletableFuture<? extends MessageLite> callServer(MessageLite request)
      throws IOException {
    RaftServer server = division.getRaftServer();
    return switch (request) {
      case AppendEntriesRequestProto append -> appendEntries(append);
      case RequestVoteRequestProto vote ->
          CompletableFuture.completedFuture(server.requestVote(vote));
      case InstallSnapshotRequestProto install ->
          CompletableFuture.completedFuture(server.installSnapshot(install));
      default ->
          CompletableFuture.completedFuture(
              server.startLeaderElection((StartLeaderElectionRequestProto) request));
    };
  }

  private CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto append)
      throws IOException {
    // The same method of RaftServer hands the request to a thread pool.
    CompletableFuture<AppendEntriesReplyProto> reply =
        ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(append);
    if (append.getEntriesCount() == 0) {
      return reply;
    }
    reply =
        reply
            .thenCombine(syncCompletion, (result, _) -> result)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    // Every later append would fail with this one.
                    failureListener.accept(failure);
                  }
                });
    syncCompletion = reply;
    return reply;
  }

  private void sendReply(
      String peerId,
      RaftMessage request,
      @Nullable MessageLite reply,
      @Nullable Throwable failure) {
    RaftMessage.Builder message = request.toBuilder().setIsReply(true);
    if (reply == null) {
      message.clearPayload().setError(String.valueOf(failure));
    } else {
      message.setPayload(UnsafeByteOperations.unsafeWrap(reply.toByteArray()));
    }
    sender.sendMessage(peerId, message.build());
  }
}
