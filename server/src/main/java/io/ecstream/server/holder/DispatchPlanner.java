package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.REQUEST_DEDUPLICATION_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.plan.Plan;
import io.ecstream.core.plan.PlanSelector;
import io.ecstream.server.holder.DispatchLoader.Purpose;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Decides which micro-batches this holder dispatches. The first holder of a run sends it unasked at
 * its commit, or once it is in the window of the faster sink, and under {@code handoff} the second
 * holder also trains on it. Either sink may request what has not arrived.
 */
final class DispatchPlanner {
  private record ServedAttempt(int attempt, long timeNanos) {}

  private final String nodeId;
  private final Network network;
  private final MetadataReplica replica;
  private final SinkReports reports;
  private final DispatchLoader loader;
  private final BatchMemory memory;
  private final boolean isPlanAutomatic;
  private final LinkedHashMap<Long, ServedAttempt> recentAttempts = new LinkedHashMap<>();
  private SinkProgress window = SinkProgress.getDefaultInstance();
  private long nextBatch;
  private long seenEndBatch;

  /** The end of the order at which {@code window} was found full. */
  private long fullAtEndBatch = -1;

  DispatchPlanner(
      String nodeId,
      Network network,
      ClusterConfig config,
      MetadataReplica replica,
      SinkReports reports,
      DispatchLoader loader) {
    this.nodeId = nodeId;
    this.network = network;
    this.replica = replica;
    this.reports = reports;
    this.loader = loader;
    memory = new BatchMemory(replica.getJobs(), config.dataPieceCount());
    isPlanAutomatic = config.settings().plan() == Plan.AUTO;
  }

  /** Drops the request if too many are in progress; the sink then repeats it. */
  void handleRequest(DispatchRequest request, long nowNanos) {
    if (!loader.hasCapacity()) {
      return;
    }
    while (!recentAttempts.isEmpty()
        && nowNanos - recentAttempts.firstEntry().getValue().timeNanos()
            > REQUEST_DEDUPLICATION_TIMEOUT_NANOS) {
      recentAttempts.pollFirstEntry();
    }
    List<OrderedBatch> entries = new ArrayList<>();
    for (OrderedBatch entry : request.getBatchesList()) {
      ServedAttempt served = recentAttempts.get(entry.getBatch());
      if (served == null || served.attempt() != request.getAttempt()) {
        recentAttempts.putLast(entry.getBatch(), new ServedAttempt(request.getAttempt(), nowNanos));
        entries.add(entry);
      }
    }
    Set<String> suspectedIds = Set.copyOf(request.getSuspectedIdsList());
    loader.dispatchEntries(
        entries,
        request.getAttempt() == 0 ? Purpose.TRAINING_ROWS : Purpose.REPAIR,
        request.getTrainer(),
        new ProcessorPool.Choice(
            id -> network.isConnected(id) && !suspectedIds.contains(id),
            request.getAvoidedProcessorId()));
  }

  @SuppressWarnings("ReferenceEquality") // Each report is another object.
  void poll() {
    BatchOrder order = replica.getState().getOrder();
    if (seenEndBatch < order.getNextBatch()) {
      // The first entries after a start are a backlog, and say nothing about the rate.
      if (seenEndBatch > 0 && seenEndBatch >= order.getCheckpoint().getNextBatch()) {
        loader.recordCommits(
            LongStream.range(seenEndBatch, order.getNextBatch())
                .mapToObj(order::getBatch)
                .toList());
      }
      seenEndBatch = order.getNextBatch();
    }
    SinkProgress fastest = reports.getFastest();
    if (fastest != window) {
      if (fastest.getNextBatch() < window.getNextBatch()) {
        // The sink that was ahead has failed, and the other has missed these dispatches.
        nextBatch = fastest.getNextBatch();
      }
      window = fastest;
      fullAtEndBatch = -1;
    }
    long startBatch = Math.max(window.getNextBatch(), order.getCheckpoint().getNextBatch());
    nextBatch = Math.max(nextBatch, startBatch);
    if (nextBatch >= order.getNextBatch() || fullAtEndBatch == order.getNextBatch()) {
      return;
    }
    ProcessorPool.Choice choice =
        new ProcessorPool.Choice(id -> network.isConnected(id) && !reports.isSuspected(id), "");
    if (loader.hasCapacity() && loader.hasProcessors(choice)) {
      dispatchUpTo(order, findWindowEnd(order, startBatch), choice);
      fullAtEndBatch = order.getNextBatch();
    }
  }

  private long findWindowEnd(BatchOrder order, long startBatch) {
    long endBatch = startBatch;
    long maxEndBatch = Math.min(order.getNextBatch(), startBatch + window.getWindowBatches());
    for (long bytes = 0; endBatch < maxEndBatch && bytes < window.getWindowBytes(); endBatch++) {
      bytes += memory.computeBytes(order.getBatch(endBatch));
    }
    return endBatch;
  }

  private void dispatchUpTo(BatchOrder order, long endBatch, ProcessorPool.Choice choice) {
    List<OrderedBatch> firstEntries = new ArrayList<>();
    List<OrderedBatch> secondEntries = new ArrayList<>();
    int updateCount = 0;
    for (; nextBatch < endBatch; nextBatch++) {
      OrderedBatch entry = order.getBatch(nextBatch);
      int holderIndex = entry.getRecord().getHolderIdsList().indexOf(nodeId);
      if (holderIndex == 0 || holderIndex == 1) {
        (holderIndex == 0 ? firstEntries : secondEntries).add(entry);
      }
      updateCount += entry.getLabelledCount() > 0 ? 1 : 0;
    }
    Trainer trainer = window.getTrainer();
    if (trainer == Trainer.TRAINER_PROCESSORS
        && (updateCount == 0
            || (isPlanAutomatic && updateCount > PlanSelector.MAX_PENDING_UPDATES))) {
      // The sink chose its plan before it saw these entries.
      trainer = Trainer.TRAINER_SINK;
    }
    loader.dispatchEntries(firstEntries, Purpose.FIRST_DISPATCH, trainer, choice);
    if (trainer == Trainer.TRAINER_HOLDER) {
      loader.dispatchEntries(secondEntries, Purpose.SECOND_TRAINER, trainer, choice);
    }
  }
}
