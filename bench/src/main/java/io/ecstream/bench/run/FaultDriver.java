package io.ecstream.bench.run;

import io.ecstream.bench.measure.Mark;
import io.ecstream.bench.measure.Recovery;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Carries out a {@link FaultSpec} on the processes of a local cluster. */
final class FaultDriver {
  private static final String FAILURE = "failure";
  private static final String REJOIN = "rejoin";

  private final LocalCluster cluster;
  private final FaultSpec spec;
  private final long seed;
  private final Consumer<String> progress;
  private final List<Mark> marks = new CopyOnWriteArrayList<>();
  private volatile List<String> nodeIds;
  private volatile boolean areNodesDown;
  private volatile double rejoinSeconds;

  FaultDriver(LocalCluster cluster, FaultSpec spec, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.seed = seed;
    this.cluster = cluster;
    this.spec = spec;
    this.nodeIds = spec.selectNodes(cluster.getConfig(), seed);
    this.progress = progress;
  }

  /** Returns the times of the failures and rejoins that have happened. */
  List<Mark> getMarks() {
    return marks;
  }

  boolean killsNode(NodeConfig node) {
    return spec.kind() == FaultSpec.Kind.KILL
        && (nodeIds.contains(node.id())
            || (spec.period() != null && spec.processorsPerGroup() > 0));
  }

  /** Reports the fault, and the longest output gap before it, during it and from the rejoin on. */
  void addFigures(BenchReport report, Duration duration, ResourceMonitor resources) {
    report.putFigure("fault", EnumNames.format(spec.kind()));
    if (nodeIds.isEmpty()) {
      return;
    }
    Timeline timeline = report.getTimeline();
    report.putFigure("fault_node_count", nodeIds.size());
    report.putFigure(
        "failure_count", marks.stream().filter(mark -> mark.name().equals(FAILURE)).count());
    report.putFigure(
        "max_gap_before_fault_ms", timeline.getMaxGapMillis(0, spec.failureTime().toNanos()));
    report.putFigure("max_gap_at_failure_ms", computeMaxGapMillis(timeline, FAILURE));
    if (spec.rejoinTime() != null) {
      report.putFigure("max_gap_at_rejoin_ms", computeMaxGapMillis(timeline, REJOIN));
      report.putFigure("rejoin_seconds", BenchReport.roundFigure(rejoinSeconds));
      addRecoveryFigures(report, duration, resources);
    }
  }

  /** Describes the first rejoin, which is observed until the next failure. */
  private void addRecoveryFigures(
      BenchReport report, Duration duration, ResourceMonitor resources) {
    long failureNanos = marks.get(0).timeNanos();
    long rejoinNanos = marks.get(1).timeNanos();
    long endNanos = marks.size() > 2 ? marks.get(2).timeNanos() : duration.toNanos();
    Recovery recovery = Recovery.measureRecovery(report.getTimeline(), rejoinNanos, endNanos);
    report.putFigure("recovery_seconds", BenchReport.roundFigure(recovery.recoverySeconds()));
    report.putFigure("catch_up_seconds", BenchReport.roundFigure(recovery.catchUpSeconds()));
    if (!spec.stopsOutput(cluster.getConfig())) {
      return;
    }
    long caughtUpNanos =
        (long) Math.min((double) endNanos, rejoinNanos + recovery.catchUpSeconds() * 1e9);
    report.putFigure(
        "catch_up_events_per_second",
        Math.round(report.getTimeline().getEventsPerSecond(rejoinNanos, caughtUpNanos)));
    Map<String, Map<String, Double>> cpuByPhase = new LinkedHashMap<>();
    cpuByPhase.put("before_outage", resources.describeCpuTime(0, failureNanos));
    cpuByPhase.put("catch_up", resources.describeCpuTime(rejoinNanos, caughtUpNanos));
    cpuByPhase.put("outage_and_catch_up", resources.describeCpuTime(failureNanos, caughtUpNanos));
    report.putFigure("node_cpu_seconds_per_million_events_by_phase", cpuByPhase);
  }

  /**
   * Sends the nodes SIGCONT, which changes nothing for them. Call it before the load: the first
   * native call loads classes that deoptimize this JVM's buffer and vector code, and the load
   * generator's own stall would count as the fault's latency (journal/throughput.md).
   */
  void warmUpSignals() throws IOException {
    cluster.resumeNodes(nodeIds);
  }

  void injectFaults(RunClock clock, Duration duration) throws IOException, InterruptedException {
    if (nodeIds.isEmpty()) {
      return;
    }
    FaultSchedule.runFaults(
        spec,
        duration,
        new FaultSchedule.Target() {
          @Override
          public void failNodesAt(long timeNanos, int failureIndex)
              throws IOException, InterruptedException {
            clock.sleepUntil(timeNanos);
            nodeIds = spec.selectNodes(cluster.getConfig(), seed + failureIndex);
            failNodes(clock);
          }

          @Override
          public long rejoinNodesAt(long timeNanos) throws IOException, InterruptedException {
            clock.sleepUntil(timeNanos);
            marks.add(new Mark(clock.getNanos(), REJOIN));
            progress.accept("rejoin: " + FaultSpec.describeNodes(nodeIds));
            restoreNodes();
            return clock.getNanos();
          }
        });
  }

  private void failNodes(RunClock clock) throws IOException, InterruptedException {
    marks.add(new Mark(clock.getNanos(), FAILURE));
    areNodesDown = true;
    progress.accept(
        "fault: " + EnumNames.format(spec.kind()) + " " + FaultSpec.describeNodes(nodeIds));
    if (spec.kind() == FaultSpec.Kind.KILL) {
      cluster.killNodes(nodeIds);
    } else {
      cluster.pauseNodes(nodeIds);
    }
  }

  /** Returns the longest gap between any mark named {@code markName} and the following one. */
  private double computeMaxGapMillis(Timeline timeline, String markName) {
    double gapMillis = 0;
    for (int index = 0; index < marks.size(); index++) {
      if (marks.get(index).name().equals(markName)) {
        long endNanos =
            index + 1 < marks.size() ? marks.get(index + 1).timeNanos() : Long.MAX_VALUE;
        gapMillis =
            Math.max(gapMillis, timeline.getMaxGapMillis(marks.get(index).timeNanos(), endNanos));
      }
    }
    return gapMillis;
  }

  /** Restarts or resumes the nodes if they are still down. */
  void restoreNodes() throws IOException, InterruptedException {
    if (areNodesDown) {
      RunClock clock = RunClock.startAfter(0);
      cluster.resumeNodes(nodeIds);
      cluster.startNodes(spec.kind() == FaultSpec.Kind.KILL ? nodeIds : List.of());
      areNodesDown = false;
      rejoinSeconds = clock.getNanos() / 1e9;
    }
  }
}
