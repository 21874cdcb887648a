package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.CONTROLLER_POLL_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.VersionReporter;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Pong;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.Propose;
import io.ecstream.server.wire.RemovalNotice;
import io.ecstream.server.wire.SessionState;
import io.ecstream.server.wire.StartSegment;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Orders the proposals of sources and sinks through consensus, and sends them the order. */
public final class ControllerRole implements Role {
  private static final long MAX_TAIL_BYTES = 8 << 20;

  private final Environment environment;
  private final Consensus consensus;
  private final String jobFingerprint;
  private final List<String> peerIds;
  private final ProposalRouter router;
  private final DeliveryRule deliveryRule = new DeliveryRule();
  private final CommitAnnouncer announcer = new CommitAnnouncer(deliveryRule);
  private final ProposalTail tail = new ProposalTail(MAX_TAIL_BYTES);
  private final ReplicaFeedSet feeds;
  private final VersionReporter versionReporter;
  private MetadataState state = new MetadataState();

  /** The token of the last segment that this process has proposed, or 0. */
  private long segmentToken;

  /** Creates the role and starts {@code consensus}. */
  public ControllerRole(Environment environment, ClusterConfig config, Consensus consensus) {
    this.environment = environment;
    this.consensus = consensus;
    jobFingerprint = config.job().computeFingerprint();
    peerIds =
        config.getNodeIds(NodeRole.CONTROLLER).stream()
            .filter(nodeId -> !nodeId.equals(environment.getNodeId()))
            .toList();
    router = new ProposalRouter(consensus, environment.getNetwork(), peerIds);
    versionReporter = new VersionReporter(environment.getNodeId(), this::submitOwnProposal);
    feeds =
        new ReplicaFeedSet(
            config,
            environment.getNetwork(),
            deliveryRule,
            nodeId ->
                new ReplicaFeed(
                    nodeId,
                    environment.getNetwork(),
                    tail,
                    deliveryRule,
                    () -> state.toSnapshot(),
                    this::getSyncedCount));

    Gauge.builder("ecstream.controller.applied.proposals", tail::getEndCount)
        .description("Committed proposals that this controller has applied")
        .register(environment.getMeterRegistry());
    Gauge.builder("ecstream.controller.leader", () -> consensus.isLeader() ? 1 : 0)
        .description("1 while this controller leads")
        .register(environment.getMeterRegistry());
    consensus.start(new MetadataStateMachine());
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    boolean isPeer = peerIds.contains(senderId);
    ReplicaFeed feed = feeds.findFeed(senderId);
    if (feeds.isRemoved(senderId)) {
      environment
          .getNetwork()
          .send(
              senderId,
              NodeMessage.newBuilder()
                  .setRemovalNotice(RemovalNotice.getDefaultInstance())
                  .build());
    } else if (message.hasPropose() && (isPeer || feed != null)) {
      router.routeProposal(senderId, message.getPropose(), environment.getNanoTime());
    } else if (message.hasFollowMetadata()
        && feeds.mayBeWitness(
            senderId, message.getFollowMetadata().getWitnessReport().getWitnessList())) {
      FollowMetadata request = message.getFollowMetadata();
      recordWitness(senderId, request.getWitnessReport());
      if (feed != null && consensus.isInQuorum()) {
        feeds.recordReceivedCount(request.getAppliedCount());
        feed.answerRequest(request, getAppliedPosition(), environment.getNanoTime());
      }
    } else if (message.hasWitnessReport() && feed != null) {
      recordWitness(senderId, message.getWitnessReport());
    } else if (message.hasConsensusControl() && isPeer) {
      consensus.handleControlMessage(senderId, message.getConsensusControl());
    } else if (message.hasPing()) {
      Pong.Builder pong = Pong.newBuilder().setIsOutsideQuorum(!consensus.isInQuorum());
      environment.getNetwork().send(senderId, NodeMessage.newBuilder().setPong(pong).build());
    }
  }

  @Override
  public long poll() {
    router.poll(environment.getNanoTime());
    consensus.poll();
    if (!consensus.isInQuorum()) {
      return CONTROLLER_POLL_INTERVAL_NANOS;
    }
    feeds.recordQuorum();
    long nowNanos = environment.getNanoTime();
    versionReporter.poll(state, nowNanos);
    return Math.min(CONTROLLER_POLL_INTERVAL_NANOS, pushUpdates(nowNanos));
  }

  @Override
  public boolean isHealthy() {
    return (consensus.isInQuorum() || consensus.isWaitingForWitnesses()) && !consensus.isDiskSlow();
  }

  @Override
  public Optional<String> findFailure() {
    if (consensus.hasWriteFailed()) {
      return Optional.of(DISK_FAILURE);
    }
    String cause =
        consensus.isDiskSlow() ? "its disk is slow" : "it is in no quorum of controllers";
    return consensus.findRefusal().or(() -> isHealthy() ? Optional.empty() : Optional.of(cause));
  }

