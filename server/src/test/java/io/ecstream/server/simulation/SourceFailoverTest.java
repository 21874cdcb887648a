package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.simulation.NoisyCluster.Figures;
import io.ecstream.server.source.SourceRole;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When producers leave a source, beyond the single faults of {@link FaultMatrixTest}. */
final class SourceFailoverTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  @Test
  void aStallOfTheControllersCausesFewDuplicates() {
    NoisyCluster run = new NoisyCluster(1, 3, 0.02, Plan.AUTO);
    run.cluster.network.setPropagationDelayNanos(1_000_000);
    run.measureInterval(SETTLING_TIME);
    int earlierAttemptCount = run.cluster.history.countAttempts();

    List<Fault> faults =
        run.cluster.getNodes(NodeRole.CONTROLLER).stream()
            .map(node -> new GrayFaults(run.cluster).delayDisk(node, Duration.ofMillis(200)))
            .toList();
    run.cluster.scheduler.schedule(20_000_000, () -> faults.forEach(fault -> fault.repair().run()));
    Figures figures = run.measureInterval(Duration.ofMillis(500));

    int attemptCount = run.cluster.history.countAttempts() - earlierAttemptCount;
    assertThat(figures.getQuantileMillis(1)).isBetween(200.0, 300.0);
    assertThat((double) attemptCount).isLessThan(1.15 * figures.latenciesNanos().size());
  }

  /** No other source commits, so the log does not advance, although the controllers work. */
  @ParameterizedTest
  @ValueSource(strings = {"source-0", "source-1"})
  void theOnlyProducerLeavesASourceWithASlowRouteToTheControllers(String sourceId) {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    run.finishInput();
    run.cluster.network.setRouteDelay(
        (senderId, receiverId) -> senderId.equals(sourceId) && receiverId.startsWith("controller"),
        1_500_000_000);

    for (int count = 0; count < 2; count++) {
      run.runForMillis(4_000);
      run.producer.submitRequest();
      run.finishInput();
    }

    assertThat(run.producer.takeMaxCommitDelay()).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void aSourceThatStopsJustAfterTheRestartOfTheOtherIsLeftInTime() {
    NoisyCluster run = new NoisyCluster(1, 2, 0.02, Plan.AUTO);
    SimulatedNode restarted = run.cluster.getNode("source-0");
    assertThat(isWarmingUp(restarted)).isFalse();
    restarted.crash();
    run.measureInterval(SETTLING_TIME);
    restarted.start();
    run.measureInterval(Duration.ofMillis(300));
    assertThat(isWarmingUp(restarted)).isTrue();

    var _ = new NodeFaults(run.cluster).pauseNode(run.cluster.getNode("source-1"));

    assertThat(run.measureInterval(Duration.ofSeconds(1)).getQuantileMillis(1)).isLessThan(200);
    run.measureInterval(Duration.ofMillis(2_500));
    assertThat(isWarmingUp(restarted)).isFalse();
  }

  /** Six producers, and links of which two carry the load with little to spare. */
  @Test
  @ExpectedFailure(
      value = "producers that overload one source's link move between the sources together",
      isDeterministic = false)
  void fewLargeProducersSpreadOverTheRemainingLinks() {
    for (long seed = 1; seed <= 12; seed++) {
      NoisyCluster run = new NoisyCluster(seed, 3, 0.02, Plan.LOOKAHEAD);
      for (String sourceId : run.cluster.config.getNodeIds(NodeRole.SOURCE)) {
        var _ =
            new GrayFaults(run.cluster)
                .limitLink(
                    (senderId, receiverId) ->
                        senderId.equals(sourceId) && !receiverId.startsWith("controller"),
                    1_000_000);
      }
      run.measureInterval(SETTLING_TIME);
      Map<String, Double> loadShares = run.measureInterval(Duration.ofSeconds(1)).loadShares();
      String busiestId =
          Collections.max(loadShares.entrySet(), Map.Entry.comparingByValue()).getKey();

      var _ = new NodeFaults(run.cluster).pauseNode(run.cluster.getNode(busiestId));

      assertThat(run.measureInterval(Duration.ofSeconds(3)).getQuantileMillis(1))
          .as("seed %d", seed)
          .isLessThan(200);
    }
  }

  private static boolean isWarmingUp(SimulatedNode source) {
    return ((SourceRole) source.findInstance().orElseThrow().role()).isWarmingUp();
  }
}
