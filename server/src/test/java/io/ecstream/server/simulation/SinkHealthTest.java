package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Role;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SinkHealthTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 2_000_000);

  /** As after a restart with a new address, which DNS does not return yet. */
  @Test
  void aSinkThatNoMemberCanReachIsUnhealthy() {
    SimulatedNode node = run.cluster.getNode("sink-0");
    node.crash();
    Runnable repair =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                receiverId.equals("sink-0") && !senderId.startsWith("controller"));
    node.start();
    Role sink = node.findInstance().orElseThrow().role();

    for (int step = 0; step < 300; step++) {
      run.runForMillis(10);
      assertThat(sink.isHealthy()).isFalse();
    }

    assertThat(sink.findFailure()).isPresent();

    repair.run();
    run.waitUntil("a healthy sink", sink::isHealthy);
  }

  @Test
  void aSinkWithoutProcessorsNamesThem() {
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(1_000);

    assertThat(LossRun.findFailure(run.cluster.getNode("sink-0")))
        .endsWith("has no results: it reaches too few processors");
  }

  @Test
  void aSinkWhoseProposalsAreLostNamesTheControllers() {
    var _ =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.equals("sink-0") && receiverId.startsWith("controller"));
    run.runForMillis(2_000);

    assertThat(LossRun.findFailure(run.cluster.getNode("sink-0"))).contains("no controller");
  }

  @Test
  void aSinkWhoseCheckpointCannotBeStoredIsUnhealthy() {
    ScriptedRun hashedRun = startHashedRun();
    List<SimulatedNode> members = hashedRun.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
    hashedRun.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    hashedRun.runForMillis(300);
    hashedRun.finishInput();
    members.forEach(node -> node.getDisk().setFailureProbabilities(1, 0));
    hashedRun.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    hashedRun.consumeAllResults();
    Role sink = hashedRun.cluster.getNode("sink-0").findInstance().orElseThrow().role();

    hashedRun.runForMillis(35_000);

    assertThat(sink.isHealthy()).isFalse();
    assertThat(sink.findFailure().orElseThrow()).contains("not stored in two zones");
    members.forEach(node -> node.getDisk().setFailureProbabilities(0, 0));
    hashedRun.waitUntil("a healthy sink", sink::isHealthy);
  }

  @Test
  void aSinkStaysHealthyThroughALongIdleTime() {
    ScriptedRun hashedRun = startHashedRun();
    hashedRun.finishInput();
    hashedRun.runForMillis(35_000);
    Role sink = hashedRun.cluster.getNode("sink-0").findInstance().orElseThrow().role();
    EventGenerator generator =
        new EventGenerator(hashedRun.cluster.random, hashedRun.cluster.config.job());
    var _ = new ModelProducer(hashedRun.cluster, "later", generator, _ -> {}, 2_000_000);

    for (int step = 0; step < 500; step++) {
      hashedRun.runForMillis(1);
      assertThat(sink.findFailure()).isEmpty();
    }
  }

  private static ScriptedRun startHashedRun() {
    return new ScriptedRun(
        2,
        ScriptedRun.createScenario(ScriptedRun.createNodes(2))
            .withHashedColumns(new SplittableRandom(1)),
        2_000_000);
  }
}
