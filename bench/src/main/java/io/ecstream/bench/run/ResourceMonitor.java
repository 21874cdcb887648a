package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.measure.ProcessUsage;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.config.EnumNames;
import io.ecstream.launcher.NodeStatus;
import io.ecstream.server.monitoring.ProcessMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Follows the CPU time and memory of this process and of local nodes after the warm-up. */
final class ResourceMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  private final ProcessUsage usage = new ProcessUsage();
  private final Map<Long, String> roleByPid =
      new ConcurrentHashMap<>(Map.of(ProcessHandle.current().pid(), "bench"));
  private volatile double startStealSeconds;
  private volatile long startNanos;

  /** Adds processes. One that is added after the first sample counts from its start. */
  void addNodes(List<NodeStatus> statuses) {
    for (NodeStatus status : statuses) {
      Long pid = status.pid();
      if (pid != null) {
        roleByPid.put(pid, EnumNames.format(status.node().role()));
      }
    }
  }

  /** Samples from time 0 until the thread is interrupted. */
  void sampleRepeatedly(RunClock clock) throws InterruptedException {
    clock.sleepUntil(0);
    startNanos = System.nanoTime();
    startStealSeconds = ProcessMetrics.readStealSeconds();
    for (long timeNanos = 0; ; timeNanos += SAMPLE_INTERVAL.toNanos()) {
      clock.sleepUntil(timeNanos);
      takeSample();
    }
  }

  void takeSample() {
    // An unrelated process may later get the pid of a killed node.
    roleByPid.keySet().removeIf(pid -> ProcessHandle.of(pid).isEmpty());
    usage.sampleProcesses(roleByPid);
  }

  void addFigures(BenchReport report, long eventCount) {
    Map<String, Double> seconds = new TreeMap<>();
    Map<String, Double> secondsPerMillion = new TreeMap<>();
    usage
        .getCpuSecondsByRole()
        .forEach(
            (role, value) -> {
              seconds.put(role, roundFigure(value));
              secondsPerMillion.put(role, roundFigure(value * 1e6 / eventCount));
            });
    report.putFigure("cpu_seconds", seconds);
    report.putFigure("cpu_seconds_per_million_events", secondsPerMillion);
    double stealSeconds = ProcessMetrics.readStealSeconds() - startStealSeconds;
    report.putFigure(
        "host_steal_cores", roundFigure(stealSeconds * 1e9 / (System.nanoTime() - startNanos)));
    report.putFigure("resident_mb", usage.getMemoryByRole());
  }
}
