package io.ecstream.peer.flink.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Cumulative resource usage at one instant.
 *
 * @param cpuSecondsByName user and system time of each running process
 * @param loopbackBytes bytes sent on the loopback interface by the whole machine, with headers
 * @param writtenBytes bytes of disk-backed page cache that the brokers dirtied; 0 on tmpfs
 * @param stealSeconds CPU time that the hypervisor withheld from the machine
 */
record ResourceSample(
    Map<String, Double> cpuSecondsByName,
    long loopbackBytes,
    long writtenBytes,
    double stealSeconds,
    long clockNanos) {
  /** The first line of /proc/stat has the steal time in this field, in ticks of USER_HZ. */
  private static final int STEAL_FIELD_INDEX = 8;

  private static final double TICKS_PER_SECOND = 100;

  static ResourceSample takeSample() throws IOException {
    Map<String, Double> cpuSecondsByName = new HashMap<>();
    long writtenBytes = 0;
    for (Map.Entry<String, Long> process : Processes.readProcessIds().entrySet()) {
      ProcessHandle.of(process.getValue())
          .flatMap(handle -> handle.info().totalCpuDuration())
          .ifPresent(time -> cpuSecondsByName.put(process.getKey(), time.toNanos() / 1e9));
      if (process.getKey().startsWith("broker")) {
        writtenBytes += readWrittenBytes(process.getValue());
      }
    }
    String loopbackBytes = Files.readString(Path.of("/sys/class/net/lo/statistics/tx_bytes"));
    String stealTicks = Files.readString(Path.of("/proc/stat")).split(" +")[STEAL_FIELD_INDEX];
    return new ResourceSample(
        cpuSecondsByName,
        Long.parseLong(loopbackBytes.strip()),
        writtenBytes,
        Long.parseLong(stealTicks) / TICKS_PER_SECOND,
        System.nanoTime());
  }

  /** Reports the increases since {@code earlier}. A process that has exited is not counted. */
  void addFigures(ObjectNode report, ResourceSample earlier, long eventCount) {
    Map<String, Double> secondsByRole = new TreeMap<>();
    cpuSecondsByName.forEach(
        (name, seconds) ->
            secondsByRole.merge(
                name.replaceAll("-.*", ""),
                seconds - earlier.cpuSecondsByName.getOrDefault(name, 0.0),
                Double::sum));
    ObjectNode cpu = report.putObject("cpu_seconds_per_million_events");
    secondsByRole.forEach(
        (role, seconds) -> cpu.put(role, Math.round(seconds * 1e8 / eventCount) / 100.0));
    report.put("loopback_bytes_per_event", (loopbackBytes - earlier.loopbackBytes) / eventCount);
    report.put("written_bytes_per_event", (writtenBytes - earlier.writtenBytes) / eventCount);
    double stealCores =
        (stealSeconds - earlier.stealSeconds) * 1e9 / (clockNanos - earlier.clockNanos);
    report.put("host_steal_cores", Math.round(stealCores * 100) / 100.0);
  }

  private static long readWrittenBytes(long processId) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(processId), "io")).stream()
        .filter(line -> line.startsWith("write_bytes:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
