package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.ScaledCluster.Link;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The 200 ms from a request to its results, under a steady load of 12,000 events/s. */
final class LateResultsTest {
  private static final int PRODUCER_COUNT = 12;
  private static final long MAX_LATENCY_MILLIS = 200;
  private static final int SEED_COUNT = 3;

  /** The slowdown stands for code that is not compiled yet. */
  @Test
  @ExpectedFailure("results are later than 200 ms after the cluster starts")
  void resultsAreOnTimeWhileStartedNodesAreSlow() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      ScaledCluster run = new ScaledCluster(seed, 2, 1, Link.SOURCE_OUTPUT, 40_000_000);
      List<SimulatedProcess> processes =
          run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK, NodeRole.PROCESSOR).stream()
              .map(node -> node.findInstance().orElseThrow().process())
              .toList();
      processes.forEach(process -> process.setSlowdownFactor(40));
      run.cluster.scheduler.schedule(
          Duration.ofSeconds(1).toNanos(),
          () -> processes.forEach(process -> process.setSlowdownFactor(1)));
      run.setProducerCount(PRODUCER_COUNT);

      assertResultsAreOnTime(run);
    }
  }

  /** The links of the other two sources can carry the whole load, with little to spare. */
  @Test
  @ExpectedFailure("a fault of a source makes results later than 200 ms on limited links")
  void resultsAreOnTimeWhileTheLinkOfASourceIsSlow() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      ScaledCluster run = startLoadedCluster(seed, 3, 3, 3_000_000);
      var _ =
          new GrayFaults(run.cluster)
              .limitLink((senderId, _) -> senderId.equals("source-0"), 50_000);

      assertResultsAreOnTime(run);
    }
  }

  /** The pauses stand for the steal time of shared virtual machines. */
  @Test
  void resultsAreOnTimeWhileHalfOfEightSourcesPauseBriefly() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      ScaledCluster run = startLoadedCluster(seed, 8, 1, 4_000_000);
      for (SimulatedNode source : run.cluster.getNodes(NodeRole.SOURCE).subList(0, 4)) {
        var _ =
            new GrayFaults(run.cluster)
                .pauseInDutyCycle(source, Duration.ofMillis(50), Duration.ofMillis(150));
      }

      assertResultsAreOnTime(run);
    }
  }

  /** The slowdown stands for code that is not compiled yet. */
  @Test
  void resultsAreOnTimeWhileAddedSinksAreSlow() {
    assertResultsAreOnTimeWhileSinksJoin(40);
  }

  @Test
  void resultsAreOnTimeWhileFastSinksJoin() {
    assertResultsAreOnTimeWhileSinksJoin(1);
  }

  @Test
  void resultsOfEightSourcesAreOnTimeWithoutAFault() {
    assertResultsAreOnTime(startLoadedCluster(1, 8, 1, 4_000_000));
  }

  private static ScaledCluster startLoadedCluster(
      long seed, int sourceCount, int delayMillis, long bytesPerSecond) {
    ScaledCluster run =
        new ScaledCluster(seed, sourceCount, delayMillis, Link.SOURCE_OUTPUT, bytesPerSecond);
    run.setProducerCount(PRODUCER_COUNT);
    run.measureInterval(2);
    return run;
  }

  private static void assertResultsAreOnTimeWhileSinksJoin(int slowdownFactor) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      ScaledCluster run = startLoadedCluster(seed, 2, 1, 40_000_000);
      MemberAdministrator administrator = new MemberAdministrator(run.cluster);
      List<String> addedIds = administrator.addNodes(NodeRole.SINK, 2, 1);
      run.cluster.scheduler.runFor(Duration.ofMillis(100));
      for (String nodeId : addedIds) {
        SimulatedNode sink = run.cluster.getNode(nodeId);
        sink.findInstance().orElseThrow().process().setSlowdownFactor(slowdownFactor);
      }

      assertResultsAreOnTime(run);
      assertThat(administrator.isFinished()).isTrue();
    }
  }

  private static void assertResultsAreOnTime(ScaledCluster run) {
    assertThat(run.measureInterval(3).busyLatencyMillis()).isBetween(1L, MAX_LATENCY_MILLIS);
  }
}
