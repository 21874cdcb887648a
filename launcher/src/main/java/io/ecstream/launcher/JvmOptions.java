package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The JVM options of each role. journal/jvm-options.md has the measurements behind them. */
final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "-Dio.netty.leakDetection.level=disabled",
          // Ends the process before the next option can write a crash report.
          "-XX:OnOutOfMemoryError=kill -KILL %p",
          // PID 1 ignores that signal, and then exits with 1. ExitOnOutOfMemoryError would exit
          // with
          // 3, which means that a node is removed.
          "-XX:+CrashOnOutOfMemoryError",
          "-XX:-CreateCoredumpOnCrash",
          // The performance counters are a mapped file, and a write to it stalls on a busy disk.
          "-XX:-UsePerfData");

  /** For the roles that commit an event (journal/idle-latency.md). */
  private static final List<String> LOW_LATENCY_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          // Collections of a mostly empty heap took an eighth of a controller's CPU time.
          "-XX:-ZProactive",
          "-XX:+AlwaysPreTouch",
          // Compiles a method after 16 calls instead of 256, which a low rate reaches late.
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=10",
          // Less inlining and earlier compilation: the optimizing compiler needs 25 to 40% less CPU
          // time, and has finished sooner (journal/one-machine.md).
          "-XX:FreqInlineSize=70",
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4MinInvocationThreshold=300",
          // For the compiled code. The JVM would warn where ZGC's heap cannot have huge pages.
          "-XX:+UseTransparentHugePages",
          "-Xlog:pagesize=off");

  /** For the roles that compute on rows. */
  private static final List<String> VECTOR_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          // The start waits for the compilation of these kernels.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,io.ecstream.core.numeric.Vector*::*,0.1");

  /** For a host with more processors than cores (journal/throughput.md). */
  private static final List<String> SHARED_CORE_OPTIONS =
      List.of(
          // Class metadata at a fixed address stays shared. Freeing private copies of it stalls
          // the whole host when many processors exit at once.
          "-XX:ArchiveRelocationMode=0");

  /** With this many cores, a source or sink has all of its transport and worker threads. */
  private static final int FULL_SHARE_CORE_COUNT = 8;

  private static final int MIN_SHARE_CORE_COUNT = 2;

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
  static List<String> createOptions(ClusterConfig config, NodeConfig node, ResourceLimits limits) {
    List<String> options = createDefaultOptions(config, node, limits);
    options.addAll(getOverrides(node.role()));
    return options;
  }

  /** Assumes that all nodes with the host name of {@code node} share {@code limits}. */
  static List<String> createDefaultOptions(
      ClusterConfig config, NodeConfig node, ResourceLimits limits) {
    MemoryBudget budget = new MemoryBudget(limits.memoryMib(), listNodesOnHost(config, node));
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    if (node.role() != NodeRole.PROCESSOR) {
      options.addAll(LOW_LATENCY_OPTIONS);
      options.addAll(createThreadPoolOptions(limits.coreCount(), budget.countDataNodes()));
    }
    if (node.role() != NodeRole.CONTROLLER) {
      options.addAll(VECTOR_OPTIONS);
    }
    options.addAll(
        switch (node.role()) {
          case CONTROLLER -> createControllerOptions(budget.computeHeapMib(node.role()));
          case SOURCE, SINK -> createDataNodeOptions(budget.computeHeapMib(node.role()));
          case PROCESSOR -> createProcessorOptions(config, node, limits);
        });
    return options;
  }

  /** Returns whether {@code node} is a processor on a host with more processors than cores. */
  static boolean isSharingCores(ClusterConfig config, NodeConfig node, ResourceLimits limits) {
    return node.role() == NodeRole.PROCESSOR
        && countProcessorsOnHost(config, node) > limits.coreCount();
  }

  /**
   * Throws if {@code nodes} exceed the memory limit. One whose heap the user sets is not counted.
   */
  static void requireMemory(List<NodeConfig> nodes) {
    new MemoryBudget(
            ResourceLimits.readCurrent().memoryMib(),
            nodes.stream()
                .filter(
                    node ->
                        getOverrides(node.role()).stream()
                            .noneMatch(option -> option.startsWith("-Xmx")))
                .toList())
        .requireFit();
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

  private static List<String> createControllerOptions(long heapMib) {
    return List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m");
  }

  private static List<String> createDataNodeOptions(long heapMib) {
    return List.of(
        // HeapWarmUp expands the heap.
        "-Xms128m", "-XX:-ZUncommit", "-Xmx" + heapMib + "m");
  }

  private static List<String> createProcessorOptions(
      ClusterConfig config, NodeConfig node, ResourceLimits limits) {
    long coreCount = Math.max(1, limits.coreCount() / countProcessorsOnHost(config, node));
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
        // See core.numeric.KernelSelection.
        "-Decstream.vectors.products_only=true",
        // Compiles each loop once, and not again in each caller (journal/unpacking.md).
        "-XX:FreqInlineSize=50",
        // At 100 messages a second, their code would be profiled for 50 s, at twice the cost.
        "-XX:Tier4InvocationThreshold=1000",
        // With a small heap, Netty would allocate and zero a direct buffer for every large read.
        "-Dio.netty.allocator.lowMemory=false",
        // A processor wakes with a cold TLB.
        "-XX:+UseTransparentHugePages",
        // Monitor deflation and the service thread otherwise wake an idle JVM five times a second.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:AsyncDeflationInterval=0",
        "-XX:ServiceThreadCleanupInterval=60000",
        // Returns the memory that the compilers have freed, about 10 MB.
        "-XX:TrimNativeHeapInterval=10000",
        "-XX:ReservedCodeCacheSize=48m");
    options.addAll(createProcessorCompilerOptions());
    if (isSharingCores(config, node, limits)) {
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
   * Limits the optimizing compiler to the path of a message, so that it skips the JDK and parser
   * code that only the start runs (journal/one-machine.md).
   */
  private static List<String> createProcessorCompilerOptions() {
    return Installation.findLibraryDirectory()
        .map(directory -> directory.resolve("processor-compiler-directives.json"))
        .map(file -> List.of("-XX:CompilerDirectivesFile=" + file))
        .orElse(List.of());
  }

  private static long countProcessorsOnHost(ClusterConfig config, NodeConfig node) {
    return listNodesOnHost(config, node).stream()
        .filter(other -> other.role() == NodeRole.PROCESSOR)
        .count();
  }

  private static List<NodeConfig> listNodesOnHost(ClusterConfig config, NodeConfig node) {
    String host = node.getHost();
    return config.nodes().stream().filter(other -> other.getHost().equals(host)).toList();
  }
}
