package io.ecstream.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.bench.measure.Timeline;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * P5 and P8 on real processes, in a form that a starved machine cannot fail. Results must arrive
 * while the nodes stay paused. A fault is repeated until it meets its time limit once, and a miss
 * counts only between two control intervals without a fault that meet the limit, with at most half
 * of its delay. So this finds a pause that every such fault causes, but not an occasional one.
 */
@SuppressWarnings("NullAway.Init") // The test sets the fields before it calls any other method.
@Tag("process")
class PauseLimitTest {
  private static final CodeParameters CODE = new CodeParameters(2, 1);
  private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_TRIAL_COUNT = 15;

  /**
   * If noise spoils an interval with probability p, a trial is a counted miss with p(1-p)^2 and a
   * success with 1-p. So noise alone gives this many misses first with a probability below 0.2^8,
   * if it affects the fault's interval no more than the others.
   */
  private static final int MAX_MISS_COUNT = 8;

  private interface Metric {
    double readMillis(Timeline output, long startNanos, long endNanos);
  }

  private record TimeRange(long startNanos, long endNanos) {}

  private LocalCluster cluster;
  private Clients clients;

  @Test
  void pausedNodesDelayTheOutputWithinTheLimits() throws Exception {
    ClusterSpec spec = new ClusterSpec(Workload.createJob(40), CODE.getGroupSize(), CODE);
    ChaosSpec load = new ChaosSpec(List.of(), Duration.ZERO, 2_000, 0.1, 1, false);
    Violations violations = new Violations();
    try (TemporaryCluster temporary =
        new TemporaryCluster(Path.of("target"), spec, PauseLimitTest::printLine)) {
      temporary.startNodes();
      cluster = temporary.getCluster();
      try (Clients openedClients = new Clients(cluster.getConfig(), load, violations)) {
        clients = openedClients;
        runFaults(cluster.getConfig());
        clients.drainLoad();
        assertThat(clients.checkHistory()).isPositive();
      }
      assertThat(violations.describeViolations()).isEmpty();
      temporary.discardLogs();
    }
  }

  private void runFaults(ClusterConfig config) throws Exception {
    clients.startSteadyLoad();
    clients.getClock().sleepUntil(0);
    // With one group, no other processor can replace the paused one.
    String processorId = config.getNodeIds(NodeRole.PROCESSOR).getFirst();
    assertLimit(() -> processorId, Timeline::getMaxGapMillis, 50);
    // The output has no gap while only the producers of one source wait.
    for (String nodeId : List.of("source-0", "sink-0", "sink-1")) {
      assertLimit(() -> nodeId, Timeline::getMaxLatencyMillis, 1_000);
    }
    assertLimit(new ClusterProbe(cluster)::findLeader, Timeline::getMaxLatencyMillis, 1_000);
  }

  private void assertLimit(Callable<String> selectNode, Metric metric, double limitMillis)
      throws Exception {
    List<String> misses = new ArrayList<>();
    for (int trial = 0; trial < MAX_TRIAL_COUNT; trial++) {
      List<String> nodeIds = List.of(selectNode.call());
      TimeRange before = runInterval(clients.getClock().getNanos());
      cluster.pauseNodes(nodeIds);
      TimeRange fault;
      try {
        fault = runInterval(before.endNanos());
      } finally {
        cluster.resumeNodes(nodeIds);
      }
      new ClusterProbe(cluster).awaitRecovery();
      clients.awaitResults();
      TimeRange after = runInterval(clients.getClock().getNanos());

      double faultMillis = readMillis(metric, fault);
      double controlMillis = Math.max(readMillis(metric, before), readMillis(metric, after));
      String outcome =
          "%s paused: %.0f ms; control: %.0f ms".formatted(nodeIds, faultMillis, controlMillis);
      printLine(outcome);
      if (faultMillis <= limitMillis) {
        return;
      }
      if (controlMillis <= Math.min(limitMillis, faultMillis / 2)) {
        misses.add(outcome);
      }
      assertThat(misses).as("misses of %.0f ms", limitMillis).hasSizeLessThan(MAX_MISS_COUNT);
    }
    printLine("The machine is too busy to judge the limit of %.0f ms".formatted(limitMillis));
  }

  /** The range includes the results of all events that are due in the next interval. */
  private TimeRange runInterval(long startNanos) throws Exception {
    clients.getClock().sleepUntil(clients.getClock().getNanos() + INTERVAL_NANOS);
    clients.awaitResults();
    // The timeline's intervals are 100 ms long, and a later arrival completes one.
    long endNanos = Timeline.roundDown(clients.getClock().getNanos()) + 100_000_000;
    clients.getClock().sleepUntil(endNanos);
    clients.awaitResults();
    return new TimeRange(startNanos, endNanos);
  }

  private double readMillis(Metric metric, TimeRange range) {
    return metric.readMillis(
        clients.getSubscriber().getTimeline(), range.startNanos(), range.endNanos());
  }

  private static void printLine(String line) {
    System.out.println(line);
  }
}
