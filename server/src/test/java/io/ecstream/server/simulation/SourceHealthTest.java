package io.ecstream.server.simulation;

import io.ecstream.server.runtime.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceHealthTest {
  @Test
  void anIdleSourceIsUnhealthyWhileItReachesNoSecondHolder() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 10_000_000);
    run.runForMillis(600);
    run.finishInput();
    Role source = run.cluster.getNode("source-0").findInstance().orElseThrow().role();
    run.waitUntil("a healthy source", source::isHealthy);

    List.of("source-1", "sink-0", "sink-1").forEach(id -> run.cluster.getNode(id).crash());
    run.waitUntil("an unhealthy source", () -> !source.isHealthy());

    run.cluster.getNode("sink-1").start();
    run.waitUntil("the source's recovery", source::isHealthy);
  }
}
