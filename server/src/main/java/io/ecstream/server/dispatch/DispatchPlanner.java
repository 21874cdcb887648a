package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.REQUEST_DEDUPLICATION_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.plan.Plan;
import io.ecstream.core.plan.PlanSelector;
import io.ecstream.server.dispatch.DispatchLoader.Options;
import io.ecstream.server.dispatch.DispatchLoader.Purpose;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which micro-batches this holder dispatches. Unless the {@link EarlyDispatcher} has sent a
 * run, its first holder does so unasked at its commit, or once it is in the window of its sink
 * pair. Under {@code handoff} both holders train on it. A sink may request what has not arrived.
 */
final class DispatchPlanner {
  private static final int MAX_COUNTED_BATCHES = 16_384;

  private record ServedAttempt(int attempt, long timeNanos) {}

  private record DeferredRequest(String sinkId, DispatchRequest request, long firstBatch) {}

  private final String nodeId;
  private final Network network;
  private final MetadataReplica replica;
  private final SinkReports reports;
  private final DispatchLoader loader;
  private final EarlyDispatcher earlyDispatcher;
  private final WindowScanner scanner;
  private final boolean isPlanAutomatic;
  private final LinkedHashMap<Long, ServedAttempt> recentAttempts = new LinkedHashMap<>();
  private final Map<Integer, PairWindow> windowsByPair = new HashMap<>();
  private long seenEndBatch;
  private @Nullable DeferredRequest deferredRequest;

  DispatchPlanner(
      String nodeId,
      Network network,
      ClusterConfig config,
      MetadataReplica replica,
      SinkReports reports,
      DispatchLoader loader,
      EarlyDispatcher earlyDispatcher,
      WindowScanner scanner) {
    this.nodeId = nodeId;
    this.network = network;
    this.replica = replica;
    this.reports = reports;
    this.loader = loader;
    this.earlyDispatcher = earlyDispatcher;
    this.scanner = scanner;
    isPlanAutomatic = config.settings().plan() == Plan.AUTO;
  }

  /**
   * While too many requests are in progress, the one for the oldest micro-batch waits, because the
   * output depends on it. The others are dropped, and the sinks repeat them.
   */
  void handleRequest(String sinkId, DispatchRequest request, long nowNanos) {
    serveDeferredRequest(nowNanos);
    if (loader.hasCapacity()) {
      serveRequest(sinkId, request, nowNanos);
    } else if (request.getBatchesCount() > 0) {
      long firstBatch = request.getBatches(0).getBatch();
      if (deferredRequest == null || firstBatch <= deferredRequest.firstBatch()) {
        deferredRequest = new DeferredRequest(sinkId, request, firstBatch);
      }
    }
  }

  private void serveDeferredRequest(long nowNanos) {
    DeferredRequest deferred = deferredRequest;
    if (deferred != null && loader.hasCapacity()) {
      deferredRequest = null;
      serveRequest(deferred.sinkId(), deferred.request(), nowNanos);
    }
  }

  private void serveRequest(String sinkId, DispatchRequest request, long nowNanos) {
    Set<String> suspectedIds = Set.copyOf(request.getSuspectedIdsList());
    ProcessorPool.Choice choice =
        new ProcessorPool.Choice(
            id -> network.isConnected(id) && !suspectedIds.contains(id),
            request.getAvoidedProcessorId());
    if (request.getIsForeign()) {
      loader.dispatchEntries(
          request.getBatchesList(),
          new Options(Purpose.FOREIGN_ROWS, Trainer.TRAINER_SINK, choice, sinkId));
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
    Purpose purpose = request.getAttempt() == 0 ? Purpose.TRAINING_ROWS : Purpose.REPAIR;
    loader.dispatchEntries(entries, new Options(purpose, request.getTrainer(), choice, sinkId));
  }

  void poll(long nowNanos) {
    serveDeferredRequest(nowNanos);
    BatchOrder order = replica.getState().getOrder();
    if (seenEndBatch < order.getNextBatch()) {
      // The entries after a start or a long pause are a backlog, and say nothing about the rate.
      if (seenEndBatch > 0
          && seenEndBatch >= order.getCheckpoint().getNextBatch()
          && order.getNextBatch() - seenEndBatch <= MAX_COUNTED_BATCHES) {
        loader.recordCommits(
            LongStream.range(seenEndBatch, order.getNextBatch())
                .mapToObj(order::getBatch)
                .toList());
      }
      seenEndBatch = order.getNextBatch();
    }
    for (SinkPairState pair : replica.getState().getSinkPairs().listPairs()) {
      pollWindow(pair.getNumber(), order);
    }
  }

  private void pollWindow(int sinkPair, BatchOrder order) {
    PairReports pairReports = reports.getPair(sinkPair);
    PairWindow window = windowsByPair.computeIfAbsent(sinkPair, _ -> new PairWindow(scanner));
    if (!window.followReport(pairReports.getFastest(), order)
        || !window.skipOtherRuns(order, sinkPair, nodeId)) {
      return;
    }
    ProcessorPool.Choice choice = pairReports.createChoice(network);
    if (loader.hasCapacity() && loader.hasProcessors(choice)) {
      dispatchEntries(window.takeNewEntries(order), sinkPair, choice);
    }
  }

  private void dispatchEntries(
      List<OrderedBatch> entries, int sinkPair, ProcessorPool.Choice choice) {
    Trainer trainer = reports.getTrainer();
    List<OrderedBatch> firstEntries = new ArrayList<>();
    List<OrderedBatch> trainedEntries = new ArrayList<>();
    int updateCount = 0;
    for (OrderedBatch entry : entries) {
      updateCount += entry.getLabelledCount() > 0 ? 1 : 0;
      int holderIndex = entry.getRecord().getHolderIdsList().indexOf(nodeId);
      if (entry.getSinkPair() != sinkPair || holderIndex < 0) {
        continue;
      }
      Trainer earlyTrainer = earlyDispatcher.takeTrainer(entry.getBatch());
      if (earlyTrainer == Trainer.TRAINER_NONE && holderIndex == 0) {
        firstEntries.add(entry);
      } else if (earlyTrainer == Trainer.TRAINER_HOLDER
          || (holderIndex == 1 && trainer == Trainer.TRAINER_HOLDER)) {
        trainedEntries.add(entry);
      }
    }
    if (trainer == Trainer.TRAINER_PROCESSORS
        && (updateCount == 0
            || (isPlanAutomatic && updateCount > PlanSelector.MAX_PENDING_UPDATES))) {
      // The sink chose its plan before it saw these entries.
      trainer = Trainer.TRAINER_SINK;
    }
    loader.dispatchEntries(firstEntries, new Options(Purpose.FIRST_DISPATCH, trainer, choice, ""));
    loader.dispatchEntries(
        trainedEntries, new Options(Purpose.SECOND_TRAINER, Trainer.TRAINER_HOLDER, choice, ""));
  }
}
