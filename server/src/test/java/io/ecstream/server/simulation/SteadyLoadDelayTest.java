package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two sources, a delay does not throttle a steady load (journal/two-sources.md). */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
final class SteadyLoadDelayTest {
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private final long seed;

  SteadyLoadDelayTest(long seed) {
    this.seed = seed;
  }

  /** A result waits for up to three worker tasks of a sink. A backlog would add to that. */
  @ParameterizedTest
  @ValueSource(ints = {60, 120})
  void slowSinksCauseNoBacklog(int delayMillis) {
    assertThat(measureWorstLatencyMillis("sink-.*", delayMillis)).isLessThan(3 * delayMillis + 70);
  }

  /** A dispatch after the commit would need two worker tasks. */
  @Test
  void aResultWaitsOnlyOnceForASlowSource() {
    assertThat(measureWorstLatencyMillis("source-.*", 40)).isLessThan(2 * 40);
  }

  @Test
  void theStartOfAnOutageDoesNotDelayAcknowledgements() {
    SimulatedCluster cluster =
        new SimulatedCluster(new SplittableRandom(seed), CongestionTest.createScenario());
    EventGenerator generator = new EventGenerator(new SplittableRandom(1), cluster.config.job());
    LongSummaryStatistics answerNanos = new LongSummaryStatistics();
    var _ = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 8; index++) {
      var _ =
          new ModelProducer(
              cluster, "producer-" + index, generator, answerNanos::accept, 12_000_000);
    }
    cluster.scheduler.runFor(INTERVAL);

    List<SimulatedNode> processors = cluster.getNodes(NodeRole.PROCESSOR);
    processors.forEach(new NodeFaults(cluster)::pauseNode);
    long startCount = answerNanos.getCount();
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(answerNanos.getCount() - startCount).isGreaterThan(500);
    assertThat(answerNanos.getMax() / 1_000_000).isLessThan(50);
  }

  private double measureWorstLatencyMillis(String idPattern, int delayMillis) {
    NoisyCluster run = new NoisyCluster(seed, 2, 0.02, Plan.AUTO);
    run.measureInterval(INTERVAL);

    run.delayWorkers(idPattern, Duration.ofMillis(delayMillis));

    return run.measureInterval(INTERVAL).getQuantileMillis(1);
  }
}
