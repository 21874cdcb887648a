package io.ecstream.server.controller;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.WitnessReport;
import org.junit.jupiter.api.Test;

class ReplicaFeedSetTest {
  private static final HistoryPosition APPLIED =
      HistoryPosition.newBuilder().setTerm(3).setEntryCount(10).build();

  @Test
  void deliversNoEntryThatOnlyTheLatestWitnessListHasReported() {
    ClusterConfig earlier =
        createConfig(null, createNode("source-0", "a:1"), createNode("sink-0", "b:1"));
    ClusterConfig later =
        createConfig(null, createNode("source-1", "c:1"), createNode("sink-1", "d:1"));
    RecordingNetwork network = new RecordingNetwork();
    DeliveryRule rule = new DeliveryRule();
    ProposalTail tail = new ProposalTail(1 << 20);
    ReplicaFeedSet feeds =
        new ReplicaFeedSet(
            earlier,
            network,
            rule,
            id ->
                new ReplicaFeed(
                    id, network, tail, rule, MetadataSnapshot::getDefaultInstance, () -> 0));
    Membership membership =
        Membership.newBuilder()
            .setEpoch(2)
            .addAllMembers(Members.listMembers(later))
            .addWitnessLists(Witnesses.createList(1, Members.listMembers(earlier)))
            .addWitnessLists(Witnesses.createList(2, Members.listMembers(later)))
            .build();
    WitnessReport report = WitnessReport.newBuilder().setPosition(APPLIED).build();

    feeds.followMembership(membership, 5);
    rule.recordReport("source-1", report);
    rule.recordReport("sink-1", report);
    assertThat(rule.getDeliverableCount(APPLIED)).isZero();

    feeds.followMembership(membership.toBuilder().removeWitnessLists(0).build(), 10);
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(10);
  }
}
