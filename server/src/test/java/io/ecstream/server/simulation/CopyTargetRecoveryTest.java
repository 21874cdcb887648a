package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source uses a node for its copies again after a fault has ended. */
final class CopyTargetRecoveryTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 10_000_000);
  private final SimulatedNode source =
      run.cluster.getNode(waitForNextRecord().getId().getSourceId());
  private final SimulatedNode otherSource = run.cluster.getNextNode(source);

  @Test
  void copiesReturnToASourceWithinHalfASecondOfItsLastRefusal() {
    source.setMessageFilter(
        message -> message.hasStoreOutcome() ? refuseCopyOnce(message) : message);

    run.runForMillis(500);

    assertThat(waitForNextRecord().getHolderIdsList())
        .containsExactlyInAnyOrder("source-0", "source-1");
  }

  @ParameterizedTest
  @ValueSource(longs = {120, 160, 200, 300})
  void acknowledgesWithinASecondIfItsPeerPausesAfterTheOutcomesOfAllNodesWereLost(long lossMillis) {
    Runnable endPartition =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                receiverId.equals(source.config.id()) && !senderId.equals(ClientCall.CLIENT_ID));
    run.runForMillis(lossMillis);
    endPartition.run();
    var _ = new NodeFaults(run.cluster).pauseNode(otherSource);

    run.runForMillis(3000);

    run.finishInput();
    assertThat(run.getMaxLatency()).isPositive().isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({"sink-0, 10000", "sink-1, 10000", "sink-0, 60000", "sink-1, 60000"})
  void skipsTwoFailedTargetsWithin500MillisAfterSlowSyncsOnEveryNode(
      String sinkId, long slowMillis) {
    assertTargetsAreSkipped(sinkId, slowMillis, new NodeFaults(run.cluster)::pauseNode);
  }

  @Test
  @ExpectedFailure(
      value = "a node that still sends messages has a timeout of 400 ms",
      isDeterministic = false)
  void skipsTwoHungDisksWithin500MillisAfterSlowSyncsOnEveryNode() {
    assertTargetsAreSkipped(
        "sink-1", 60_000, node -> new GrayFaults(run.cluster).delayDisk(node, Duration.ofHours(1)));
  }

  private void assertTargetsAreSkipped(
      String sinkId, long slowMillis, Function<SimulatedNode, Fault> startFault) {
    GrayFaults faults = new GrayFaults(run.cluster);
    List<Fault> slowDisks =
        run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK).stream()
            .map(node -> faults.delayDisk(node, Duration.ofMillis(800)))
            .toList();
    run.runForMillis(slowMillis);
    run.finishInput();
    slowDisks.forEach(fault -> fault.repair().run());
    run.runForMillis(1600);
    var _ = startFault.apply(otherSource);
    var _ = startFault.apply(run.cluster.getNode(sinkId));

    LongSummaryStatistics answerNanos = new LongSummaryStatistics();
    EventGenerator generator = new EventGenerator(run.cluster.random, run.cluster.config.job());
    var _ = new ModelProducer(run.cluster, "measured", generator, answerNanos::accept, 10_000_000);
    run.runForMillis(3000);

    assertThat(answerNanos.getMax() / 1_000_000).isBetween(1L, 500L);
  }

  /** The refusal overtakes the outcome of an earlier copy. */
  private NodeMessage refuseCopyOnce(NodeMessage message) {
    NodeMessage.Builder earlier = message.toBuilder();
    earlier
        .getStoreOutcomeBuilder()
        .setSendNanos(message.getStoreOutcome().getSendNanos() - 1)
        .getIdBuilder()
        .setIndex(0);
    SimulatedNode.Instance instance = source.findInstance().orElseThrow();
    instance
        .process()
        .execute(() -> instance.role().handleMessage(otherSource.config.id(), earlier.build()));
    source.setMessageFilter(UnaryOperator.identity());
    return message.toBuilder()
        .setStoreOutcome(message.getStoreOutcome().toBuilder().setIsSynced(false))
        .build();
  }

  private RecordReference waitForNextRecord() {
    long nextBatch = run.getOrder().getNextBatch();
    assertThat(
            run.cluster.scheduler.runUntil(
                () -> run.getOrder().getNextBatch() > nextBatch, Duration.ofSeconds(1)))
        .isTrue();
    return run.getOrder().getBatch(nextBatch).getRecord();
  }
}
