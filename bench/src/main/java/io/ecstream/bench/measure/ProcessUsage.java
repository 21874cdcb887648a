package io.ecstream.bench.measure;

import io.ecstream.server.monitoring.ProcessMetrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * CPU time and resident memory of local processes, by role, from the first sample on. A process
 * that exits counts up to its last sample. Memory is read from Linux's /proc, and is 0 elsewhere.
 */
public final class ProcessUsage {
  /** The resident memory of the largest process of a role, in MB of 2^20 bytes. */
  public record ResidentMemory(double start, double end, double max) {}

  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
  private final Map<String, ResidentMemory> memoryByRole = new TreeMap<>();
  private boolean hasBaseline;

  public synchronized void sampleCpuTime(Map<Long, String> roleByPid) {
    roleByPid.forEach(
        (pid, role) -> readCpuNanos(pid).ifPresent(cpuNanos -> addCpuTime(pid, role, cpuNanos)));
    hasBaseline = true;
  }

  public synchronized void sampleMemory(Map<Long, String> roleByPid) {
    Map<String, Double> megabytesByRole = new HashMap<>();
    roleByPid.forEach(
        (pid, role) -> megabytesByRole.merge(role, readResidentMegabytes(pid), Math::max));
    megabytesByRole.forEach(
        (role, megabytes) ->
            memoryByRole.merge(
                role,
                new ResidentMemory(megabytes, megabytes, megabytes),
                (earlier, _) ->
                    new ResidentMemory(
                        earlier.start(), megabytes, Math.max(earlier.max(), megabytes))));
  }

  public synchronized Map<String, Double> getCpuSecondsByRole() {
    return new TreeMap<>(cpuSecondsByRole);
  }

  public synchronized Map<String, ResidentMemory> getMemoryByRole() {
    return new TreeMap<>(memoryByRole);
  }

  private void addCpuTime(long pid, String role, long cpuNanos) {
    long earlierNanos = cpuNanosByPid.getOrDefault(pid, hasBaseline ? 0 : cpuNanos);
    cpuNanosByPid.put(pid, cpuNanos);
    cpuSecondsByRole.merge(role, (cpuNanos - earlierNanos) / 1e9, Double::sum);
  }

  /** Reads /proc/PID/stat through the JDK, which is empty for a process that has exited. */
  public static Optional<Long> readCpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toNanos);
  }

  private static double readResidentMegabytes(long pid) {
    // Rounding turns the NaN of an exited process into 0.
    return (double) Math.round(ProcessMetrics.readResidentBytes(pid) / (1 << 20));
  }
}
