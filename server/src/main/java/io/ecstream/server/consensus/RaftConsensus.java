package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.DiskExecutor;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RaftSnapshot;
import io.ecstream.server.wire.WitnessReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link RaftCore} to the network, the disk, the state machine and the admission. */
public class RaftConsensus implements Consensus {
  public static final int DEFAULT_SNAPSHOT_INTERVAL = 4096;
  static final int MAX_ENTRY_BYTES = 4 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftConsensus.class);

  /** Bounds the log while nothing commits and proposers repeat their entries. */
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

  private final Environment environment;
  private final ClusterConfig config;
  private final int snapshotInterval;
  private final RaftLog log;
  private final LogWriter writer;
  private RaftCore core;
  private @Nullable LogApplier applier;
  private @Nullable AdmissionExchange admission;

  /** The last index at the admission. The controller is in the quorum once it is synced. */
  private long admissionIndex;

  private long quorumEndNanos;
  private long loggedTerm;
  private boolean hasLoggedSlowDisk;

  /**
   * Recovers the log on {@code disk}. Blocks, but needs no peer.
   *
   * @param snapshotInterval the largest number of entries between two snapshots
   * @throws UncheckedIOException if a file cannot be read or synced
   */
  public RaftConsensus(
      Environment environment, ClusterConfig config, Disk disk, int snapshotInterval) {
    this.environment = environment;
    this.config = config;
    this.snapshotInterval = snapshotInterval;
    LogFiles files = new LogFiles(disk, config.clusterId());
    try {
      log = files.recoverLog();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot recover the Raft log in " + disk + ": " + e, e);
    }
    writer = new LogWriter(environment, log, files, new DiskExecutor(environment, disk, "raft"));
    core = createCore();
    quorumEndNanos = environment.getNanoTime();
  }

  @Override
  public void start(StateMachine stateMachine) {
    applier = new LogApplier(log, stateMachine, snapshotInterval, environment.getRandom());
    startAdmission();
  }

  /** Writes the whole log again from memory, as is necessary after the deletion of a file. */
  public void rewriteLog() {
    log.requestSnapshotWrite();
  }

  /**
   * Lets a pending admission proceed without the peer {@code controllerId}, whose disk the operator
   * has declared lost. Has no effect if that peer answers, or on any later admission.
   */
  public void declareLost(String controllerId) {
    getAdmission().declareLost(controllerId);
  }

  @Override
  public boolean isLeader() {
    return core.isLeader(environment.getNanoTime());
  }

  @Override
  public boolean isInQuorum() {
    return environment.getNanoTime() - quorumEndNanos < 0;
  }

  @Override
  public boolean isWaitingForWitnesses() {
    return !writer.hasFailed() && getAdmission().isWaitingForWitnesses();
  }

  @Override
  public Optional<String> findRefusal() {
    return getAdmission().findRefusal();
  }

  @Override
  public String getLeaderId() {
    return core.getLeaderId();
  }

  @Override
  public boolean isDiskSlow() {
    return writer.isSlow(environment.getNanoTime());
  }

  @Override
  public boolean hasWriteFailed() {
    return writer.hasFailed();
  }

  @Override
  public long getAppliedTerm() {
    return getApplier().getAppliedTerm();
  }

  @Override
  public long getSyncedEntryCount() {
    return getApplier().getSyncedEntryCount();
  }

  @Override
  public boolean isUncommitted(ByteString entry) {
    return log.readEntriesAfter(core.getCommitIndex(), Long.MAX_VALUE).stream()
        .anyMatch(uncommitted -> uncommitted.getContent().equals(entry));
  }

  @Override
  public void submit(ByteString entry) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      LOGGER.error(
          "Dropped a proposal of {} bytes; the limit is {}", entry.size(), MAX_ENTRY_BYTES);
    } else if (log.countBytes(core.getCommitIndex(), log.getLastIndex()) < MAX_UNCOMMITTED_BYTES) {
      core.submitEntry(entry);
    }
  }

  @Override
  public void handleControlMessage(String senderId, ByteString message) {
    ConsensusControl control = Protobufs.parseMessage(ConsensusControl.parser(), message);
    if (writer.hasFailed()) {
      return;
    }
    if (control.hasStatusQuery()) {
      getAdmission().handleQuery(senderId, control.getStatusQuery());
    } else if (control.hasRaftMessage()) {
      core.handleMessage(senderId, control.getRaftMessage(), environment.getNanoTime());
      if (core.hasDiverged()) {
        discardDivergedLog();
      }
      getApplier().applyEntries(core.getCommitIndex());
    }
  }

  @Override
  public void recordWitness(String nodeId, WitnessReport report) {
    getAdmission().recordWitness(nodeId, report);
  }

  @Override
  public void poll() {
    long nowNanos = environment.getNanoTime();
    if (writer.hasFailed()) {
      core.abandonRole();
      quorumEndNanos = nowNanos;
      // On a full disk, the retry must fit the whole log into the existing file.
      getApplier().shrinkLog(Long.MAX_VALUE);
    } else {
      getAdmission().poll();
      core.poll(nowNanos);
      long limitBytes = writer.takeCompactionLimit();
      if (limitBytes > 0) {
        getApplier().shrinkLog(limitBytes);
      }
    }
    writer.poll(nowNanos);
    getApplier().applyEntries(core.getCommitIndex());
    extendQuorum();
    logChanges();
  }

  /**
   * Until a controller has applied an entry of the leader's term, its history may differ from the
   * leader's. Its contact with the preceding leader bridges a quick election.
   */
  private void extendQuorum() {
    if (!getAdmission().isAdmitted()) {
      admissionIndex = Long.MAX_VALUE;
      return;
    }
    admissionIndex = Math.min(admissionIndex, log.getLastIndex());
    if (log.getSyncedIndex() >= admissionIndex
        && getAppliedTerm() == log.getTerm()
        && !core.getLeaderId().isEmpty()) {
      quorumEndNanos = core.getContactEndNanos();
    }
  }

  /** An empty log may lack entries that this controller helped to commit, so it is readmitted. */
  private void discardDivergedLog() {
    LOGGER.error(
        "Discarding the Raft log and copying the leader's: it has entries that the other"
            + " controllers discarded while this one was unreachable");
    log.replaceWithSnapshot(RaftSnapshot.getDefaultInstance());
    core = createCore();
    quorumEndNanos = environment.getNanoTime();
    getApplier().restoreSnapshot();
    startAdmission();
  }

  private void startAdmission() {
    admissionIndex = Long.MAX_VALUE;
    admission =
        new AdmissionExchange(
            environment,
            config,
            core,
            log,
            getApplier(),
            (peerId, query) ->
                sendControl(
                    environment, peerId, ConsensusControl.newBuilder().setStatusQuery(query)));
  }

  private void logChanges() {
    long term = log.getTerm();
    String leaderId = core.getLeaderId();
    if (term != loggedTerm && !leaderId.isEmpty()) {
      loggedTerm = term;
      logInBackground(() -> LOGGER.info("Leader: {} in term {}", leaderId, term));
    }
    boolean isDiskSlow = isDiskSlow();
    if (isDiskSlow && !hasLoggedSlowDisk) {
      logInBackground(
          () -> LOGGER.warn("Syncs of the Raft log are slow; check the disk of data_directory"));
    }
    hasLoggedSlowDisk = isDiskSlow;
  }

  /** The process's log file may be on a slow disk. */
  private void logInBackground(Runnable statement) {
    environment.runBlocking(
        () -> {
          statement.run();
          return true;
        },
        _ -> {});
  }

  private LogApplier getApplier() {
    return Objects.requireNonNull(applier, "start was not called");
  }

  private AdmissionExchange getAdmission() {
    return Objects.requireNonNull(admission, "start was not called");
  }

  private RaftCore createCore() {
    String nodeId = environment.getNodeId();
    List<String> peerIds =
        config.getNodeIds(NodeRole.CONTROLLER).stream().filter(id -> !id.equals(nodeId)).toList();
    return new RaftCore(
        nodeId,
        peerIds,
        log,
        (peerId, message) ->
            sendControl(environment, peerId, ConsensusControl.newBuilder().setRaftMessage(message)),
        environment.getNetwork()::isConnected,
        term -> getApplier().createFirstEntry(term),
        environment.getNanoTime());
  }

  private static boolean sendControl(
      Environment environment, String peerId, ConsensusControl.Builder control) {
    NodeMessage message =
        NodeMessage.newBuilder().setConsensusControl(control.build().toByteString()).build();
    return environment.getNetwork().send(peerId, message);
  }
}
