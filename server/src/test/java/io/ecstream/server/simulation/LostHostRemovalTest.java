package io.ecstream.server.simulation;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.MemberTable;
import io.ecstream.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replaces source-1 after the loss of its host. All other witnesses share one host. */
final class LostHostRemovalTest {
  private final ScriptedRun run =
      new ScriptedRun(
          1,
          ScriptedRun.createNodes(2).stream().map(LostHostRemovalTest::assignHost).toList(),
          5_000_000);
  private final MemberTable members = run.cluster.history.getState().getMembers();
  private final SimulatedNode lostSource = run.cluster.getNodes(NodeRole.SOURCE).getLast();

  @BeforeEach
  void requestReplacement() {
    run.finishInput();
    run.consumeAllResults();
    run.destroyNode(lostSource);
    MemberAdministrator administrator = new MemberAdministrator(run.cluster);
    administrator.addNodes(NodeRole.SOURCE, 1, 1);
    run.waitUntil("an active source-2", () -> members.isActive("source-2"));
    administrator.removeNodes(List.of("source-1"));
    run.runForMillis(3000);
  }

  @Test
  @ExpectedFailure("a witness list ends only once two of its hosts confirm a later one")
  void removesTheLostSourceWhileItIsDown() {
    waitForRemoval();
  }

  @Test
  void removesTheLostSourceOnceItStartsWithAnEmptyDisk() {
    lostSource.start();

    waitForRemoval();
  }

  private static NodeConfig assignHost(NodeConfig node) {
    return List.of("source-0", "sink-0", "sink-1").contains(node.id())
        ? new NodeConfig(
            node.id(), node.role(), "shared:1", node.apiAddress(), null, node.dataDirectory(), null)
        : node;
  }

  private void waitForRemoval() {
    run.waitUntil("the removal of source-1", () -> members.isRemoved("source-1"));
  }
}
