package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MemberDependencies;
import io.ecstream.server.metadata.MetadataState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sources and sinks join and leave, each time with one thing that depends on them. */
final class ResizeScenarioTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(3), 5_000_000);
  private final MetadataState state = run.cluster.history.getState();
  private final MemberAdministrator administrator = new MemberAdministrator(run.cluster);

  @Test
  void replacesEveryMemberWithoutAPause() {
    administrator.addNodes(NodeRole.SOURCE, 2, 1);
    administrator.addNodes(NodeRole.SINK, 2, 1);
    run.waitUntil("the end of the addition", administrator::isFinished);
    administrator.removeNodes(List.of("source-0", "source-1", "source-2", "sink-0", "sink-1"));
    run.waitUntil("the end of the removal", administrator::isFinished);
    run.runForMillis(500);

    assertThat(run.cluster.getNode("source-0").findInstance()).isEmpty();
    assertThat(run.getMaxLatency()).isLessThan(Duration.ofMillis(100));
    assertThat(
            state.getSession("source-3").getNextRecordIndex()
                + state.getSession("source-4").getNextRecordIndex())
        .isPositive();
    verifyResults();
  }

  @Test
  void keepsASourceWhileItHoldsRetainedPayload() {
    List<SimulatedNode> processors = run.cluster.getNodes(NodeRole.PROCESSOR);
    processors.forEach(SimulatedNode::crash);
    run.runForMillis(1000);
    String holderId =
        run.getOrder().getBatch(run.getOrder().getNextBatch() - 1).getRecord().getHolderIds(0);

    assertRemovalWaits(List.of(holderId), "await their results");
    assertThat(MemberDependencies.findDependency(state, holderId).orElseThrow())
        .contains("one of the holders", holderId);
    processors.forEach(SimulatedNode::start);
    verifyResults();
  }

  @Test
  void keepsASourceWhileItHoldsTheSecondCopyOfResults() {
    run.subscriber.setReading(false);
    run.cluster.getNode("sink-1").crash();
    run.runForMillis(3000);
    assertThat(state.getSyncedOffset("source-0", 0)).isPositive();
    run.finishInput();
    run.waitUntil(
        "the release of all payload",
        () -> run.getOrder().getCheckpoint().getNextBatch() == run.getOrder().getNextBatch());
    // They would take over the copy.
    run.cluster.getNode("source-1").crash();
    run.cluster.getNode("source-2").crash();

    assertRemovalWaits(List.of("source-0"), "second copy of results");
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.waitUntil("the end of the removal", administrator::isFinished);
    verifyResults();
  }

  @Test
  void keepsASourceThatHasCopiedTheResultsOfADestroyedSink() {
    run.subscriber.setReading(false);
    run.runForMillis(500);
    run.finishInput();
    run.runForMillis(2000);
    run.destroyNode(run.cluster.getNode("sink-1"));
    run.runForMillis(3000);
    List<SimulatedNode> otherSources =
        List.of(run.cluster.getNode("source-1"), run.cluster.getNode("source-2"));
    otherSources.forEach(run::destroyNode);

    administrator.removeNodes(List.of("source-0"));
    run.runForMillis(3000);

    assertThat(run.cluster.getNode("source-0").isRemoved()).isFalse();
    otherSources.forEach(SimulatedNode::start);
    run.waitUntil("the end of the removal", administrator::isFinished);

    run.destroyNode(run.cluster.getNode("sink-0"));

    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);
    verifyResults();
  }

  @Test
  void keepsAPairUntilItsResultsAreConsumed() {
    run.subscriber.setReading(false);
    administrator.addNodes(NodeRole.SINK, 2, 1);
    run.waitUntil("the end of the addition", administrator::isFinished);

    assertRemovalWaits(List.of("sink-0", "sink-1"), "[default] have not consumed");
    verifyResults();
  }

  @Test
  void scoresTheRunsOfADestroyedLeavingPairOnOneEmptySink() {
    administrator.addNodes(NodeRole.SINK, 2, 1);
    run.waitUntil("the end of the addition", administrator::isFinished);
    List<String> sinkIds = List.of("sink-0", "sink-1");
    List<SimulatedNode> processors = run.cluster.getNodes(NodeRole.PROCESSOR);
    processors.forEach(SimulatedNode::crash);
    run.runForMillis(500);
    sinkIds.forEach(id -> run.destroyNode(run.cluster.getNode(id)));
    processors.forEach(SimulatedNode::start);

    assertRemovalWaits(sinkIds, "one of its sinks, with an empty data_directory");
    run.cluster.getNode("sink-0").start();
    verifyResults();
  }

  @Test
  void removesADestroyedSourceAndStopsItWhenItReturns() {
    SimulatedNode source = run.cluster.getNode("source-1");
    source.crash();
    administrator.removeNodes(List.of("source-1"));
    run.waitUntil("the end of the removal", administrator::isFinished);

    source.start();
    run.waitUntil("the exit of the removed source", () -> source.findInstance().isEmpty());
    verifyResults();
  }

  @Test
  void givesNoWorkToAPairWithOneSinkOrToASourceWithoutProcessors() {
    run.cluster.network.addPartition(
        (senderId, receiverId) -> senderId.equals("sink-3") || receiverId.equals("sink-3"));
    administrator.addNodes(NodeRole.SINK, 2, 1);
    run.runForMillis(3000);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    administrator.addNodes(NodeRole.SOURCE, 1, 1);
    run.runForMillis(3000);

    assertThat(state.getMembers().getMembership().getReadyIdsList()).containsExactly("sink-2");
    assertThat(List.of("sink-2", "sink-3", "source-3"))
        .allMatch(id -> state.getMembers().hasState(id, Member.State.STATE_JOINING));
    administrator.removeNodes(List.of("sink-2", "sink-3"));
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    verifyResults();
  }

  private void assertRemovalWaits(List<String> nodeIds, String expectedReason) {
    administrator.removeNodes(nodeIds);
    run.runForMillis(3000);
    assertThat(nodeIds).allMatch(id -> state.getMembers().hasState(id, Member.State.STATE_LEAVING));
    assertThat(MemberDependencies.findDependency(state, nodeIds.getFirst()).orElseThrow())
        .contains(expectedReason);
  }

  private void verifyResults() {
    run.finishInput();
    run.consumeAllResults();
    run.waitUntil("the end of the changes", administrator::isFinished);
  }
}
