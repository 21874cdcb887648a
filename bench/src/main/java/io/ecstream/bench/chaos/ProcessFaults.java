package io.ecstream.bench.chaos;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Faults that kill or pause processes. Each returns with its processes running again. */
record ProcessFaults(FaultContext context) {

  /** Fails nodes whose loss the cluster tolerates: output must resume before they rejoin. */
  void failTolerably(List<String> nodeIds, boolean isKill)
      throws IOException, ExecutionException, InterruptedException {
    stopNodes(nodeIds, isKill);
    context.sleepRandomly();
    context.clients().awaitResults();
    restoreNodes(nodeIds);
  }

  /** Fails nodes without which output may wait. */
  void failTemporarily(List<String> nodeIds, boolean isKill)
      throws IOException, InterruptedException {
    stopNodes(nodeIds, isKill);
    context.sleepRandomly();
    restoreNodes(nodeIds);
  }

  void restartInTurn() throws IOException, ExecutionException, InterruptedException {
    List<NodeConfig> nodes = new ArrayList<>(context.getConfig().nodes());
    nodes.removeIf(node -> node.role() == NodeRole.PROCESSOR);
    Collections.shuffle(nodes, context.random());
    List<List<String>> steps = new ArrayList<>();
    nodes.forEach(node -> steps.add(List.of(node.id())));
    List<List<String>> groups = List.copyOf(context.getConfig().getProcessorGroups().values());
    int stepSize = Math.max(1, context.getConfig().parityPieceCount());
    for (int index = 0; index < groups.getFirst().size(); index += stepSize) {
      int firstIndex = index;
      steps.add(
          groups.stream()
              .flatMap(group -> group.stream().skip(firstIndex).limit(stepSize))
              .toList());
    }
    for (List<String> nodeIds : steps) {
      stopNodes(nodeIds, /* isKill= */ true);
      restoreNodes(nodeIds);
      context.probe().awaitRecovery();
      // Where nodes start slowly, the audit's own subscription would reach the backlog bound.
      if (context.probe().readBacklogBytes()
          > context.getConfig().settings().maxBacklogBytes() / 2) {
        context.audit().compareAndRetainAgain();
      }
    }
  }

  void stopNodes(List<String> nodeIds, boolean isKill) throws IOException, InterruptedException {
    context.reportAction(isKill ? "kill" : "pause", nodeIds);
    if (isKill) {
      context.cluster().killNodes(nodeIds);
    } else {
      context.cluster().pauseNodes(nodeIds);
    }
  }

  void restoreNodes(List<String> nodeIds) throws IOException, InterruptedException {
    context.cluster().resumeNodes(nodeIds);
    context.cluster().startNodes(nodeIds);
  }
}
