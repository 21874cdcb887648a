package io.ecstream.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.Propose;
import io.ecstream.server.wire.WitnessReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerRoleTest {
  private static final long FOLLOW_SEND_NANOS = 77;
  private static final String SOURCE_ID = "source-0";

  private final Scheduler scheduler = new Scheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final ScriptedConsensus consensus = new ScriptedConsensus();
  private final MetadataState expectedState = new MetadataState();
  private final ControllerRole role = createRole();

  /** The entry count that, by the source's reports, every controller has announced. */
  private long announcedCount = Long.MAX_VALUE;

  @Test
  void sendsTheEmptySnapshotThenPushesEachPollsProposalsTogether() {
    consensus.isLeader = true;
    assertThat(sendFollowRequest(0, true)).last().matches(NodeMessage::hasMetadataSnapshot);
    sendFollowRequest(0, false);

    List<ByteString> proposals = List.of(commitProposal(10), commitProposal(20));
    role.poll();

    assertThat(network.takeMessages(SOURCE_ID))
        .singleElement()
        .extracting(NodeMessage::getMetadataEntries)
        .isEqualTo(
            MetadataEntries.newBuilder()
                .addAllProposals(proposals)
                .setRepeatCount(1)
                .setPosition(expectedState.getPosition())
                .build());
  }

  @Test
  void repeatsOnlyOnceTheReplicaHasStalled() {
    consensus.isLeader = true;
    commitProposal(10);
    long firstHash = expectedState.getHistoryHash();
    sendFollowRequest(1, false);
    ByteString lostProposal = commitProposal(20);
    role.poll();
    network.takeMessages(SOURCE_ID);
    MetadataEntries.Builder position =
        MetadataEntries.newBuilder()
            .setAppliedCount(1)
            .setHistoryHash(firstHash)
            .setPosition(expectedState.getPosition());

    assertThat(sendFollowRequest(1, false).getFirst().getMetadataEntries())
        .isEqualTo(position.setRequestNanos(FOLLOW_SEND_NANOS).build());
    assertThat(sendFollowRequest(1, false).getFirst().getMetadataEntries())
        .isEqualTo(position.clearRequestNanos().addProposals(lostProposal).build());
    assertThat(sendFollowRequest(1, false).getFirst().getMetadataEntries())
        .as("the answer while the repeat is in flight")
        .isEqualTo(
            position.clearProposals().setRepeatCount(1).setRequestNanos(FOLLOW_SEND_NANOS).build());
  }

  @Test
  void skipsWhatTheReplicaHasFromAnotherController() {
    consensus.isLeader = true;
    sendFollowRequest(2, false);
    commitProposal(10);
    commitProposal(20);
    role.poll();

    assertThat(network.takeMessages(SOURCE_ID)).isEmpty();
  }

  @Test
  void stopsPushingToAnUnresponsiveReplica() {
    consensus.isLeader = true;
    sendFollowRequest(0, false);
    scheduler.runFor(Duration.ofSeconds(1));
    commitProposal(10);
    role.poll();

    assertThat(network.takeMessages(SOURCE_ID)).isEmpty();
  }

  @Test
  void pushesWithoutLeadingOnlyAfterTheReplicaWasBehind() {
    sendFollowRequest(0, false);
    commitProposal(10);
    role.poll();
    assertThat(network.takeMessages(SOURCE_ID)).isEmpty();

    assertThat(sendFollowRequest(0, false).getLast().getMetadataEntries().getProposalsCount())
        .isEqualTo(1);
    commitProposal(20);
    role.poll();
    assertThat(network.takeMessages(SOURCE_ID)).hasSize(1);

    scheduler.runFor(Duration.ofNanos(Timeouts.REPLICA_FEED_PUSH_DURATION_NANOS));
    sendFollowRequest(2, false);
    commitProposal(30);
    role.poll();
    assertThat(network.takeMessages(SOURCE_ID)).isEmpty();
  }

  @Test
  void withholdsASnapshotBelowTheRecordedCountAndLimitsTheirRate() {
    commitProposal(10);
    assertThat(sendFollowRequest(2, true)).singleElement().matches(NodeMessage::hasMetadataEntries);

    commitProposal(10);
    assertThat(sendFollowRequest(2, true).getLast().getMetadataSnapshot())
        .isEqualTo(expectedState.toSnapshot());
    assertThat(sendFollowRequest(2, true)).singleElement().matches(NodeMessage::hasMetadataEntries);
  }

  @Test
  void sendsASnapshotToAReplicaBelowTheTail() {
    for (int index = 0; index < 20; index++) {
      commitProposal(1 << 20);
    }
    sendFollowRequest(1, false);

    assertThat(sendFollowRequest(1, false).getLast().getMetadataSnapshot())
        .isEqualTo(expectedState.toSnapshot());
  }

  @Test
  void continuesTheHistoryOfARestoredSnapshot() {
    expectedState.applyProposal(createProposal(10));
    consensus.getStateMachine().restoreSnapshot(expectedState.toSnapshot().toByteString());
    long restoredHash = expectedState.getHistoryHash();
    commitProposal(20);

    MetadataEntries entries = sendFollowRequest(1, false).getFirst().getMetadataEntries();

    assertThat(entries.getHistoryHash()).isEqualTo(restoredHash);
    assertThat(entries.getProposalsCount()).isEqualTo(1);
    assertThat(consensus.getStateMachine().createSnapshot())
        .isEqualTo(expectedState.toSnapshot().toByteString());
  }

  @Test
  void isUnresponsiveOutsideAQuorumButRecordsWitnesses() {
    consensus.isInQuorum = false;
    announcedCount = 9;

    assertThat(sendFollowRequest(7, true)).isEmpty();
    assertThat(sendFollowRequest(9, false)).isEmpty();
    assertThat(consensus.witnessedCounts).containsExactly(Map.entry(SOURCE_ID, 9L));
    assertThat(role.isHealthy()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsItsQuorumInAPong(boolean isInQuorum) {
    consensus.isInQuorum = isInQuorum;

    role.handleMessage(SOURCE_ID, PeerMonitor.PING);

    assertThat(network.takeMessages(SOURCE_ID))
        .extracting(message -> message.getPong().getIsOutsideQuorum())
        .containsExactly(!isInQuorum);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsEntriesAndSnapshotsUntilTheirAnnouncementIsReported(boolean needsSnapshot) {
    Predicate<NodeMessage> hasContent =
        message ->
            message.hasMetadataSnapshot() || message.getMetadataEntries().getProposalsCount() > 0;
    announcedCount = 0;
    commitProposal(10);

    assertThat(sendFollowRequest(0, needsSnapshot))
        .noneMatch(hasContent)
        .anyMatch(
            message ->
                message.getCommitAnnouncement().getHistoryHash() == expectedState.getHistoryHash());
    announcedCount = 1;
    assertThat(sendFollowRequest(0, needsSnapshot)).anyMatch(hasContent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void announcesWithoutARequestOnlyAsTheLeader(boolean isLeader) {
    consensus.isLeader = isLeader;
    announcedCount = 0;
    sendFollowRequest(0, false);

    commitProposal(10);
    role.poll();

    assertThat(network.takeMessages(SOURCE_ID))
        .filteredOn(NodeMessage::hasCommitAnnouncement)
        .hasSize(isLeader ? 1 : 0);
  }

  @Test
  void namesAFailedWriteAsItsFailure() {
    assertThat(role.findFailure()).isEmpty();
    consensus.hasWriteFailed = true;
    assertThat(role.findFailure()).hasValue("its disk is full or failing");
  }

  @Test
  void isUnhealthyWithASlowDisk() {
    assertThat(role.isHealthy()).isTrue();
    consensus.isDiskSlow = true;
    assertThat(role.isHealthy()).isFalse();
  }

  @Test
  void submitsARepeatedProposalAgainOnlyAfterATimeout() {
    consensus.isLeader = true;
    for (int attempt = 0; attempt < 3; attempt++) {
      role.handleMessage(SOURCE_ID, createPropose());
      scheduler.runFor(Duration.ofMillis(50));
    }

    assertThat(consensus.submittedEntries).hasSize(2);
  }

  @Test
  void submitsAForwardedProposalOnceWhenItIsElected() {
    role.handleMessage(SOURCE_ID, createPropose());
    role.poll();
    assertThat(consensus.submittedEntries).isEmpty();

    consensus.isLeader = true;
    role.poll();
    assertThat(consensus.submittedEntries).hasSize(1);

    role.handleMessage(SOURCE_ID, createPropose());
    assertThat(consensus.submittedEntries).hasSize(1);
  }

  @Test
  void defersAProposalOnlyWhileOthersArrive() {
    consensus.isLeader = true;
    role.handleMessage(SOURCE_ID, createDeferrablePropose(1));
    assertThat(consensus.submittedEntries).as("on an idle leader").hasSize(1);

    role.handleMessage(SOURCE_ID, createPropose());
    role.handleMessage(SOURCE_ID, createDeferrablePropose(2));
    role.poll();
    assertThat(consensus.submittedEntries).as("on a busy leader").hasSize(2);
    role.handleMessage(SOURCE_ID, createPropose());
    assertThat(consensus.submittedEntries).as("after the next proposal").hasSize(3);

    role.handleMessage(SOURCE_ID, createDeferrablePropose(3));
    scheduler.runFor(Duration.ofNanos(Timeouts.MAX_PROPOSAL_DEFERRAL_NANOS));
    role.poll();
    assertThat(consensus.submittedEntries).as("after the longest deferral").hasSize(4);
  }

  @Test
  void forwardsAProposalOnlyOnce() {
    role.handleMessage(SOURCE_ID, createPropose());
    role.handleMessage("controller-1", createPropose());

    assertThat(network.takeMessages("controller-0")).isEmpty();
    assertThat(network.takeMessages("controller-1")).containsExactly(createPropose());
    assertThat(network.takeMessages("controller-2")).containsExactly(createPropose());
    assertThat(consensus.submittedEntries).isEmpty();
  }

  @Test
  void forwardsAProposalOnlyToAKnownLeader() {
    consensus.leaderId = "controller-2";

    role.handleMessage(SOURCE_ID, createPropose());

    assertThat(network.takeMessages("controller-1")).isEmpty();
    assertThat(network.takeMessages("controller-2")).containsExactly(createPropose());
  }

  @Test
  void submitsNoRepeatOfAnUncommittedProposal() {
    consensus.isLeader = true;
    consensus.isCommitStalled = true;
    for (int attempt = 0; attempt < 10; attempt++) {
      role.handleMessage(SOURCE_ID, createPropose());
      scheduler.runFor(Duration.ofMillis(50));
    }

    assertThat(consensus.submittedEntries).hasSize(1);
  }

  @Test
  void ignoresAProcessor() {
    consensus.isLeader = true;
    role.handleMessage("processor-0", createPropose());

    assertThat(consensus.submittedEntries).isEmpty();
  }

  @Test
  void stopsIfTheClusterRecordedAnotherJob() {
    ClusterDefinition.Builder definition =
        ClusterDefinition.newBuilder().setFormatVersion(1).setJobFingerprint("another");
    Proposal proposal =
        Proposal.newBuilder()
            .setOpenSession(OpenSession.newBuilder().setDefinition(definition))
            .build();

    assertThatThrownBy(() -> consensus.getStateMachine().applyEntry(proposal.toByteString()))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("job");
  }

  private ControllerRole createRole() {
    SplittableRandom random = new SplittableRandom(1);
    return new ControllerRole(
        new SimulatedProcess(
            "controller-0", scheduler, random, network, new SimulatedDisk(random, 0)),
        SocketFixtures.createConfig(
            null,
            Stream.of("controller-0", "controller-1", "controller-2", SOURCE_ID, "processor-0")
                .map(nodeId -> SocketFixtures.createNode(nodeId, "127.0.0.1:1"))
                .toArray(NodeConfig[]::new)),
        consensus);
  }

  /** Sends the source's next FollowMetadata, and returns the answer. */
  private List<NodeMessage> sendFollowRequest(long appliedCount, boolean needsSnapshot) {
    scheduler.runFor(Duration.ofMillis(20));
    FollowMetadata.Builder request =
        FollowMetadata.newBuilder()
            .setAppliedCount(appliedCount)
            .setNeedsSnapshot(needsSnapshot)
            .setSendNanos(FOLLOW_SEND_NANOS)
            .setWitnessReport(
                WitnessReport.newBuilder()
                    .setPosition(HistoryPosition.newBuilder().setEntryCount(announcedCount))
                    .setUnanimousCount(announcedCount));
    role.handleMessage(SOURCE_ID, NodeMessage.newBuilder().setFollowMetadata(request).build());
    return network.takeMessages(SOURCE_ID);
  }

  private ByteString commitProposal(int paddingBytes) {
    ByteString proposal = createProposal(paddingBytes);
    expectedState.applyProposal(proposal);
    consensus.getStateMachine().applyEntry(proposal);
    return proposal;
  }

  private static ByteString createProposal(int paddingBytes) {
    return Proposal.newBuilder().setNodeId("x".repeat(paddingBytes)).build().toByteString();
  }

  private static NodeMessage createDeferrablePropose(int paddingBytes) {
    return NodeMessage.newBuilder()
        .setPropose(
            Propose.newBuilder().setProposal(createProposal(paddingBytes)).setIsDeferrable(true))
        .build();
  }

  private static NodeMessage createPropose() {
    return NodeMessage.newBuilder()
        .setPropose(Propose.newBuilder().setProposal(createProposal(10)))
        .build();
  }
}
