package io.ecstream.server.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * CPU and memory of this process. Micrometer's JVM binders are not used because they load JMX, in
 * each of hundreds of processors, and do not report resident memory.
 */
public final class ProcessMetrics {
  private static final String RESIDENT_MEMORY_KEY = "VmRSS:";

  /** The first line of /proc/stat has the steal time in this field, in ticks of USER_HZ. */
  private static final int STEAL_FIELD_INDEX = 8;

  private static final double TICKS_PER_SECOND = 100;

  private ProcessMetrics() {}

  public static void registerMeters(MeterRegistry registry) {
    Runtime runtime = Runtime.getRuntime();
    FunctionCounter.builder("process.cpu", runtime, _ -> readCpuSeconds())
        .description("User and system CPU time")
        .baseUnit("seconds")
        .register(registry);
    FunctionCounter.builder("host.cpu.steal", runtime, _ -> readStealSeconds())
        .description("CPU time that the hypervisor withheld from this machine")
        .baseUnit("seconds")
        .register(registry);
    registerByteGauge(
        registry,
        "process.resident.memory",
        "Resident memory",
        () -> readResidentBytes(ProcessHandle.current().pid()));
    registerByteGauge(
        registry,
        "jvm.heap.used",
        "Heap in use, garbage included",
        () -> runtime.totalMemory() - runtime.freeMemory());
    registerByteGauge(registry, "jvm.heap.max", "Heap limit", runtime::maxMemory);
    if (ByteBufAllocator.DEFAULT instanceof ByteBufAllocatorMetricProvider allocator) {
      registerByteGauge(
          registry,
          "netty.direct.memory",
          "Direct memory of the network buffer pool",
          () -> allocator.metric().usedDirectMemory());
    }
  }

  private static void registerByteGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).baseUnit("bytes").register(registry);
  }

  private static double readCpuSeconds() {
    return ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .map(duration -> duration.toNanos() / 1e9)
        .orElse(0.0);
  }

  /** Returns the sum over the machine's cores, or NaN on a system without {@code /proc}. */
  public static double readStealSeconds() {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return Long.parseLong(reader.readLine().split(" +", -1)[STEAL_FIELD_INDEX])
          / TICKS_PER_SECOND;
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  /** Returns NaN if the process has exited, and on a system without {@code /proc}. */
  public static double readResidentBytes(long pid) {
    Path statusFile = Path.of("/proc", Long.toString(pid), "status");
    try {
      for (String line : Files.readAllLines(statusFile, StandardCharsets.ISO_8859_1)) {
        if (line.startsWith(RESIDENT_MEMORY_KEY)) {
          return 1024.0 * Long.parseLong(line.replaceAll("\\D", ""));
        }
      }
      return Double.NaN;
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
