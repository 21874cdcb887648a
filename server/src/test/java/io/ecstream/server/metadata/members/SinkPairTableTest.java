package io.ecstream.server.metadata.members;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.subscriptions.SubscriptionState;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SkipResults;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SinkPairTableTest {
  private static final String SUBSCRIPTION = "depot";

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void createCluster() {
    getPairs().initializePairs(List.of("a0", "a1", "b0", "b1"), 0);
    driver.openProducer("producer", 0);
    driver.applyCommand(
        Command.newBuilder()
            .setCreateSubscription(
                CreateSubscriptionRequest.newBuilder()
                    .setName(SUBSCRIPTION)
                    .setFilter(StreamFilter.newBuilder().addNames("s"))));
  }

  @Test
  void assignsEachRunToThePairWithTheFewestEvents() {
    commitRuns(30, 10);
    driver.restoreFromSnapshot();
    commitRuns(10, 10, 10, 10);

    assertThat(listAssignedPairs()).containsExactly(0, 1, 1, 1, 0, 1);
  }

  @Test
  void assignsRunsOnlyBetweenActivationAndRetirement() {
    int number = getPairs().addPair(List.of("c0", "c1"));
    commitRuns(10, 10, 10, 10);
    getPairs().activatePair(number, 40);
    commitRuns(10, 10, 10);
    getPairs().retirePair(0, 70);
    commitRuns(10, 10, 10);

    assertThat(listAssignedPairs()).containsExactly(0, 1, 0, 1, 0, 1, 2, 1, 2, 1);
  }

  @Test
  void resultsAreSafeOnlyWithTwoCopiesOfEveryPair() {
    commitRuns(10, 10);
    reportSyncedOffset("a0", 0, 20);
    reportSyncedOffset("a1", 0, 20);
    reportSyncedOffset("b0", 1, 20);
    assertThat(driver.state.areResultsSafe(20)).isFalse();

    reportSyncedOffset("source", 0, 20);
    assertThat(driver.state.areResultsSafe(20)).isFalse();

    reportSyncedOffset("source", 1, 20);
    driver.restoreFromSnapshot();
    assertThat(driver.state.areResultsSafe(20)).isTrue();
  }

  @Test
  void safetyIgnoresAPairOutsideItsOffsets() {
    commitRuns(10, 10);
    getPairs().retirePair(1, 20);
    int number = getPairs().addPair(List.of("c0", "c1"));
    commitRuns(10);
    List.of("a0", "a1").forEach(id -> reportSyncedOffset(id, 0, 30));
    assertThat(driver.state.areResultsSafe(30)).isFalse();

    List.of("b0", "b1").forEach(id -> reportSyncedOffset(id, 1, 20));
    assertThat(driver.state.areResultsSafe(30)).isTrue();

    getPairs().activatePair(number, 30);
    commitRuns(10);
    List.of("a0", "a1").forEach(id -> reportSyncedOffset(id, 0, 40));
    assertThat(driver.state.areResultsSafe(30)).isTrue();
    assertThat(driver.state.areResultsSafe(40)).isFalse();
  }

  @Test
  void aFilteredPositionAdvancesToTheLowestMarkOfAllPairs() {
    commitRuns(10, 10, 10, 10);
    skipResults(0, 40);
    assertThat(getSubscription().getPosition()).isZero();

    driver.restoreFromSnapshot();
    skipResults(1, 15);
    assertThat(getSubscription().getPosition()).isEqualTo(15);

    driver.applyCommand(
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder()
                    .setSubscription(SUBSCRIPTION)
                    .setNextOffset(16)));
    skipResults(1, 40);
    assertThat(getSubscription().getPosition()).isEqualTo(40);
  }

  @Test
  void removesAPairOnlyOnceItsResultsAreConsumed() {
    commitRuns(10, 10);
    assertThat(getPairs().tryRemovePair(1, 20)).isFalse();
    getPairs().retirePair(1, 20);
    getPairs().retirePair(0, 20);

    assertThat(getPairs().tryRemovePair(0, 20)).as("the last active pair").isFalse();
    assertThat(getPairs().tryRemovePair(1, 19)).isFalse();
    assertThat(getPairs().tryRemovePair(1, 20)).isTrue();
    assertThat(getPairs().addPair(List.of("b0", "b1"))).as("an unused number").isEqualTo(2);
  }

  private SinkPairTable getPairs() {
    return driver.state.getSinkPairs();
  }

  private SubscriptionState getSubscription() {
    return driver.state.getSubscriptions().findSubscription(SUBSCRIPTION).orElseThrow();
  }

  private void commitRuns(int... eventCounts) {
    for (int eventCount : eventCounts) {
      long sequence = driver.state.getOrder().getNextOffset();
      driver.commitRanges(
          MetadataDriver.createRange("producer", 1, sequence, 0).toBuilder()
              .setEventCount(eventCount)
              .build());
    }
  }

  private List<Integer> listAssignedPairs() {
    BatchOrder order = driver.state.getOrder();
    return LongStream.range(0, order.getNextBatch())
        .mapToObj(order::getBatch)
        .map(OrderedBatch::getSinkPair)
        .toList();
  }

  private void skipResults(int sinkPair, long endOffset) {
    driver.applyCommand(
        Command.newBuilder()
            .setSkipResults(
                SkipResults.newBuilder()
                    .setSubscription(SUBSCRIPTION)
                    .setFilterHash(getSubscription().getFilterHash())
                    .setStartOffset(getSubscription().getPosition())
                    .setEndOffset(endOffset)
                    .setSinkPair(sinkPair)));
  }

  private void reportSyncedOffset(String nodeId, int sinkPair, long offset) {
    CommandList.Builder list =
        CommandList.newBuilder()
            .setSequence(driver.state.getSession(nodeId).getNextSequence())
            .addCommands(
                Command.newBuilder()
                    .setReportSinkProgress(
                        ReportSinkProgress.newBuilder()
                            .setSinkPair(sinkPair)
                            .setSyncedOffset(offset)));
    driver.state.applyProposal(
        Proposal.newBuilder().setNodeId(nodeId).setCommandList(list).build().toByteString());
  }
}
