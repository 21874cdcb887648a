package io.ecstream.server.metadata.subscriptions;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SkipResults;
import io.grpc.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SubscriptionTableTest {
  private static final MetadataLimits LIMITS = LimitSets.createCurrent(1 << 30);
  private static final StreamFilter FILTER =
      StreamFilter.newBuilder().addNames("a").addNames("b").build();
  private static final long FILTER_HASH = new SubscriptionFilter(FILTER).getHash();

  private SubscriptionTable table = new SubscriptionTable(MetadataSnapshot.getDefaultInstance());

  @Test
  void skipsOnlyFromThePositionAndUnderTheSameFilter() {
    createSubscription("depot", FILTER, 0);
    table.addResults(100, 1000, 1);
    skipResults(FILTER_HASH, 1, 50);
    skipResults(FILTER_HASH + 2, 0, 50);
    assertThat(table.getRetainedOffset()).isZero();

    commitPosition(10);
    skipResults(FILTER_HASH, 5, 100);
    restoreSnapshot();
    assertThat(table.getChargedBytes()).isZero();
    SubscriptionReader reader =
        table.createReader(SubscribeRequest.newBuilder().setSubscription("depot").build());
    assertThat(table.checkReadable(reader, 10).isOk()).isTrue();
    assertThat(table.checkReadable(reader, 9).getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
  }

  @Test
  void expiresOnlyWhenTheCheckpointIsPastMaxLag() {
    createSubscription("depot", FILTER, 10);
    table.addResults(100, 1000, 1);
    table.expireLaggingSubscriptions(10, /* restoredOffset= */ 0);
    assertThat(table.checkActive("depot").isOk()).isTrue();

    table.expireLaggingSubscriptions(11, /* restoredOffset= */ 0);
    assertThat(table.getChargedBytes()).isZero();
    restoreSnapshot();
    table.addResults(100, 1000, 1);
    assertThat(table.getChargedBytes()).isZero();
    assertThat(commitPosition(200).toString()).contains("expired at offset 0");
  }

  @Test
  void returnsAnExistingSubscriptionOnlyForTheSameOptions() {
    Outcome created = createSubscription("depot", FILTER, 5);
    assertThat(
            createSubscription(
                "depot",
                StreamFilter.newBuilder().addNames("b").addNames("a").addNames("b").build(),
                5))
        .isEqualTo(created);
    assertThat(createSubscription("depot", FILTER, 6).toString()).contains("ALREADY_EXISTS");
    assertThat(
            createSubscription("depot", FILTER.toBuilder().addPrefixes("c").build(), 5).toString())
        .contains("ALREADY_EXISTS");
  }

  @Test
  void boundsTheBytesOfAllFilters() {
    StreamFilter large =
        StreamFilter.newBuilder()
            .addAllNames(
                IntStream.range(0, 1000).mapToObj(index -> "x".repeat(900) + index).toList())
            .build();
    createSubscription("first", large, 0);
    createSubscription("second", large, 0);
    assertThat(createSubscription("third", large, 0).toString()).contains("would exceed");
    table.deleteSubscription(DeleteSubscriptionRequest.newBuilder().setName("first").build());
    assertThat(createSubscription("third", large, 0)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void delayedDeletionKeepsASubscriptionThatWasCreatedAgain() {
    var creation = CreateSubscriptionRequest.newBuilder().setName("depot");
    var deletion =
        DeleteSubscriptionRequest.newBuilder().setName("depot").setExpectedCreationToken(1).build();
    table.createSubscription(creation.setCreationToken(1).build(), false, LIMITS, 0);
    restoreSnapshot();
    assertThat(table.deleteSubscription(deletion)).isInstanceOf(Outcome.Answered.class);
    table.createSubscription(creation.setCreationToken(2).build(), false, LIMITS, 0);
    table.addResults(100, 1000, 1);

    assertThat(table.deleteSubscription(deletion).toString()).contains("NOT_FOUND");
    assertThat(table.getRetainedOffset()).isZero();
  }

  @Test
  void ignoresTheOptionsInAProposalOfFormatVersion1() {
    table.createSubscription(
        CreateSubscriptionRequest.newBuilder()
            .setName("depot")
            .setFilter(FILTER)
            .setMaxLag(1)
            .setCreationToken(1)
            .build(),
        false,
        LimitSets.FORMAT_1,
        0);
    assertThat(table.listSubscriptions())
        .containsExactly(Subscription.newBuilder().setName("depot").build());
  }

  private Outcome createSubscription(String name, StreamFilter filter, long maxLag) {
    return table.createSubscription(
        CreateSubscriptionRequest.newBuilder()
            .setName(name)
            .setFilter(filter)
            .setMaxLag(maxLag)
            .build(),
        false,
        LIMITS,
        0);
  }

  private Outcome commitPosition(long nextOffset) {
    return table.commitPosition(
        CommitPositionRequest.newBuilder()
            .setSubscription("depot")
            .setNextOffset(nextOffset)
            .build(),
        LIMITS);
  }

  private void skipResults(long filterHash, long startOffset, long endOffset) {
    table.skipResults(
        SkipResults.newBuilder()
            .setSubscription("depot")
            .setFilterHash(filterHash)
            .setStartOffset(startOffset)
            .setEndOffset(endOffset)
            .build(),
        new SinkPairTable(MetadataSnapshot.getDefaultInstance()));
  }

  private void restoreSnapshot() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    table.writeSnapshot(snapshot);
    table = new SubscriptionTable(snapshot.build());
  }
}
