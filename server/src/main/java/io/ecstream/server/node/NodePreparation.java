package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.core.KernelWarmUp;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Job;
import io.ecstream.server.consensus.ElectionWarmUp;
import io.ecstream.server.source.SourceWarmUp;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The work that a node completes before it listens, because each part would otherwise stall it
 * under load. The tasks run concurrently with each other and with the construction of the role.
 */
final class NodePreparation {
  private NodePreparation() {}

  static CompletableFuture<Void> startTasks(ClusterConfig config, NodeConfig node) {
    Executor executor = task -> Thread.ofPlatform().name("preparation").daemon().start(task);
    return CompletableFuture.allOf(
        listTasks(config, node).stream()
            .map(task -> CompletableFuture.runAsync(task, executor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static List<Runnable> listTasks(ClusterConfig config, NodeConfig node) {
    Job job = config.job();
    ErasureCode code = ErasureCode.of(config.dataPieceCount(), config.parityPieceCount());
    return switch (node.role()) {
      case CONTROLLER -> List.of(ElectionWarmUp::warmUpElections);
      case PROCESSOR -> List.of(() -> KernelWarmUp.warmUpProcessor(job, code));
      case SOURCE ->
          List.of(
              HeapWarmUp::expandHeap,
              () -> KernelWarmUp.warmUpEncoder(job, code),
              () -> SourceWarmUp.warmUpRequestPath(code));
      case SINK ->
          List.of(
              HeapWarmUp::expandHeap,
              () -> KernelWarmUp.warmUpEncoder(job, code),
              () -> KernelWarmUp.warmUpDecoder(job, code));
    };
  }
}
