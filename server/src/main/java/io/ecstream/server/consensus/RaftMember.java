package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RaftStatus;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of the Ratis server, from its start until it fails or is closed. */
final class RaftMember implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final int CONTACT_TIMEOUT_MILLIS = 2 * RaftSettings.MAX_ELECTION_TIMEOUT_MILLIS;

  static {
    // Ratis would call System.exit when it cannot listen. Loading ExitUtils also replaces the
    // process's handler of uncaught exceptions, which has to stay.
    Thread.UncaughtExceptionHandler processHandler = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    Thread.setDefaultUncaughtExceptionHandler(processHandler);
  }

  private final AdmissionGate gate = new AdmissionGate();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final List<Thread> proberThreads = new ArrayList<>();
  private final ClientId clientId = ClientId.randomId();
  private final RaftStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private volatile boolean isInContact;
  private long nextCallId;

  /** Verifies and opens the log, and listens. The member takes no part until its gate opens. */
  RaftMember(RaftSettings settings, EntryDelivery delivery) throws IOException {
    RaftGroup group = settings.createGroup();
    RaftDirectory directory = new RaftDirectory(settings.getStorageDirectory(), group.getGroupId());
    directory.prepareLog();
    stateMachine =
        new RaftStateMachine(delivery, directory, settings.snapshotInterval(), this::recordFailure);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.nodeId()))
            .setGroup(group)
            .setStateMachine(stateMachine)
            .setProperties(settings.createProperties())
            .setParameters(settings.createParameters(gate))
            .setThreadGroup(createThreadGroup())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(group.getGroupId());
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
    for (RaftPeer peer : group.getPeers()) {
      if (!peer.getId().equals(server.getId())) {
        PeerProber prober = new PeerProber(GatedServerRpc.fromServer(server).grpc(), peer.getId());
        proberThreads.add(
            Thread.ofPlatform().name("raft-probe-" + peer.getId()).daemon().start(prober));
      }
    }
  }

  AdmissionGate getGate() {
    return gate;
  }

  /** A leader without a majority takes no entries, since Ratis steps down only when idle. */
  boolean isLeader() {
    return isInContact && division.getInfo().isLeaderReady();
  }

  /** Returns whether it has recently heard from its leader or, as the leader, from a majority. */
  boolean isInContact() {
    return isInContact;
  }

  /** Updates {@link #isInContact}. May block. */
  void refreshContact() {
    RoleInfoProto role;
    // Ratis holds this monitor while it changes role or term.
    synchronized (division) {
      role = division.getInfo().getRoleInfoProto();
    }
    List<ServerRpcProto> followers = role.getLeaderInfo().getFollowerInfoList();
    long recentFollowerCount = followers.stream().filter(RaftMember::isRecent).count();
    isInContact =
        isRecent(role.getFollowerInfo().getLeaderInfo())
            || (recentFollowerCount > 0 && 2 * recentFollowerCount >= followers.size());
  }

  /** Returns the number of votes requested so far if this is a candidate, and nothing otherwise. */
  OptionalLong findCandidacyProgress() {
    return division.getInfo().isCandidate()
        ? OptionalLong.of(GatedServerRpc.fromServer(server).voteRequestCount().get())
        : OptionalLong.empty();
  }

  /** Returns the number of submitted entries that it has applied. */
  long getAppliedCount() {
    return stateMachine.getProgress().entryCount();
  }

  String describeLeader() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null ? "none" : leaderId + " in term " + division.getInfo().getCurrentTerm();
  }

  /** Returns why the member can do no more work, if that is so. */
  Optional<String> findFailure() {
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

  /** Returns the status, or nothing if the log has failed or changed meanwhile. May block. */
  Optional<RaftStatus> readStatus() {
    try {
      synchronized (division) {
        return findFailure().isPresent() ? Optional.empty() : Optional.of(buildStatus());
      }
    } catch (IllegalStateException | IndexOutOfBoundsException changed) {
      LOGGER.debug("The log was closed or purged while its status was read", changed);
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    isInContact = false;
    proberThreads.forEach(Thread::interrupt);
    server.close();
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

  private RaftStatus buildStatus() {
    RaftStateMachine.Progress applied = stateMachine.getProgress();
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
      lastEntry = snapshot == null ? TermIndex.valueOf(0, 0) : snapshot.getTermIndex();
    }
    return RaftStatus.newBuilder()
        .setCurrentTerm(division.getInfo().getCurrentTerm())
        .setLastTerm(lastEntry.getTerm())
        .setLastIndex(lastEntry.getIndex())
        .setEntryCount(applied.entryCount() + countEntriesAfter(applied.logIndex()))
        .build();
  }

  private long countEntriesAfter(long logIndex) {
    long endIndex = division.getRaftLog().getNextIndex();
    if (logIndex + 1 >= endIndex) {
      return 0;
    }
    LogEntryHeader[] headers =
        Objects.requireNonNullElse(
            division.getRaftLog().getEntries(logIndex + 1, endIndex), new LogEntryHeader[0]);
    return Arrays.stream(headers)
        .filter(header -> header.getLogEntryBodyCase() == LogEntryBodyCase.STATEMACHINELOGENTRY)
        .count();
  }

  private static boolean isRecent(ServerRpcProto peer) {
    return peer.hasId() && peer.getLastRpcElapsedTimeMs() < CONTACT_TIMEOUT_MILLIS;
  }
}
