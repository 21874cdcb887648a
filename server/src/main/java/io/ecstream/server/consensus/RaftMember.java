package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.files.FileIdentity;
import io.ecstream.server.wire.RaftMessage;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of the Ratis server, from its start until it fails or is closed. */
final class RaftMember implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final long CONTACT_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * RaftSettings.MAX_ELECTION_TIMEOUT_MILLIS);

  static {
    // Ratis would call System.exit when it cannot start. Loading ExitUtils also replaces the
    // process's handler of uncaught exceptions, which has to stay.
    Thread.UncaughtExceptionHandler processHandler = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    Thread.setDefaultUncaughtExceptionHandler(processHandler);
  }

  private final AdmissionGate gate = new AdmissionGate();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final ClientId clientId = ClientId.randomId();
  private final RaftStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftDirectory directory;
  private final FileIdentity logDirectoryIdentity;
  private final LogInspector logInspector;
  private final SlowLeaderMonitor slowLeaderMonitor;
  private final RaftEndpoint endpoint;
  private final RaftRequestHandler requestHandler;
  private volatile long contactEndNanos = System.nanoTime();
  private volatile boolean hasDiverged;
  private long nextCallId;

  /** Verifies and opens the log. The member takes no part until its gate opens. */
  RaftMember(RaftSettings settings, EntryDelivery delivery, RaftEndpoint.Sender sender)
      throws IOException {
    endpoint = new RaftEndpoint(sender, gate);
    RaftGroup group = settings.createGroup();
    directory = new RaftDirectory(settings.getStorageDirectory(), group.getGroupId());
    directory.prepareLog();
    stateMachine = new RaftStateMachine(delivery, directory, settings, this::recordFailure);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.nodeId()))
            .setGroup(group)
            .setStateMachine(stateMachine)
            .setProperties(settings.createProperties())
            .setParameters(RaftSettings.createParameters(endpoint))
            .setThreadGroup(createThreadGroup())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(group.getGroupId());
      logDirectoryIdentity = new FileIdentity(directory.getLogDirectory());
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
    logInspector = new LogInspector(division, stateMachine);
    slowLeaderMonitor = new SlowLeaderMonitor(division, gate);
    gate.setAppendCheck(this::checkAppend);
    requestHandler = new RaftRequestHandler(division, gate, sender, this::recordFailure);
  }

  AdmissionGate getGate() {
    return gate;
  }

  RaftDirectory getDirectory() {
    return directory;
  }

  LogInspector getLogInspector() {
    return logInspector;
  }

  SlowLeaderMonitor getSlowLeaderMonitor() {
    return slowLeaderMonitor;
  }

  /** Returns whether a leader lacks an entry that this member has applied. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  long getCurrentTerm() {
    return division.getInfo().getCurrentTerm();
  }

  /** A leader without a majority takes no entries, since Ratis steps down only when idle. */
  boolean isLeader() {
    return isInContact() && division.getInfo().isLeaderReady();
  }

  boolean isFollower() {
    return division.getInfo().isFollower();
  }

  /** Returns whether it has recently heard from its leader or, as the leader, from a majority. */
  boolean isInContact() {
    return System.nanoTime() - contactEndNanos < 0
        && !gate.isClosed()
        && division.getInfo().getLeaderId() != null;
  }

  /** For the role thread. */
  void handleMessage(String peerId, RaftMessage message) {
    try {
      if (!message.getIsReply()) {
        requestHandler.handleRequest(peerId, message);
      } else if (endpoint.handleReply(peerId, message)) {
        // Of three controllers, the leader and one follower are a majority.
        contactEndNanos = System.nanoTime() + CONTACT_TIMEOUT_NANOS;
      }
    } catch (IOException | IllegalStateException exception) {
      LOGGER.debug("Dropped a Raft message of {}", peerId, exception);
    }
  }

  /** Returns the number of votes requested so far if this is a candidate, and nothing otherwise. */
  OptionalLong findCandidacyProgress() {
    return division.getInfo().isCandidate()
        ? OptionalLong.of(endpoint.getVoteRequestCount())
        : OptionalLong.empty();
  }

  /** Returns the number of submitted entries that it has applied. */
  long getAppliedCount() {
    return stateMachine.getAppliedPrefix().entryCount();
  }

  String describeLeader() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null ? "none" : leaderId + " in term " + division.getInfo().getCurrentTerm();
  }

  /** Returns why the member can do no more work, if that is so. */
  Optional<String> findFailure() {
    try {
      logDirectoryIdentity.verifyPath();
    } catch (IOException exception) {
      recordFailure(exception);
    }
    return Optional.ofNullable(failure.get())
        .map(Throwable::toString)
        .or(
            () ->
                division.getInfo().isAlive() && division.getRaftLog().isOpened()
                    ? Optional.empty()
                    : Optional.of("the Raft server has closed itself"));
  }

  /** Appends {@code entry} if this is the leader. For one thread at a time. */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome is that the entry is applied or not.
  void submitEntry(ByteString entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(nextCallId++)
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.toByteArray())))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The same method of RaftServer hands the request to a thread pool and waits for it.
      ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException | IllegalStateException closing) {
      LOGGER.debug("Dropped an entry of {} bytes", entry.size(), closing);
    }
  }

  /** Raises the current term to at least {@code term}, and returns whether it did. Blocks. */
  boolean raiseTerm(long term) {
    // Ratis has no setter for the term, but adopts and stores that of a vote request.
    try {
      server.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(createHeader(server.getId()))
              .setCandidateTerm(term)
              .build());
    } catch (IOException | IllegalStateException exception) {
      recordFailure(exception);
    }
    return findFailure().isEmpty() && getCurrentTerm() >= term;
  }

  /** Stands for election without a pre-vote, unless the term of {@code contact} is over. Blocks. */
  boolean startElection(LeaderContact contact) {
    // Ratis offers this only as the request by which a leader transfers its leadership.
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(createHeader(RaftPeerId.valueOf(contact.leaderId())))
            .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(contact.term()))
            .build();
    try {
      return server.startLeaderElection(request).getServerReply().getSuccess();
    } catch (IOException | IllegalStateException exception) {
      LOGGER.debug("Cannot start an election", exception);
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    // Closing the server waits for the disk, so the gate refuses requests first.
    gate.close();
    requestHandler.close();
    server.close();
  }

  private RaftRpcRequestProto.Builder createHeader(RaftPeerId requestorId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(requestorId.toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(division.getMemberId().getGroupId()));
  }

  private boolean checkAppend(AppendEntriesRequestProto append) {
    if (logInspector.hasDivergedFrom(append)) {
      hasDiverged = true;
    }
    if (!hasDiverged && append.getLeaderTerm() >= getCurrentTerm()) {
      contactEndNanos = System.nanoTime() + CONTACT_TIMEOUT_NANOS;
    }
    return !hasDiverged;
  }

  private void recordFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** A Ratis thread that dies, as some do once the log has failed, ends only this member. */
  private ThreadGroup createThreadGroup() {
    return new ThreadGroup("raft") {
      @Override
      public void uncaughtException(Thread thread, Throwable exception) {
        LOGGER.warn("Thread {} has failed", thread.getName(), exception);
        recordFailure(exception);
      }
    };
  }
}
