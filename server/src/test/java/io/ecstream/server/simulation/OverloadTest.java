package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.LoadedCluster.Figures;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts must not feed an overload. The load is about 14,000 events/s. */
final class OverloadTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void recoversWhenTheLoadFallsAfterPausesAndRestartsOnABusyHost(long seed) {
    LoadedCluster run = new LoadedCluster(seed);
    // The full load needs all of this capacity.
    var _ = run.faults.limitLink((_, _) -> true, 8_000_000);
    List<SimulatedNode> nodes =
        run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK, NodeRole.PROCESSOR);
    List<Fault> faults = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      faults.add(
          node.config.role() == NodeRole.PROCESSOR && faults.size() % 3 == 0
              ? new NodeFaults(run.cluster).killNode(node)
              : run.faults.pauseInDutyCycle(node, Duration.ofMillis(120), Duration.ofMillis(300)));
    }
    Figures overload = run.measureInterval(FAULT_DURATION);

    faults.forEach(fault -> fault.repair().run());
    run.halveLoad();

    assertThat(run.measureInterval(Duration.ofSeconds(8)).finalLagMillis()).isLessThan(200);
    assertThat(overload.dispatchesPerBatch()).isLessThan(1.5);
  }

  @ParameterizedTest
  @CsvSource({"1, 1200000", "2, 1200000", "1, 1000000", "2, 1000000"})
  void workDoesNotMultiplyWhileTheInputOfBothSinksIsSaturated(long seed, long bytesPerSecond) {
    LoadedCluster run = new LoadedCluster(seed);
    List<Bottleneck> links =
        run.cluster.config.getNodeIds(NodeRole.SINK).stream()
            .map(id -> addLink(run, (_, receiverId) -> receiverId.equals(id), bytesPerSecond))
            .toList();

    Figures figures = run.measureInterval(FAULT_DURATION);

    assertThat(links)
        .as("the utilization, which shows the saturation")
        .allSatisfy(
            link -> assertThat(link.computeUtilization(FAULT_DURATION)).isGreaterThan(0.95));
    assertThat(figures.resultCount())
        .as("the results, which show the saturation")
        .isLessThan(new LoadedCluster(seed).measureInterval(FAULT_DURATION).resultCount() * 7 / 8);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.2);
  }

  @Test
  @ExpectedFailure("each reply goes to both sinks, so it passes a shared link twice")
  void aSharedLinkOfTheProcessorsCarriesTheRepliesForAThirdOfTheLoad() {
    LoadedCluster run = new LoadedCluster(1);
    var _ = run.faults.limitLink((senderId, _) -> senderId.startsWith("processor"), 500_000);

    assertThat(run.measureInterval(Duration.ofSeconds(10)).resultCount()).isGreaterThan(50_000);
  }

  /** The excess waits before its commit, where {@link Figures#finalLagMillis} does not count it. */
  @Test
  void aSaturatedSharedLinkIsFullyUsedAndTheTimeFromRequestToResultStaysBounded() {
    Duration duration = Duration.ofSeconds(10);
    LoadedCluster run = new LoadedCluster(1);
    Bottleneck link = addLink(run, (senderId, _) -> senderId.startsWith("processor"), 500_000);
    LongSummaryStatistics answerNanos = new LongSummaryStatistics();
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(1), run.cluster.config.job());
    var _ = new ModelProducer(run.cluster, "measured", generator, answerNanos::accept, 12_000_000);

    Figures figures = run.measureInterval(duration);

    assertThat(link.computeUtilization(duration)).isGreaterThan(0.95);
    assertThat(answerNanos.getMax() / 1_000_000 + figures.finalLagMillis()).isBetween(500L, 2500L);
  }

  /** Each link carries one copy of the replies, for about half of the load. */
  @Test
  void outputUsesTheCapacityOfEachSinksLinkUnderALastingOverload() {
    LoadedCluster run = new LoadedCluster(1);
    for (String sinkId : run.cluster.config.getNodeIds(NodeRole.SINK)) {
      var _ =
          run.faults.limitLink(
              (senderId, receiverId) ->
                  senderId.startsWith("processor") && receiverId.equals(sinkId),
              500_000);
    }

    Figures figures = run.measureInterval(Duration.ofSeconds(10));

    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.resultCount()).as("%s", figures).isBetween(50_001L, 100_000L);
  }

  /** Each reply goes to both sinks, so these links carry about a half and a quarter of the load. */
  @ParameterizedTest
  @CsvSource({"1000000, 60000, 100000", "500000, 30000, 50000"})
  void lagStaysBoundedUnderALastingOverload(
      long bytesPerSecond, long minResultCount, long maxResultCount) {
    LoadedCluster run = new LoadedCluster(1);
    var _ = run.faults.limitLink((senderId, _) -> senderId.startsWith("processor"), bytesPerSecond);

    Figures figures = run.measureInterval(Duration.ofSeconds(10));

    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.resultCount()).as("%s", figures).isBetween(minResultCount, maxResultCount);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.2);
  }

  @ParameterizedTest
  @CsvSource({"%s, sink.*, 50000", "%s, .*, 800000", ".*, %s, 1200000"})
  void workDoesNotMultiplyWhileProgressReportsQueueBehindOtherTraffic(
      String senderPattern, String receiverPattern, long bytesPerSecond) {
    LoadedCluster run = new LoadedCluster(1);
    for (String sinkId : run.cluster.config.getNodeIds(NodeRole.SINK)) {
      var _ =
          run.faults.limitLinkWithSharedQueue(
              (senderId, receiverId) ->
                  senderId.matches(senderPattern.replace("%s", sinkId))
                      && receiverId.matches(receiverPattern.replace("%s", sinkId)),
              bytesPerSecond);
    }

    Figures figures = run.measureInterval(FAULT_DURATION);

    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.5);
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 200_000, 300_000})
  void copiesDoNotMultiplyOnSaturatedLinks(long bytesPerSecond) {
    LoadedCluster run = new LoadedCluster(1);
    var _ =
        run.faults.limitLink(
            (senderId, receiverId) ->
                senderId.startsWith("source") && receiverId.matches("(source|sink).*"),
            bytesPerSecond);

    run.cluster.scheduler.runFor(FAULT_DURATION);

    assertThat(run.computeCopyHedgeRatio()).isLessThan(1);
  }

  private static Bottleneck addLink(
      LoadedCluster run, BiPredicate<String, String> route, long bytesPerSecond) {
    Bottleneck link =
        new Bottleneck(
            run.cluster.scheduler,
            route,
            bytesPerSecond,
            GrayFaults.MAX_QUEUED_BYTES,
            /* hasSharedQueue= */ false);
    var _ = run.cluster.network.addBottleneck(link);
    return link;
  }
}
