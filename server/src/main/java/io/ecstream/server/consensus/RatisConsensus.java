package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.files.FileIdentity;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.FileDisk;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.WitnessReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.ratis.statemachine.StateMachine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Consensus} on an embedded Apache Ratis server. */
public final class RatisConsensus implements Consensus, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisConsensus.class);

  /** An entry over Ratis's limit would make each leader in turn step down. */
  static final int MAX_ENTRY_BYTES = RaftSettings.MAX_LOG_ENTRY_SIZE.getSizeInt() - 1024;

  private final Environment environment;
  private final ClusterConfig config;
  private final FileDisk directoryLock;
  private final ControlChannel channel;
  private final EntryDelivery delivery;
  private final RaftSupervisor supervisor;
  private final SlowLinkDetector linkDetector;
  private final LeaderFailureDetector failureDetector;
  private AdmissionExchange admission;

  /**
   * Opens the log. Blocks on the disk, also while it is full, but needs no peer.
   *
   * @throws FatalNodeException if the data directory cannot be used
   */
  public static RatisConsensus create(Environment environment, ClusterConfig config) {
    RaftSettings settings = new RaftSettings(config, environment.getNodeId());
    try {
      new FreeSpace(settings).waitUntilAvailable();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "Cannot use data_directory " + settings.getStorageDirectory() + ": " + exception,
          exception);
    }
    return new RatisConsensus(environment, settings);
  }

  /**
   * Runs the {@link RaftWarmUp} of controller {@code nodeId}. Blocks, also while the disk is full.
   */
  public static void warmUpLeaderPath(ClusterConfig config, String nodeId) {
    RaftWarmUp.warmUpLeaderPath(new RaftSettings(config, nodeId));
  }

  RatisConsensus(Environment environment, RaftSettings settings) {
    this.environment = environment;
    config = settings.config();
    List<String> peerIds =
        config.getNodeIds(NodeRole.CONTROLLER).stream()
            .filter(id -> !id.equals(settings.nodeId()))
            .toList();
    channel = new ControlChannel(environment, peerIds);
    delivery = new EntryDelivery(environment::execute);
    directoryLock = new FileDisk(settings.getStorageDirectory());
    try {
      supervisor =
          new RaftSupervisor(
              settings,
              delivery,
              channel,
              new FileIdentity(settings.getStorageDirectory().resolve("storage.lock")));
    } catch (IOException | RuntimeException exception) {
      FatalNodeException failure =
          new FatalNodeException(
              "cannot start Raft with the log in %s: %s"
                  .formatted(settings.getStorageDirectory(), findRootCause(exception)));
      failure.initCause(exception);
      try (directoryLock) {
        throw failure;
      } catch (IOException closeFailure) {
        throw new UncheckedIOException(closeFailure);
      }
    }
    admission = createAdmission(supervisor.getMember());
    failureDetector =
        new LeaderFailureDetector(
            settings.nodeId(),
            peerIds,
            environment.getNetwork()::isConnected,
            channel::sendControl);
    linkDetector =
        new SlowLinkDetector(
            peerIds,
            (peerId, probe) ->
                channel.sendControl(peerId, ConsensusControl.newBuilder().setLinkProbe(probe)));
  }

  @Override
  public void start(StateMachine stateMachine) {
    delivery.startDelivery(stateMachine);
  }

  @Override
  public boolean isLeader() {
    return supervisor.getMember().isLeader();
  }

  @Override
  public boolean isInQuorum() {
    return admission.isAdmitted()
        && admission.getMember().isInContact()
        // Until it has applied an entry of the leader's term, its history may differ from the
        // leader's.
        && getAppliedTerm() >= admission.getMember().getCurrentTerm();
  }

  @Override
  public boolean isDiskSlow() {
    return supervisor.getMember().getSlowLeaderMonitor().isDiskSlow();
  }

  @Override
  public long getAppliedTerm() {
    return delivery.getDeliveredPrefix().term();
  }

  @Override
  public void submit(ByteString entry) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      LOGGER.error(
          "Dropped a proposal of {} bytes; the limit is {}", entry.size(), MAX_ENTRY_BYTES);
    } else {
      admission.getMember().submitEntry(entry);
    }
  }

  @Override
  public void handleControlMessage(String senderId, ByteString message) {
    ConsensusControl control = Protobufs.parseMessage(ConsensusControl.parser(), message);
    failureDetector.handleMessage(senderId, control, environment.getNanoTime());
    if (control.hasRaftMessage()) {
      if (!failureDetector.isBeingReplaced(senderId, environment.getNanoTime())) {
        supervisor.getMember().handleMessage(senderId, control.getRaftMessage());
      }
    } else if (control.hasLinkProbe()) {
      linkDetector.handleProbe(senderId, control.getLinkProbe(), environment.getNanoTime());
    } else if (control.hasStatusQuery()) {
      admission.handleQuery(senderId, control.getStatusQuery());
    }
  }

  @Override
  public void recordWitness(String nodeId, WitnessReport report) {
    admission.recordWitness(nodeId, report);
  }

  @Override
  public void poll() {
    supervisor
        .findDirectoryLoss()
        .ifPresent(
            loss -> {
              throw new FatalNodeException(
                  "data_directory is lost: "
                      + loss.getMessage()
                      + "; restart this controller, which then copies the log from the others");
            });
    RaftMember member = supervisor.getMember();
    if (member != admission.getMember()) {
      admission = createAdmission(member);
    }
    // No source or sink waits for the entries that a follower applies.
    delivery.poll(/* isUrgent= */ !member.isFollower());
    admission.poll();
    detectLeaderFailure(member);
    linkDetector.poll(environment.getNanoTime());
    member.getSlowLeaderMonitor().poll(linkDetector);
  }

  /** Stops the Raft server and unlocks the log. Blocks. A process may exit without calling it. */
  @Override
  public void close() {
    try (directoryLock) {
      supervisor.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void detectLeaderFailure(RaftMember member) {
    if (member.isLeader()) {
      channel.sendHeartbeats(environment.getNanoTime());
    }
    LeaderContact contact = member.getGate().findLeaderContact().orElse(null);
    if (contact != null
        && contact.term() == member.getCurrentTerm()
        && failureDetector.checkLeader(contact, environment.getNanoTime())) {
      environment.runBlocking(
          () -> member.startElection(contact),
          hasStarted -> {
            if (hasStarted) {
              LOGGER.info(
                  "Started an election: leader {} is disconnected or unresponsive",
                  contact.leaderId());
            }
          });
    }
  }

  private AdmissionExchange createAdmission(RaftMember member) {
    return new AdmissionExchange(
        environment,
        config,
        member,
        delivery,
        (peerId, query) ->
            channel.sendControl(peerId, ConsensusControl.newBuilder().setStatusQuery(query)));
  }

  private static Throwable findRootCause(Throwable exception) {
    Throwable cause = exception.getCause();
    return cause == null ? exception : findRootCause(cause);
  }
}
