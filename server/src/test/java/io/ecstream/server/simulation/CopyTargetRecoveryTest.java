package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordReference;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
