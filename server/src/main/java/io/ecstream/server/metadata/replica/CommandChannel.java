package io.ecstream.server.metadata.replica;

import static io.ecstream.server.metadata.command.LimitSets.MAX_COMMAND_BYTES;
import static io.ecstream.server.runtime.Timeouts.FIRST_PROPOSAL_RETRY_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROPOSAL_RETRY_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.Propose;
import io.ecstream.server.wire.SessionState;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gets this node's commands applied exactly once and in order. One proposal is in flight and is
 * repeated until it is applied; commands that arrive meanwhile form the next one.
 */
final class CommandChannel {
  private static final int MAX_PROPOSAL_BYTES = 256 << 10;

  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int COMMAND_OVERHEAD_BYTES = 512;

  /**
   * Delays the retries of a proposal in proportion to its size, so that they cannot saturate the
   * links on which its first copy is queued. That is 4 MB/s, and doubles with each retry.
   */
  private static final long RETRY_DELAY_NANOS_PER_BYTE = 250;

  private static final int MAX_RETRY_DOUBLING_COUNT = 2;

  /** The size up to which a proposal is repeated at the fixed intervals. */
  private static final int SMALL_PROPOSAL_BYTES = 16 << 10;

  private record PendingCommand(Command command, Consumer<Outcome> completion) {
    int getChargedBytes() {
      return command.getSerializedSize() + COMMAND_OVERHEAD_BYTES;
    }
  }

  private final Environment environment;
  private final List<String> controllerIds;
  private final ClusterDefinition definition;
  private final List<Member> fileMembers;
  private final MetadataLimits limits;
  private final long token;
  private final long restoreId;
  private final VersionReporter versionReporter;
  private final Deque<PendingCommand> queue = new ArrayDeque<>();
  private final Interval retryInterval = Interval.ofNanos(PROPOSAL_RETRY_INTERVAL_NANOS);

  private List<PendingCommand> inFlightCommands = List.of();
  private ByteString inFlightProposal = ByteString.EMPTY;
  private long inFlightSequence;
  private int retryCount;
  private long queuedBytes;
  private long incarnation;

  /** Gets the first attempt, and forwards it if it does not lead. Retries go to all controllers. */
  private String leaderId;

  CommandChannel(Environment environment, ClusterConfig config, long restoreId) {
    this.environment = environment;
    this.restoreId = restoreId;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    leaderId = controllerIds.getFirst();

    limits = LimitSets.createCurrent(config.settings().maxBacklogBytes());

    token = environment.getRandom().nextLong() | 1;
    versionReporter =
        new VersionReporter(environment.getNodeId(), report -> sendProposal(report, controllerIds));
    fileMembers = Members.listMembers(config);
    definition =
        ClusterDefinition.newBuilder()
            .addAllSinkIds(config.getNodeIds(NodeRole.SINK))
            .setFormatVersion(MetadataState.FORMAT_VERSION)
            .setHistoryId(environment.getRandom().nextLong())
            .setJobFingerprint(config.job().computeFingerprint())
            .addAllSubscriptions(config.subscriptions())
            .putAllSubscriptionOptions(config.subscriptionOptions())
            .build();
  }

  /** Returns this process's incarnation, or 0 until its session is open. */
  long getIncarnation() {
    return incarnation;
  }

  /** Returns whether the proposal in flight has had to be repeated. */
  boolean isProposalLate() {
    return !inFlightCommands.isEmpty() && retryCount > 0;
  }

  void submitCommand(Command command, Consumer<Outcome> completion) {
    if (command.getSerializedSize() > MAX_COMMAND_BYTES) {
      Status status =
          Status.INVALID_ARGUMENT.withDescription(
              "the request has %d bytes; the limit is %d"
                  .formatted(command.getSerializedSize(), MAX_COMMAND_BYTES));
      environment.execute(() -> completion.accept(new Outcome.Failed(status)));
      return;
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      environment.execute(() -> completion.accept(Outcome.UNKNOWN));
      return;
    }
    PendingCommand pending = new PendingCommand(command, completion);
    queue.addLast(pending);
    queuedBytes += pending.getChargedBytes();
  }

  void handleAppliedProposal(MetadataState.AppliedProposal applied) {
    if (applied.incarnation() == incarnation
        && !applied.outcomes().isEmpty()
        && applied.nodeId().equals(environment.getNodeId())) {
      List<PendingCommand> completed = takeInFlightCommands();
      for (int index = 0; index < completed.size(); index++) {
        completed.get(index).completion().accept(applied.outcomes().get(index));
      }
    }
  }

