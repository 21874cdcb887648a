package io.ecstream.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The JVM options of each role. journal/jvm-options.md has the measurements behind them. */
final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "-Dio.netty.leakDetection.level=disabled",
          "-XX:+ExitOnOutOfMemoryError",
          // The performance counters are a mapped file, and a write to it stalls on a busy disk.
          "-XX:-UsePerfData");

  /** For the roles that commit an event (journal/idle-latency.md). */
  private static final List<String> LOW_LATENCY_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-XX:+AlwaysPreTouch",
          // Compiles a method after 16 calls instead of 256, which a low rate reaches late.
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=10",
          // For the compiled code. The JVM would warn where ZGC's heap cannot have huge pages.
          "-XX:+UseTransparentHugePages",
          "-Xlog:pagesize=off");

  /** For a host with more processors than cores (journal/throughput.md). */
  private static final List<String> SHARED_CORE_OPTIONS =
      List.of(
          // Class metadata at a fixed address stays shared. Freeing private copies of it stalls
          // the whole host when many processors exit at once.
          "-XX:ArchiveRelocationMode=0");

  private static final Set<NodeRole> DATA_ROLES = Set.of(NodeRole.SOURCE, NodeRole.SINK);

  /** With this many cores, a source or sink has all of its transport and worker threads. */
  private static final int FULL_SHARE_CORE_COUNT = 8;

  private static final int MIN_SHARE_CORE_COUNT = 2;

  private static final long MIN_HEAP_MIB = 768;
  private static final long MAX_HEAP_MIB = 3072;

  /** The heaps of a host's sources and sinks together get at most 1/4 of its memory. */
  private static final int MEMORY_PER_HEAP_RATIO = 4;

  /**
   * The young generation (16), the code's own objects (12), waiting pieces (24), frames that are
   * being read or are queued (24), and the scratch space for the widest micro-batch (28).
   */
  private static final long PROCESSOR_BASE_HEAP_MIB = 104;

  /** The reply to a row whose products span every exponent, for any number of features. */
  private static final long MAX_REPLY_BYTES_PER_ROW = 1320;

  /** A product of 8 bytes of a row has up to five terms of 10 bytes. */
  private static final long MAX_REPLY_BYTES = Job.MAX_BATCH_FEATURE_BYTES / 8 * 50;

  /** A reply is serialized from arrays that grow by doubling. */
  private static final int HEAP_PER_REPLY_RATIO = 3;

  private JvmOptions() {}

  /** Returns the options for {@code node}, then those of {@code ECSTREAM_<ROLE>_JAVA_OPTIONS}. */
  static List<String> createOptions(ClusterConfig config, NodeConfig node) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    if (node.role() != NodeRole.PROCESSOR) {
      options.addAll(LOW_LATENCY_OPTIONS);
      options.addAll(
          createThreadPoolOptions(
              Runtime.getRuntime().availableProcessors(),
              countNodesOnHost(config, node, DATA_ROLES)));
    }
    options.addAll(
        switch (node.role()) {
          case CONTROLLER ->
              List.of(
                  "-Xms512m",
                  "-Xmx512m",
                  // Ratis's long, rarely run paths would keep the optimizing compiler busy for
                  // minutes.
                  "-XX:TieredStopAtLevel=1");
          case SOURCE, SINK -> createDataNodeOptions(config, node);
          case PROCESSOR -> createProcessorOptions(config, node);
        });
    options.addAll(getOverrides(node.role()));
    return options;
  }

  /** Returns whether {@code node} is a processor on a host with more processors than cores. */
  static boolean isSharingCores(ClusterConfig config, NodeConfig node) {
    return node.role() == NodeRole.PROCESSOR
        && countNodesOnHost(config, node, Set.of(NodeRole.PROCESSOR))
            > Runtime.getRuntime().availableProcessors();
  }

  static List<String> getOverrides(NodeRole role) {
    String text = System.getenv().getOrDefault("ECSTREAM_" + role + "_JAVA_OPTIONS", "").strip();
    return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
  }

  /**
   * Sizes the thread pools of a node by one source's or sink's share of a small host. Otherwise the
   * compiler and I/O threads of all its nodes queue for the cores (journal/shared-host.md).
   *
   * @param dataNodeCount the number of sources and sinks on the host
   */
  static List<String> createThreadPoolOptions(int hostCoreCount, long dataNodeCount) {
    long coreCount = Math.max(MIN_SHARE_CORE_COUNT, hostCoreCount / Math.max(1, dataNodeCount));
    return coreCount < Math.min(hostCoreCount, FULL_SHARE_CORE_COUNT)
        ? List.of("-XX:ActiveProcessorCount=" + coreCount)
        : List.of();
  }

  private static List<String> createDataNodeOptions(ClusterConfig config, NodeConfig node) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long nodeCount = countNodesOnHost(config, node, DATA_ROLES);
    long heapMib =
        Math.clamp(memoryMib / (MEMORY_PER_HEAP_RATIO * nodeCount), MIN_HEAP_MIB, MAX_HEAP_MIB);
    return List.of(
        "--add-modules=jdk.incubator.vector",
        // The start waits for the compilation of these kernels.
        "-XX:CompileCommand=quiet",
        "-XX:CompileCommand=CompileThresholdScaling,*.VectorKernels::*,0.1",
        // HeapWarmUp expands the heap.
        "-Xms128m",
        "-XX:-ZUncommit",
        "-Xmx" + heapMib + "m");
  }

  private static List<String> createProcessorOptions(ClusterConfig config, NodeConfig node) {
    long processorCount = countNodesOnHost(config, node, Set.of(NodeRole.PROCESSOR));
    int hostCoreCount = Runtime.getRuntime().availableProcessors();
    long coreCount = Math.max(1, hostCoreCount / processorCount);
    List<String> options = new ArrayList<>();
    Collections.addAll(
        options,
        "-XX:+UseSerialGC",
        // Survivor spaces of 4 MB hold the pieces in flight, so that they are not promoted.
        "-Xms32m",
        "-Xmn16m",
        "-XX:SurvivorRatio=2",
        "-XX:TargetSurvivorRatio=90",
        "-Xmx" + computeProcessorHeapMib(config) + "m",
        "-XX:ActiveProcessorCount=" + coreCount,
        "-XX:CICompilerCount=2",
        // A processor wakes with a cold TLB.
        "-XX:+UseTransparentHugePages",
        // Monitor deflation otherwise wakes an idle JVM four times a second.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:AsyncDeflationInterval=0",
        // Returns the memory that the compilers have freed, about 10 MB.
        "-XX:TrimNativeHeapInterval=10000",
        "-XX:ReservedCodeCacheSize=48m");
    options.addAll(createProcessorCompilerOptions());
    if (isSharingCores(config, node)) {
      options.addAll(SHARED_CORE_OPTIONS);
    }
    return options;
  }

  /**
   * Returns the smallest safe maximum: the serial collector expands the heap to its maximum before
   * it collects the old generation, so the maximum is the resident size after a long backlog. It
   * depends only on settings that a job update cannot change.
   */
  private static long computeProcessorHeapMib(ClusterConfig config) {
    long rowCount = Math.ceilDiv(config.job().maxBatchEvents(), config.dataPieceCount());
    long replyBytes = Math.min(MAX_REPLY_BYTES, rowCount * MAX_REPLY_BYTES_PER_ROW);
    return PROCESSOR_BASE_HEAP_MIB + HEAP_PER_REPLY_RATIO * replyBytes / (1 << 20);
  }

  /**
   * Limits the optimizing compiler to the numeric kernels. On the rest it would spend seconds of
   * CPU time in every processor, during the first minute of load (journal/transport.md).
   */
  private static List<String> createProcessorCompilerOptions() {
    return Installation.findLibraryDirectory()
        .map(directory -> directory.resolve("processor-compiler-directives.json"))
        .map(file -> List.of("-XX:CompilerDirectivesFile=" + file))
        .orElse(List.of());
  }

  private static long countNodesOnHost(ClusterConfig config, NodeConfig node, Set<NodeRole> roles) {
    String host = node.getHost();
    return config.nodes().stream()
        .filter(other -> roles.contains(other.role()) && other.getHost().equals(host))
        .count();
  }
}
