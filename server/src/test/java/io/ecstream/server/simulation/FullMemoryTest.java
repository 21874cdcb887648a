package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sources and sinks have heaps so small that the reserve of a queue holds one micro-batch. */
final class FullMemoryTest {
  private static final long HEAP_BYTES = 64 << 10;
  private static final List<String> NODE_IDS = List.of("source-0", "source-1", "sink-0", "sink-1");

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 2_000_000);

  @Test
  void aFullAccountStillDrainsThroughAnOutageAndThenReleasesEveryQueue() {
    for (String nodeId : NODE_IDS) {
      run.cluster.getNode(nodeId).setHeapBytes(HEAP_BYTES);
      run.cluster.getNode(nodeId).restart();
      getMemory(nodeId).getBudget(MemoryUse.CLIENTS).addBytes(HEAP_BYTES);
      run.runForMillis(2000);
    }
    long startOffset = run.getOrder().getNextOffset();
    Runnable heal =
        run.cluster.network.addPartition((senderId, _) -> senderId.startsWith("processor"));
    run.runForMillis(2000);
    heal.run();

    run.finishInput();
    run.consumeAllResults();

    assertThat(run.getOrder().getNextOffset()).isGreaterThan(startOffset);
    run.runForMillis(15_000);
    for (String nodeId : NODE_IDS) {
      for (MemoryUse use :
          EnumSet.complementOf(EnumSet.of(MemoryUse.METADATA, MemoryUse.CLIENTS))) {
        assertThat(getMemory(nodeId).getBudget(use).getUsedBytes())
            .as("%s of %s", use, nodeId)
            .isZero();
      }
    }
  }

  private MemoryAccount getMemory(String nodeId) {
    return run.cluster.getNode(nodeId).findInstance().orElseThrow().process().getMemory();
  }
}
