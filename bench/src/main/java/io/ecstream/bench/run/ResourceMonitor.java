package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.measure.CpuSamples;
import io.ecstream.bench.measure.ProcessUsage;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.NodeStatus;
import io.ecstream.server.monitoring.ProcessMetrics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Follows the CPU time and memory of this process and of local nodes after the warm-up. */
final class ResourceMonitor {
  private static final String OWN_ROLE = "bench";
  private static final long SAMPLE_INTERVAL_NANOS = 2_000_000_000L;

  /** Resolves a catch-up of a second or two. */
  private static final long OUTAGE_CPU_INTERVAL_NANOS = 250_000_000;

  private final ProcessUsage usage = new ProcessUsage();
  private final CpuSamples history = new CpuSamples();
  private final Map<Long, String> roleByPid =
      new ConcurrentHashMap<>(Map.of(ProcessHandle.current().pid(), OWN_ROLE));
  private final long cpuIntervalNanos;
  private volatile LongSupplier resultCounter = () -> 0;
  private volatile double startStealSeconds;
  private volatile long startNanos;

  /** {@code expectsOutage} samples often enough for {@link #describeCpuTime} of a short range. */
  ResourceMonitor(boolean expectsOutage) {
    cpuIntervalNanos = expectsOutage ? OUTAGE_CPU_INTERVAL_NANOS : SAMPLE_INTERVAL_NANOS;
  }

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
  void sampleRepeatedly(RunClock clock, LongSupplier resultCounter) throws InterruptedException {
    this.resultCounter = resultCounter;
    clock.sleepUntil(0);
    startNanos = System.nanoTime();
    startStealSeconds = ProcessMetrics.readStealSeconds();
    for (long timeNanos = 0; ; timeNanos += cpuIntervalNanos) {
      clock.sleepUntil(timeNanos);
      sampleCpuTime(timeNanos);
      if (timeNanos % SAMPLE_INTERVAL_NANOS == 0) {
        usage.sampleMemory(roleByPid);
      }
    }
  }

  void takeLastSample() {
    sampleCpuTime(Long.MAX_VALUE);
    usage.sampleMemory(roleByPid);
  }

  /** Returns the nodes' CPU seconds per million results in a time range, by role and in total. */
  Map<String, Double> describeCpuTime(long startNanos, long endNanos) {
    Map<String, Double> figures = history.computeSecondsPerMillion(startNanos, endNanos);
    figures.remove(OWN_ROLE);
    figures.put("total", sumNodeRoles(figures));
    return roundFigures(figures);
  }

  /**
   * Reports the figures of the whole measurement.
   *
   * @param remoteSecondsPerMillion the CPU time of the roles that run on other machines
   */
  void addFigures(BenchReport report, Map<String, Double> remoteSecondsPerMillion) {
    Map<String, Double> secondsPerMillion = history.computeSecondsPerMillion(0, Long.MAX_VALUE);
    secondsPerMillion.putAll(remoteSecondsPerMillion);
    report.putFigure("cpu_seconds", roundFigures(usage.getCpuSecondsByRole()));
    report.putFigure("cpu_seconds_per_million_events", roundFigures(secondsPerMillion));
    report.putFigure(
        "node_cpu_seconds_per_million_events", roundFigure(sumNodeRoles(secondsPerMillion)));
    double stealSeconds = ProcessMetrics.readStealSeconds() - startStealSeconds;
    report.putFigure(
        "host_steal_cores", roundFigure(stealSeconds * 1e9 / (System.nanoTime() - startNanos)));
    report.putFigure("resident_mb", usage.getMemoryByRole());
  }

  private void sampleCpuTime(long timeNanos) {
    // An unrelated process may later get the pid of a killed node.
    roleByPid.keySet().removeIf(pid -> ProcessHandle.of(pid).isEmpty());
    long resultCount = resultCounter.getAsLong();
    usage.sampleCpuTime(roleByPid);
    history.addSample(timeNanos, resultCount, usage.getCpuSecondsByRole());
  }

  private static double sumNodeRoles(Map<String, Double> secondsByRole) {
    return Stream.of(NodeRole.values())
        .mapToDouble(role -> secondsByRole.getOrDefault(EnumNames.format(role), 0.0))
        .sum();
  }

  private static Map<String, Double> roundFigures(Map<String, Double> values) {
    Map<String, Double> figures = new TreeMap<>(values);
    figures.replaceAll((_, value) -> roundFigure(value));
    return figures;
  }
}
