package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The role thread and the disk of a source work, but its workers send no dispatch. */
final class StalledWorkerTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theOnlyRunningSourceKeepsCommitting(long seed) {
    ScriptedRun run =
        new ScriptedRun(seed, CongestionTest.createScenario(Plan.LOOKAHEAD, 2), 10_000_000);
    run.cluster.getNode("source-1").crash();
    run.runForMillis(1_000);

    SimulatedProcess process =
        run.cluster.getNode("source-0").findInstance().orElseThrow().process();
    process.setWorkerDelayNanos(Duration.ofHours(1).toNanos());
    run.runForMillis(3_000);

    run.finishInput();
    assertThat(run.getMaxLatency()).isLessThan(Duration.ofSeconds(1));
    run.consumeAllResults();
  }
}