  /** Returns the state of the applied log. */
  public MetadataState getState() {
    return state;
  }

  /** Returns the longest acceptable delay before the next call. */
  private long pushUpdates(long nowNanos) {
    boolean isLeader = consensus.isLeader();
    List<ReplicaFeed> receivers = new ArrayList<>();
    for (ReplicaFeed feed : feeds.getFeeds()) {
      feed.discardUnusedSnapshot(nowNanos);
      if (isLeader || feed.wasRecentlyBehind(nowNanos)) {
        receivers.add(feed);
      }
    }
    if (receivers.isEmpty()) {
      return Long.MAX_VALUE;
    }
    HistoryPosition applied = getAppliedPosition();
    long deliverableCount = deliveryRule.getDeliverableCount(applied);
    receivers.forEach(feed -> feed.pushUpdates(applied, deliverableCount, nowNanos));
    return announcer.poll(feeds.getFeeds(), applied, deliverableCount, nowNanos);
  }

  private void submitOwnProposal(ByteString proposal) {
    router.routeProposal(
        environment.getNodeId(),
        Propose.newBuilder().setProposal(proposal).build(),
        environment.getNanoTime());
  }

  private void recordWitness(String nodeId, WitnessReport report) {
    feeds.recordWitnessList(report.getWitnessList());
    deliveryRule.recordReport(nodeId, report);
    consensus.recordWitness(nodeId, report);
  }

  private long getSyncedCount() {
    return state.getClusterVersion() >= ClusterVersion.V6 ? consensus.getSyncedEntryCount() : 0;
  }

  private HistoryPosition getAppliedPosition() {
    return state.getPosition().toBuilder().setTerm(consensus.getAppliedTerm()).build();
  }

  private final class MetadataStateMachine implements Consensus.StateMachine {
    @Override
    public void applyEntry(ByteString entry) {
      state.applyProposal(entry);
      state.verifyDefinition(jobFingerprint);
      environment.getNetwork().raiseClusterVersion(state.getClusterVersion());
      tail.appendProposal(entry, state.getHistoryHash());
      feeds.followMembership(state.getMembers().getMembership(), state.getAppliedCount());
    }

    @Override
    public ByteString createSnapshot() {
      return state.toSnapshot().toByteString();
    }

    @Override
    public void restoreSnapshot(ByteString snapshot) {
      state =
          MetadataState.fromSnapshot(Protobufs.parseMessage(MetadataSnapshot.parser(), snapshot));
      state.verifyDefinition(jobFingerprint);
      environment.getNetwork().raiseClusterVersion(state.getClusterVersion());
      tail.restartAt(state.getAppliedCount(), state.getHistoryHash());
      feeds.followMembership(state.getMembers().getMembership(), state.getAppliedCount());
      feeds.getFeeds().forEach(ReplicaFeed::discardSnapshot);
    }

    @Override
    public long getHistoryHash() {
      return state.getHistoryHash();
    }

    @Override
    public boolean containsPosition(HistoryPosition position) {
      OptionalLong historyHash = tail.findHistoryHash(position.getEntryCount());
      return historyHash.isPresent()
          ? historyHash.getAsLong() == position.getHistoryHash()
          : state.containsPosition(position);
    }

    @Override
    public boolean hasSessionOfOtherRestore(
        String witnessId, HistoryPosition mark, List<ByteString> unappliedEntries) {
      SessionState session = state.getSession(witnessId);
      List<Long> restoreIds =
          Stream.concat(
                  Stream.of(session)
                      .filter(_ -> session.getIncarnation() > mark.getRestoredIncarnation())
                      .map(SessionState::getRestoreId),
                  unappliedEntries.stream()
                      .map(entry -> Protobufs.parseMessage(Proposal.parser(), entry))
                      .filter(
                          proposal ->
                              proposal.hasOpenSession() && proposal.getNodeId().equals(witnessId))
                      .map(proposal -> proposal.getOpenSession().getRestoreId()))
              .toList();
      return !restoreIds.isEmpty() && !restoreIds.contains(mark.getRestoreId());
    }

    @Override
    public WitnessList getConfirmedList() {
      return state.getMembers().getMembership().getConfirmedList();
    }

    @Override
    public WitnessList readConfirmedList(ByteString entry) {
      return Protobufs.parseMessage(Proposal.parser(), entry)
          .getCommandList()
          .getCommandsList()
          .stream()
          .map(command -> command.getMemberReport().getAppliedList())
          .reduce(WitnessList.getDefaultInstance(), Witnesses::selectLaterList);
    }

    @Override
    public Optional<ByteString> createFirstEntry(long term) {
      if (segmentToken != 0 && state.getLineage().containsToken(segmentToken)) {
        return Optional.empty();
      }
      segmentToken = environment.getRandom().nextLong() | 1;
      StartSegment.Builder start = StartSegment.newBuilder().setToken(segmentToken).setTerm(term);
      return Optional.of(Proposal.newBuilder().setStartSegment(start).build().toByteString());
    }
  }
}
