package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.storage.Disk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Segments whose first record is damaged, and whose header stays unreadable after a rewrite. */
final class LostSegmentHeaderTest {
  private static final long TWO_SCRUB_PASSES_MILLIS = 70_000;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);

  @Test
  void resultsMoveToAnotherSegment() throws IOException {
    SimulatedNode sink = retainResults();
    damageSegments(sink, "result", /* damagesFirstRecord= */ true);

    run.runForMillis(TWO_SCRUB_PASSES_MILLIS);

    sink.crash();
    run.destroyNode(run.cluster.getNode("sink-0"));
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @Test
  void resultsThatCannotMoveAreNoCopyButRemainReadable() throws IOException {
    SimulatedNode sink = retainResults();
    run.destroyNode(run.cluster.getNode("sink-0"));
    damageSegments(sink, "result", /* damagesFirstRecord= */ false);
    sink.getDisk().setFailureProbabilities(1, 0);

    run.runForMillis(TWO_SCRUB_PASSES_MILLIS);

    assertThat(run.cluster.history.getState().getSyncedOffset("sink-1", 0))
        .isLessThan(run.getOrder().getNextOffset());
    run.consumeAllResults();
  }

  @Test
  void payloadMovesToAnotherSegment() throws IOException {
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(600);
    run.finishInput();
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::crash);
    SimulatedNode source = run.cluster.getNode("source-0");
    damageSegments(source, "payload", /* damagesFirstRecord= */ true);

    run.runForMillis(TWO_SCRUB_PASSES_MILLIS);

    source.crash();
    run.destroyNode(run.cluster.getNode("source-1"));
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  /** Returns sink-1. Only the sinks have the retained results. */
  private SimulatedNode retainResults() {
    run.subscriber.setReading(false);
    run.runForMillis(1200);
    run.finishInput();
    run.runForMillis(2000);
    run.cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::crash);
    return run.cluster.getNode("sink-1");
  }

  /** Leaves the spare segments, which have only zeros, intact. */
  private static void damageSegments(SimulatedNode node, String logName, boolean damagesFirstRecord)
      throws IOException {
    node.markDamaged();
    SimulatedDisk disk = node.getDisk();
    for (String fileName : disk.listFiles()) {
      if (fileName.startsWith(logName) && disk.read(fileName, 0, 1).byteAt(0) != 0) {
        disk.markSectorUnreadable(fileName, 0);
        if (damagesFirstRecord) {
          disk.flipBit(fileName, Disk.BLOCK_BYTES * Byte.SIZE);
        }
      }
    }
  }
}
