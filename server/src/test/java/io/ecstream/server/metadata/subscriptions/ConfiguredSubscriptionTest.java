package io.ecstream.server.metadata.subscriptions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Proposal;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfiguredSubscriptionTest {
  @Test
  void theDefinitionCreatesSubscriptionsWithOptionsThatSurviveASnapshot() {
    StreamFilter filter = StreamFilter.newBuilder().setUnlabelledOnly(true).build();
    Proposal.Builder proposal = Proposal.newBuilder().setNodeId("sink-0");
    proposal
        .getOpenSessionBuilder()
        .setDefinition(
            ClusterDefinition.newBuilder()
                .setFormatVersion(MetadataState.FORMAT_VERSION)
                .addAllSubscriptions(List.of("all", "dispatch"))
                .putSubscriptionOptions(
                    "dispatch",
                    CreateSubscriptionRequest.newBuilder()
                        .setName("dispatch")
                        .setFilter(filter)
                        .setMaxLag(9)
                        .setShardCount(2)
                        .build()));
    MetadataState state = new MetadataState();
    state.applyProposal(proposal.build().toByteString());

    assertThat(
            MetadataState.fromSnapshot(state.toSnapshot()).getSubscriptions().listSubscriptions())
        .extracting(
            Subscription::getName,
            Subscription::getFilter,
            Subscription::getMaxLag,
            Subscription::getShardsCount)
        .containsExactly(
            tuple("all", StreamFilter.getDefaultInstance(), 0L, 0),
            tuple("dispatch", filter, 9L, 2));
  }
}
