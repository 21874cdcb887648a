package io.ecstream.launcher;

import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides the memory of a host or container among {@code nodes} (journal/container-limits.md). Each
 * gets its minimum heap and the same fraction of the difference to its preferred heap.
 */
record MemoryBudget(long limitMib, List<NodeConfig> nodes) {
  private static final long MIN_PREFERRED_DATA_HEAP_MIB = 768;
  private static final long MAX_PREFERRED_DATA_HEAP_MIB = 3072;

  /** The sources and sinks together prefer 1/4 of the memory; the page cache uses the rest. */
  private static final int MEMORY_PER_HEAP_RATIO = 4;

  /** {@code fixedMib} is what the process takes beside the heap that this budget sizes. */
  private record Demand(long fixedMib, long minHeapMib, long preferredHeapMib) {
    long getMinTotalMib() {
      return fixedMib + minHeapMib;
    }

    long getOptionalMib() {
      return preferredHeapMib - minHeapMib;
    }
  }

  /** Returns the heap of each controller, source or sink among the nodes. */
  long computeHeapMib(NodeRole role) {
    long optionalMib = sumDemands(Demand::getOptionalMib);
    long spareMib = Math.clamp(limitMib - sumDemands(Demand::getMinTotalMib), 0, optionalMib);
    Demand demand = computeDemand(role);
    return demand.minHeapMib() + demand.getOptionalMib() * spareMib / optionalMib;
  }

  /** Throws {@link ConfigException} if even the minimum heaps exceed the limit. */
  void requireFit() {
    long requiredMib = sumDemands(Demand::getMinTotalMib);
    if (requiredMib > limitMib) {
      throw new ConfigException(
          "%s at least %d MiB of memory, but this host or container has %d MiB; raise the limit, run fewer nodes here, or set -Xmx in ECSTREAM_<ROLE>_JAVA_OPTIONS"
              .formatted(
                  nodes.size() == 1
                      ? "node " + nodes.getFirst().id() + " needs"
                      : nodes.size() + " nodes need",
                  requiredMib,
                  limitMib));
    }
  }

  /** Returns the number of sources and sinks. */
  long countDataNodes() {
    return nodes.stream()
        .filter(node -> node.role() == NodeRole.SOURCE || node.role() == NodeRole.SINK)
        .count();
  }

  private long sumDemands(ToLongFunction<Demand> part) {
    return nodes.stream().map(node -> computeDemand(node.role())).mapToLong(part).sum();
  }

  private Demand computeDemand(NodeRole role) {
    return switch (role) {
      // Each of these three roles holds the metadata, and up to a third of its heap as one message.
      case CONTROLLER -> new Demand(256, 384, 512);
      case SOURCE, SINK -> new Demand(320, 384, computePreferredDataHeapMib());
      // Its heap follows from the job, and is only committed under a backlog.
      case PROCESSOR -> new Demand(96, 0, 0);
    };
  }

  private long computePreferredDataHeapMib() {
    long nodeCount = countDataNodes();
    return Math.clamp(
        limitMib / (MEMORY_PER_HEAP_RATIO * nodeCount),
        MIN_PREFERRED_DATA_HEAP_MIB,
        MAX_PREFERRED_DATA_HEAP_MIB);
  }
}
