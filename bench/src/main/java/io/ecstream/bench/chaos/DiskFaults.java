package io.ecstream.bench.chaos;

import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Faults that lose or damage a node's data. So that the data is still needed, results are retained
 * by the audit, and payload by pausing the processors.
 */
record DiskFaults(FaultContext context, ProcessFaults processes) {
  /** Skips the segment header, which has a second copy. */
  private static final int FIRST_RECORD_POSITION = 4096;

  private static final int FLIPS_PER_SEGMENT = 8;

  void loseDisk() throws IOException, InterruptedException {
    context.audit().retainResults();
    context.sleepRandomly();
    restartWithEmptyDisk(context.chooseNode(context.chooseStatefulRole()));
  }

  void restoreOldDisk() throws IOException, ExecutionException, InterruptedException {
    context.audit().retainResults();
    List<String> nodeIds = List.of(context.chooseNode(context.chooseStatefulRole()));
    Path directory = getDataDirectory(nodeIds.getFirst());
    Path copy = directory.resolveSibling(directory.getFileName() + ".old");
    processes.stopNodes(nodeIds, /* isKill= */ true);
    PathUtils.copyDirectory(directory, copy);
    processes.restoreNodes(nodeIds);
    context.probe().awaitRecovery();
    context.sleepRandomly();
    processes.stopNodes(nodeIds, /* isKill= */ true);
    context.reportAction("restore an old disk of", nodeIds);
    PathUtils.deleteDirectory(directory);
    Files.move(copy, directory);
    processes.restoreNodes(nodeIds);
  }

  void loseDisksInTurn() throws IOException, ExecutionException, InterruptedException {
    NodeRole role = context.chooseStatefulRole();
    List<String> pausedIds = retainDataOf(role);
    for (String nodeId : shuffleNodes(role)) {
      restartWithEmptyDisk(nodeId);
      context.probe().awaitRecovery(nodeId);
    }
    processes.restoreNodes(pausedIds);
  }

  /** Once the peer's disk is lost too, the run continues only if the damage was repaired. */
  void flipBits() throws IOException, ExecutionException, InterruptedException {
    NodeRole role = context.chooseElement(List.of(NodeRole.SOURCE, NodeRole.SINK));
    List<String> pausedIds = retainDataOf(role);
    List<String> nodeIds = shuffleNodes(role);
    List<String> damagedIds = nodeIds.subList(0, 1);
    processes.stopNodes(damagedIds, /* isKill= */ true);
    context.reportAction("flip bits in every segment of", damagedIds);
    try (Stream<Path> files = Files.list(getDataDirectory(nodeIds.getFirst()))) {
      for (Path file : files.filter(file -> file.toString().endsWith(".segment")).toList()) {
        flipBitsOfSegment(file);
      }
    }
    processes.restoreNodes(damagedIds);
    context.probe().awaitRecovery(nodeIds.getFirst());
    restartWithEmptyDisk(nodeIds.get(1));
    processes.restoreNodes(pausedIds);
  }

  /** Returns the processors that were paused to retain the payload. */
  private List<String> retainDataOf(NodeRole role)
      throws IOException, ExecutionException, InterruptedException {
    context.audit().retainResults();
    List<String> pausedIds = List.of();
    if (role == NodeRole.SOURCE) {
      pausedIds = context.getConfig().getNodeIds(NodeRole.PROCESSOR);
      processes.stopNodes(pausedIds, /* isKill= */ false);
      context.clients().awaitAcknowledgements();
    }
    context.sleepRandomly();
    return pausedIds;
  }

  private void restartWithEmptyDisk(String nodeId) throws IOException, InterruptedException {
    List<String> nodeIds = List.of(nodeId);
    processes.stopNodes(nodeIds, /* isKill= */ true);
    context.reportAction("empty the disk of", nodeIds);
    PathUtils.deleteDirectory(getDataDirectory(nodeId));
    processes.restoreNodes(nodeIds);
  }

  /** Chooses positions below the last nonzero byte, so that they are likely to lie in records. */
  private void flipBitsOfSegment(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int endPosition = content.length;
    while (endPosition > FIRST_RECORD_POSITION && content[endPosition - 1] == 0) {
      endPosition--;
    }
    if (endPosition > FIRST_RECORD_POSITION) {
      for (int flip = 0; flip < FLIPS_PER_SEGMENT; flip++) {
        int position = context.random().nextInt(FIRST_RECORD_POSITION, endPosition);
        content[position] ^= (byte) (1 << context.random().nextInt(Byte.SIZE));
      }
      Files.write(file, content);
    }
  }

  private List<String> shuffleNodes(NodeRole role) {
    List<String> nodeIds = new ArrayList<>(context.getConfig().getNodeIds(role));
    Collections.shuffle(nodeIds, context.random());
    return nodeIds;
  }

  private Path getDataDirectory(String nodeId) {
    return context.getConfig().getNode(nodeId).dataDirectory();
  }
}
