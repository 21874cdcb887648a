package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.wire.Witness;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A running cluster gets zones, in which both copies of its retained data share zone a. */
final class ZoneLabellingTest {
  private static final Map<String, String> ZONES_BY_ID =
      Map.of("source-0", "a", "source-1", "a", "source-2", "b", "sink-0", "a", "sink-1", "c");

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(3), 10_000_000);
  private final SimulatedNode observer = run.cluster.getNode("source-1");

  @Test
  void copiesRetainedPayloadToAnotherZone() {
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.cluster.getNode("source-2").crash();
    run.runForMillis(600);
    run.finishInput();
    run.cluster.getNode("source-2").start();
    run.waitUntil("two copies", () -> countUnderReplicatedEvents() == 0);
    assertThat(
            run.getOrder()
                .getBatch(run.getOrder().getNextBatch() - 1)
                .getRecord()
                .getHolderIdsList())
        .containsExactlyInAnyOrder("source-0", "source-1");

    labelAndRepair("sink-1");
    destroyZoneA();
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @Test
  void copiesRetainedResultsToAnotherZone() {
    run.subscriber.setReading(false);
    run.destroyNode(run.cluster.getNode("sink-1"));
    run.runForMillis(1200);
    run.finishInput();
    run.runForMillis(3000);
    assertThat(run.getOrder().getRetainedCount()).isZero();
    assertThat(run.cluster.getNode("source-2").resultTracker.isEmpty()).isTrue();

    labelAndRepair("source-2");
    destroyZoneA();
    run.cluster.getNode("sink-1").start();
    run.consumeAllResults();
  }

  /** Restarts only {@code nodeId} with the labelled file. */
  private void labelAndRepair(String nodeId) {
    List<NodeConfig> nodes =
        run.cluster.config.nodes().stream()
            .map(node -> node.withZone(ZONES_BY_ID.getOrDefault(node.id(), "b")))
            .toList();
    run.cluster.getNode(nodeId).crash();
    run.cluster.getNode(nodeId).start(run.cluster.config.withNodes(nodes));
    MemberTable members = run.cluster.history.getState().getMembers();
    run.waitUntil("a list with zones", () -> members.getWitnessList().getEpoch() > 1);
    assertThat(members.getWitnessList().getWitnessesList())
        .extracting(Witness::getZone)
        .containsExactly("a", "a", "b", "a", "c");
    run.runForMillis(250);
    assertThat(countUnderReplicatedEvents()).isGreaterThan(1);
    run.waitUntil("the end of the repair", () -> countUnderReplicatedEvents() == 0);
    assertThat(members.listEarlierLists()).isEmpty();
  }

  private void destroyZoneA() {
    List.of("source-0", "source-1", "sink-0")
        .forEach(id -> run.destroyNode(run.cluster.getNode(id)));
  }

  private double countUnderReplicatedEvents() {
    return RepairProgressTest.readGauge(observer, "ecstream.under.replicated.events");
  }
}
