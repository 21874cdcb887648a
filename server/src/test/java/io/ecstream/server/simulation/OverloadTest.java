package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.LoadedCluster.Figures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  @ValueSource(longs = {1, 2})
  void workDoesNotMultiplyWhileTheInputOfBothSinksIsSaturated(long seed) {
    LoadedCluster run = new LoadedCluster(seed);
    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      var _ =
          run.faults.limitLink((_, receiverId) -> receiverId.equals(sink.config.id()), 1_000_000);
    }

    Figures figures = run.measureInterval(FAULT_DURATION);

    assertThat(figures.resultCount())
        .as("the results, which show the saturation")
        .isLessThan(new LoadedCluster(seed).measureInterval(FAULT_DURATION).resultCount() * 7 / 8);
    assertThat(figures.dispatchesPerBatch()).isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void workDoesNotMultiplyWhileTheInputOfBothSinksIsNearSaturation(long seed) {
    LoadedCluster run = new LoadedCluster(seed);
    for (String sinkId : run.cluster.config.getNodeIds(NodeRole.SINK)) {
      var _ = run.faults.limitLink((_, receiverId) -> receiverId.equals(sinkId), 1_200_000);
    }

    Figures figures = run.measureInterval(FAULT_DURATION);

    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.2);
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
}
