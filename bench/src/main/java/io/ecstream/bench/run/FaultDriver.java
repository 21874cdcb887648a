package io.ecstream.bench.run;

import io.ecstream.bench.measure.Mark;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Carries out a {@link FaultSpec} on the processes of a local cluster. */
final class FaultDriver {
  private final LocalCluster cluster;
  private final FaultSpec spec;
  private final List<String> nodeIds;
  private final Consumer<String> progress;
  private final List<Mark> marks = new CopyOnWriteArrayList<>();
  private volatile boolean areNodesDown;
  private volatile double rejoinSeconds;

  FaultDriver(LocalCluster cluster, FaultSpec spec, long seed, Consumer<String> progress) {
    this.cluster = cluster;
    this.spec = spec;
    this.nodeIds = spec.selectNodes(cluster.getConfig(), seed);
    this.progress = progress;
  }

  /** Returns the times of the failure and the rejoin that have happened. */
  List<Mark> getMarks() {
    return marks;
  }

  boolean killsNode(NodeConfig node) {
    return spec.kind() == FaultSpec.Kind.KILL && nodeIds.contains(node.id());
  }

  /** Reports the fault, and the longest output gap before it, during it and from the rejoin on. */
  void addFigures(BenchReport report) {
    report.putFigure("fault", EnumNames.format(spec.kind()));
    if (nodeIds.isEmpty()) {
      return;
    }
    Timeline timeline = report.getTimeline();
    Duration rejoinTime = spec.rejoinTime();
    long failureNanos = spec.failureTime().toNanos();
    long rejoinNanos = rejoinTime == null ? Long.MAX_VALUE : rejoinTime.toNanos();
    report.putFigure("fault_node_count", nodeIds.size());
    report.putFigure("max_gap_before_fault_ms", timeline.getMaxGapMillis(0, failureNanos));
    report.putFigure("max_gap_at_failure_ms", timeline.getMaxGapMillis(failureNanos, rejoinNanos));
    if (rejoinTime != null) {
      report.putFigure(
          "max_gap_at_rejoin_ms", timeline.getMaxGapMillis(rejoinNanos, Long.MAX_VALUE));
      report.putFigure("rejoin_seconds", BenchReport.roundFigure(rejoinSeconds));
    }
  }

  /**
   * Sends the nodes SIGCONT, which changes nothing for them. Call it before the load: the first
   * native call loads classes that deoptimize this JVM's buffer and vector code, and the load
   * generator's own stall would count as the fault's latency (journal/throughput.md).
   */
  void warmUpSignals() throws IOException {
    cluster.resumeNodes(nodeIds);
  }

  void injectFault(RunClock clock) throws IOException, InterruptedException {
    if (nodeIds.isEmpty()) {
      return;
    }
    clock.sleepUntil(spec.failureTime().toNanos());
    marks.add(new Mark(clock.getNanos(), "failure"));
    areNodesDown = true;
    progress.accept(
        "fault: " + EnumNames.format(spec.kind()) + " " + FaultSpec.describeNodes(nodeIds));
    if (spec.kind() == FaultSpec.Kind.KILL) {
      cluster.killNodes(nodeIds);
    } else {
      cluster.pauseNodes(nodeIds);
    }
    Duration rejoinTime = spec.rejoinTime();
    if (rejoinTime != null) {
      clock.sleepUntil(rejoinTime.toNanos());
      marks.add(new Mark(clock.getNanos(), "rejoin"));
      progress.accept("rejoin: " + FaultSpec.describeNodes(nodeIds));
      restoreNodes();
    }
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
