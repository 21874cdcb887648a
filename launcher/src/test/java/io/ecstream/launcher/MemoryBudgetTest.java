package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Adds a sink's direct memory to the heap that it gets in a container (journal/memory-account.md).
 */
class MemoryBudgetTest {
  private static final long IDLE_PROCESS_MIB = 165;

  /** The subscribers' buffers and pools, and the partly received requests. */
  private static final double MAX_DIRECT_MEMORY_PER_HEAP = 0.7;

  @ParameterizedTest
  @ValueSource(longs = {2048, 4096, 12_288, 1 << 20})
  void aSinkAtAllItsLimitsFitsTheRecommendedMemory(long limitMib) {
    assertThat(computePeakMib(limitMib)).isLessThan(limitMib);
  }

  @Test
  @ExpectedFailure("the least memory has room for the heap, but not for all direct memory")
  void aSinkAtAllItsLimitsFitsTheLeastMemory() {
    assertThat(computePeakMib(704)).isLessThan(704);
  }

  private static long computePeakMib(long limitMib) {
    NodeConfig sink =
        new NodeConfig(
            "sink-0",
            NodeRole.SINK,
            "sink:7400",
            "sink:7401",
            null,
            Path.of("data"),
            null,
            null,
            null);
    long heapMib = new MemoryBudget(limitMib, List.of(sink)).computeHeapMib(NodeRole.SINK);
    return IDLE_PROCESS_MIB + Math.round((double) heapMib * (1 + MAX_DIRECT_MEMORY_PER_HEAP));
  }
}
