package io.ecstream.server.metadata.subscriptions;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.getResponse;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.FencedReader;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenShards;
import io.ecstream.server.wire.SkipResults;
import io.grpc.Status.Code;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SubscriptionShardsTest {
  private static final String NAME = "orders";

  private MetadataLimits limits = LimitSets.createCurrent(1 << 30);
  private int clusterVersion = ClusterVersion.V7;
  private SubscriptionTable table = new SubscriptionTable(MetadataSnapshot.getDefaultInstance());

  @Test
  void retainsResultsUntilEveryShardHasPassedThem() {
    createWithResults(createRequest(3));
    openShards(7, 0, 1);
    Subscription committed = getResponse(commitPosition(60, 7, 0, 1), Subscription.class);
    assertThat(committed.getPosition()).isEqualTo(60);
    assertThat(table.getRetainedOffset()).isZero();

    skipResults(2, 40);
    restoreSnapshot();

    assertThat(table.getRetainedOffset()).isEqualTo(40);
    assertThat(describeSubscription().getLag()).isEqualTo(60);
    assertThat(describeSubscription().getShardsList())
        .containsExactly(
            Shard.newBuilder().setPosition(60).setLag(40).setReaderToken(7).build(),
            Shard.newBuilder().setPosition(60).setLag(40).setReaderToken(7).build(),
            Shard.newBuilder().setPosition(40).setLag(60).setSkippedCount(40).build());
    assertThat(table.resolveOffset(createReader(0, 2), 0)).isEqualTo(40);
    assertThat(checkReadable(createReader(7, 0), 0)).isEqualTo(Code.OUT_OF_RANGE);
    assertThat(checkReadable(createReader(0, 0, 2), 0)).isEqualTo(Code.OUT_OF_RANGE);
  }

  @Test
  void recordsTheLastCommitsOfTheLast8FencedReaders() {
    createWithResults(createRequest(2));
    for (long token = 1; token <= 10; token++) {
      openShards(token, 0);
      commitPosition(5 * token, token, 0);
    }
    restoreSnapshot();

    assertThat(describeSubscription().getShards(0).getFencedReadersList())
        .allMatch(reader -> reader.getCommittedOffset() == 5 * reader.getReaderToken())
        .map(FencedReader::getReaderToken)
        .containsExactly(2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(describeSubscription().hasDivisionOffset()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.V6, ClusterVersion.V7})
  void recordsDivisionsAndFencesOnlyFromVersion7(int version) {
    clusterVersion = version;
    createWithResults(createRequest(0));
    commitPosition(10, 0);
    divideSubscription(1, describeSubscription().getCreationToken());
    openShards(7, 0);
    commitPosition(20, 7, 0);
    openShards(8, 0);
    restoreSnapshot();

    Subscription divided = describeSubscription();
    assertThat(divided.getDivisionOffset()).isEqualTo(version == ClusterVersion.V7 ? 10 : 0);
    assertThat(divided.getShards(0).getFencedReadersCount())
        .isEqualTo(version == ClusterVersion.V7 ? 1 : 0);
  }

  @Test
  void aCommittedSkipKeepsTheLastCommit() {
    createWithResults(createRequest(2));
    openShards(7, 1);
    commitPosition(10, 7, 1);

    table.commitPosition(
        CommitPositionRequest.newBuilder()
            .setSubscription(NAME)
            .addShardIndexes(1)
            .setReaderToken(7)
            .setNextOffset(30)
            .setIsSkip(true)
            .build(),
        limits);

    assertThat(describeSubscription().getShards(1).getSkippedCount()).isEqualTo(20);
    assertThat(table.resolveOffset(createReader(7, 1), 10)).isEqualTo(30);
  }

  @Test
  void refusesACommitWithoutValidShardsAndToken() {
    createWithResults(createRequest(3));
    openShards(7, 0, 1, 2);

    assertFailure(commitPosition(9, 7), Code.INVALID_ARGUMENT, "has 3 shards");
    assertFailure(commitPosition(9, 7, 3), Code.INVALID_ARGUMENT, "from 0 to 2, found [3]");
    assertFailure(commitPosition(9, 7, -1), Code.INVALID_ARGUMENT, "from 0 to 2");
    assertFailure(commitPosition(9, 7, 1, 1), Code.INVALID_ARGUMENT, "ascending");
    assertFailure(commitPosition(9, 0, 1), Code.INVALID_ARGUMENT, "reader_token");
    assertThat(describeSubscription().getShardsList()).allMatch(shard -> shard.getPosition() == 0);
  }

  @Test
  void aNewReaderFencesEveryShardOfThePreviousOne() {
    createWithResults(createRequest(3));
    openShards(7, 0, 1);
    SubscriptionReader previous = createReader(7, 0, 1);
    openShards(8, 1);
    restoreSnapshot();

    assertThat(checkReadable(previous, 0)).isEqualTo(Code.ALREADY_EXISTS);
    assertFailure(commitPosition(9, 7, 0, 1), Code.ALREADY_EXISTS, "shard 1");
    assertThat(describeSubscription().getShards(0).getPosition()).isZero();
    assertThat(checkReadable(createReader(8, 1), 0)).isEqualTo(Code.OK);
    assertThat(checkReadable(createReader(0, 1), 0)).isEqualTo(Code.OK);
  }

  @Test
  void aDelayedOpeningFencesNoLaterReader() {
    createWithResults(createRequest(2));
    OpenShards delayed = createOpening(7, 1);
    getResponse(table.openShards(delayed, limits, clusterVersion), Subscription.class);
    getResponse(table.openShards(delayed, limits, clusterVersion), Subscription.class);
    openShards(8, 1);
    restoreSnapshot();

    assertFailure(
        table.openShards(delayed, limits, clusterVersion), Code.ABORTED, "another reader");
    assertFailure(
        table.openShards(createOpening(7, 1), limits, clusterVersion),
        Code.ALREADY_EXISTS,
        "shard 1");
    getResponse(commitPosition(9, 8, 1), Subscription.class);
  }

  @Test
  void aDivisionStartsEachShardAtThePositionAndEndsTheWholeReader() {
    createWithResults(createRequest(0));
    SubscriptionReader whole = createReader(0);
    commitPosition(30, 0);
    assertFailure(commitPosition(40, 7, 0), Code.INVALID_ARGUMENT, "has no shards");
    assertFailure(createSubscription(createRequest(2)), Code.ALREADY_EXISTS, "divide");
    assertFailure(divideSubscription(2, 5), Code.NOT_FOUND, "created again");

    Outcome divided = divideSubscription(2, 0);

    assertThat(getResponse(divided, Subscription.class).getShardsList())
        .containsExactly(
            Shard.newBuilder().setPosition(30).setLag(70).build(),
            Shard.newBuilder().setPosition(30).setLag(70).build());
    assertThat(checkReadable(whole, 30)).isEqualTo(Code.INVALID_ARGUMENT);
    assertThat(divideSubscription(2, 0)).isEqualTo(divided);
    assertThat(createSubscription(createRequest(0))).isEqualTo(divided);
    assertFailure(divideSubscription(3, 0), Code.ALREADY_EXISTS, "with 2 shards, not 3");
  }

  @Test
  void onlyAReaderOfSomeShardsHasAFilter() {
    createWithResults(createRequest(2));

    assertThat(createReader(0, 0, 1).filter()).isNull();
    assertThat(table.streamActivePositions().map(SubscriptionPosition::getFilterHash))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .doesNotContain(0L);
  }

  @Test
  void aLargeShareHasASixteenthOfTheShardsAndEveryStream() {
    SubscriptionFilter all = new SubscriptionFilter(StreamFilter.getDefaultInstance());
    SubscriptionFilter named =
        new SubscriptionFilter(StreamFilter.newBuilder().addNames("a").build());

    assertThat(all.selectShards(32, List.of(0, 1)).hasLargeShare()).isTrue();
    assertThat(all.selectShards(17, List.of(0)).hasLargeShare()).isFalse();
    assertThat(named.selectShards(2, List.of(0)).hasLargeShare()).isFalse();
  }

  @Test
  void expiresWithItsSlowestShard() {
    createWithResults(createRequest(2).setMaxLag(10));
    openShards(7, 0);
    commitPosition(100, 7, 0);
    table.expireLaggingSubscriptions(11, /* restoredOffset= */ 0);

    assertThat(table.getChargedBytes()).isZero();
    assertFailure(commitPosition(100, 7, 0), Code.OUT_OF_RANGE, "the lag of shard 1");
  }

  @Test
  void eachShardCountsTowardTheLimits() {
    limits = limits.toBuilder().setMaxSubscriptions(4).setMaxFilterBytes(100).build();
    StreamFilter filter = StreamFilter.newBuilder().addNames("a").build();

    assertFailure(createSubscription(createRequest(5)), Code.OUT_OF_RANGE, "limit of 4");
    assertFailure(
        createSubscription(createRequest(3).setFilter(filter)), Code.OUT_OF_RANGE, "100 bytes");
    createWithResults(createRequest(0));
    assertFailure(divideSubscription(5, 0), Code.OUT_OF_RANGE, "limit of 4");
    getResponse(divideSubscription(4, 0), Subscription.class);
    assertFailure(createSubscription(createRequest(0).setName("b")), Code.OUT_OF_RANGE, "of 4");
  }

  @Test
  void anEntryOfAnEarlierClusterVersionCreatesNoShards() {
    MetadataDriver driver = new MetadataDriver();

    Outcome outcome =
        driver.applyCommand(Command.newBuilder().setCreateSubscription(createRequest(2)));

    assertThat(getResponse(outcome, Subscription.class).getShardsList()).isEmpty();
  }

  private static CreateSubscriptionRequest.Builder createRequest(int shardCount) {
    return CreateSubscriptionRequest.newBuilder().setName(NAME).setShardCount(shardCount);
  }

  private Outcome createSubscription(CreateSubscriptionRequest.Builder request) {
    return table.createSubscription(request.build(), false, limits, 0);
  }

  private void createWithResults(CreateSubscriptionRequest.Builder request) {
    getResponse(createSubscription(request), Subscription.class);
    table.addResults(100, 1000, 1);
  }

  private Outcome divideSubscription(int shardCount, long creationToken) {
    return table.divideSubscription(
        DivideSubscriptionRequest.newBuilder()
            .setSubscription(NAME)
            .setShardCount(shardCount)
            .setExpectedCreationToken(creationToken)
            .build(),
        limits,
        clusterVersion);
  }

  private OpenShards createOpening(long readerToken, Integer... shardIndexes) {
    return OpenShards.newBuilder()
        .setRequest(
            OpenShardsRequest.newBuilder()
                .setSubscription(NAME)
                .addAllShardIndexes(List.of(shardIndexes))
                .setReaderToken(readerToken))
        .addAllReplacedReaderTokens(
            table.findSubscription(NAME).orElseThrow().listReaderTokens(List.of(shardIndexes)))
        .build();
  }

  private void openShards(long readerToken, Integer... shardIndexes) {
    getResponse(
        table.openShards(createOpening(readerToken, shardIndexes), limits, clusterVersion),
        Subscription.class);
  }

  private SubscriptionReader createReader(long readerToken, Integer... shardIndexes) {
    return table.createReader(
        SubscribeRequest.newBuilder()
            .setSubscription(NAME)
            .addAllShardIndexes(List.of(shardIndexes))
            .setReaderToken(readerToken)
            .build());
  }

  private Code checkReadable(SubscriptionReader reader, long offset) {
    return table.checkReadable(reader, offset).getCode();
  }

  private Outcome commitPosition(long nextOffset, long readerToken, Integer... shardIndexes) {
    return table.commitPosition(
        CommitPositionRequest.newBuilder()
            .setSubscription(NAME)
            .setNextOffset(nextOffset)
            .addAllShardIndexes(List.of(shardIndexes))
            .setReaderToken(readerToken)
            .build(),
        limits);
  }

  private void skipResults(int shardIndex, long endOffset) {
    table.skipResults(
        SkipResults.newBuilder()
            .setSubscription(NAME)
            .setFilterHash(Objects.requireNonNull(createReader(0, shardIndex).filter()).getHash())
            .setEndOffset(endOffset)
            .build(),
        new SinkPairTable(MetadataSnapshot.getDefaultInstance()));
  }

  private Subscription describeSubscription() {
    return table.listSubscriptions().getFirst();
  }

  private void restoreSnapshot() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    table.writeSnapshot(snapshot);
    table = new SubscriptionTable(snapshot.build());
  }
}