  /** Repeats the proposal in flight at once if the term is new: its leader may have failed. */
  void followLeader(String controllerId, boolean isNewTerm) {
    leaderId = controllerId;
    if (isNewTerm && !inFlightCommands.isEmpty()) {
      sendProposal(inFlightProposal, List.of(leaderId));
    }
  }

  void poll(MetadataState state, long nowNanos) {
    SessionState session = state.getSession(environment.getNodeId());
    if (session.getToken() != token) {
      openSession(session, nowNanos);
      return;
    }
    incarnation = session.getIncarnation();
    versionReporter.poll(state, nowNanos);
    if (session.getNextSequence() > inFlightSequence) {
      // A snapshot has skipped over the proposal, if one is still in flight.
      takeInFlightCommands().forEach(pending -> pending.completion().accept(Outcome.UNKNOWN));
    }
    if (!inFlightCommands.isEmpty()) {
      if (retryInterval.tryRestart(nowNanos)) {
        sendProposal(inFlightProposal, controllerIds);
        retryCount = Math.min(retryCount + 1, MAX_RETRY_DOUBLING_COUNT);
        postponeRetry(inFlightProposal, nowNanos);
      }
    } else if (!queue.isEmpty()) {
      proposeQueuedCommands(session.getNextSequence());
      retryCount = 0;
      postponeRetry(
          inFlightProposal,
          nowNanos + FIRST_PROPOSAL_RETRY_DELAY_NANOS - PROPOSAL_RETRY_INTERVAL_NANOS);
    }
  }

  private void postponeRetry(ByteString proposal, long startNanos) {
    long excessBytes = Math.max(0, proposal.size() - SMALL_PROPOSAL_BYTES);
    retryInterval.restart(startNanos + ((excessBytes * RETRY_DELAY_NANOS_PER_BYTE) << retryCount));
  }

  private void openSession(SessionState session, long nowNanos) {
    if (incarnation != 0) {
      throw new FatalNodeException(
          "another process has started as node %s (incarnation %d replaces %d); run one process per node id"
              .formatted(environment.getNodeId(), session.getIncarnation(), incarnation));
    }
    if (session.getRefusedToken() == token) {
      throw new FatalNodeException(session.getRefusal());
    }
    if (retryInterval.tryRestart(nowNanos)) {
      OpenSession.Builder request =
          OpenSession.newBuilder()
              .setExpectedIncarnation(session.getIncarnation())
              .setToken(token)
              .setRestoreId(restoreId)
              .setMaxResultIndexBytes(environment.getMaxResultIndexBytes())
              .setDefinition(definition)
              .addAllMembers(fileMembers);
      ByteString proposal = createProposal().setOpenSession(request).build().toByteString();
      sendProposal(proposal, controllerIds);
      postponeRetry(proposal, nowNanos);
    }
  }

  private void proposeQueuedCommands(long sequence) {
    CommandList.Builder list =
        CommandList.newBuilder()
            .setIncarnation(incarnation)
            .setSequence(sequence)
            .setLimits(limits);
    inFlightCommands = new ArrayList<>();
    long proposalBytes = 0;
    while (!queue.isEmpty() && proposalBytes < MAX_PROPOSAL_BYTES) {
      PendingCommand pending = queue.removeFirst();
      inFlightCommands.add(pending);
      list.addCommands(pending.command());
      proposalBytes += pending.getChargedBytes();
    }
    queuedBytes -= proposalBytes;

    inFlightSequence = sequence;
    inFlightProposal = createProposal().setCommandList(list).build().toByteString();
    sendProposal(inFlightProposal, List.of(leaderId));
  }

  private List<PendingCommand> takeInFlightCommands() {
    List<PendingCommand> commands = inFlightCommands;
    inFlightCommands = List.of();
    return commands;
  }

  /** Returns whether the commands in flight only let the cluster release data. */
  private boolean isDeferrable() {
    return !inFlightCommands.isEmpty()
        && inFlightCommands.stream()
            .map(PendingCommand::command)
            .allMatch(command -> command.hasReportSinkProgress() || command.hasCommitPosition());
  }

  private Proposal.Builder createProposal() {
    return Proposal.newBuilder().setNodeId(environment.getNodeId());
  }

  private void sendProposal(ByteString proposal, List<String> receiverIds) {
    Propose.Builder propose =
        Propose.newBuilder().setProposal(proposal).setIsDeferrable(isDeferrable());
    NodeMessage message = NodeMessage.newBuilder().setPropose(propose).build();
    receiverIds.forEach(controllerId -> environment.getNetwork().send(controllerId, message));
  }
}
