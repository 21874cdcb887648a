package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.Role;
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

    repair.run();
    run.waitUntil("a healthy sink", sink::isHealthy);
  }
}
