package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.CHAIN_WAIT_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.server.dispatch.DispatchEncoder.LoadedBatch;
import io.ecstream.server.dispatch.DispatchLoader.Purpose;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.payload.HashedRows;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.training.HandoffTrainer;
import io.ecstream.server.training.TrainingRun;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each loaded dispatch through its steps, on workers: send the manifests; get the model
 * versions, from either sink or by training here; send the pieces with those versions. A dispatch
 * that waits may be evicted, and a sink then requests it again.
 */
final class Dispatcher {
  private record Content(List<LoadedBatch> batches, @Nullable TrainingRun trainingRun) {}

  private static final class WaitingDispatch {
    final Dispatch dispatch;
    final boolean isRequested;
    final long byteCount;
    final long startNanos;
    @Nullable Content content;
    @Nullable List<ModelVersion> versions;
    boolean isTraining;

    WaitingDispatch(Dispatch dispatch, boolean isRequested, long byteCount, long startNanos) {
      this.dispatch = dispatch;
      this.isRequested = isRequested;
      this.byteCount = byteCount;
      this.startNanos = startNanos;
    }
  }

  private final Environment environment;

  private final DispatchEncoder encoder;
  private final ManifestSender manifestSender;
  private final HandoffTrainer trainer;
  private final Supplier<BatchOrder> getOrder;
  private final List<WaitingDispatch> waitingDispatches = new ArrayList<>();

  Dispatcher(
      Environment environment,
      ClusterConfig config,
      JobCatalog jobs,
      Supplier<BatchOrder> getOrder) {
    this.getOrder = getOrder;
    this.environment = environment;

    encoder = new DispatchEncoder(environment.getNetwork(), jobs, config.dataPieceCount());
    manifestSender = new ManifestSender(environment.getNetwork());
    trainer = new HandoffTrainer(environment, getOrder);
  }

  /** Returns whether labelled rows have waited long for the model of the preceding run. */
  boolean isUpdateChainBehind(long nowNanos) {
    for (WaitingDispatch waiting : waitingDispatches) {
      if (waiting.dispatch.trainer() == Trainer.TRAINER_HOLDER
          && !waiting.isRequested
          && !waiting.isTraining
          && nowNanos - waiting.startNanos > CHAIN_WAIT_TIMEOUT_NANOS) {
        return true;
      }
    }
    return false;
  }

  void reportMissingBatches(List<Long> batches, List<String> sinkIds) {
    manifestSender.sendMissingBatches(batches, sinkIds);
  }

  void startDispatch(
      Dispatch dispatch, Purpose purpose, Map<RecordId, ByteString> payloads, long byteCount) {
    WaitingDispatch waiting =
        new WaitingDispatch(
            dispatch, purpose == Purpose.REPAIR, byteCount, environment.getNanoTime());
    if (purpose.sendsPieces() || purpose == Purpose.SECOND_TRAINER) {
      addWaitingDispatch(waiting);
    }
    if (dispatch.trainer() == Trainer.TRAINER_PROCESSORS) {
      waiting.versions = List.of();
    }
    compute(
        byteCount,
        () -> {
          List<LoadedBatch> batches = encoder.loadBatches(dispatch, payloads);
          if (purpose != Purpose.SECOND_TRAINER) {
            manifestSender.sendManifests(dispatch, batches);
          }
          return new Content(
              clearHashedColumns(batches, dispatch),
              dispatch.trainer() == Trainer.TRAINER_HOLDER
                  ? DispatchEncoder.createTrainingRun(dispatch, batches)
                  : null);
        },
        content -> {
          waiting.content = content;
          advanceDispatch(waiting);
        });
  }

  /** Sends the manifests and the pieces of an early dispatch, and then runs {@code completion}. */
  void sendEarlyDispatch(
      Dispatch dispatch, Map<RecordId, ByteString> payloads, long byteCount, Runnable completion) {
    compute(
        byteCount,
        () -> {
          List<LoadedBatch> batches = encoder.loadBatches(dispatch, payloads);
          manifestSender.sendManifests(dispatch, batches);
          encoder.sendPieces(dispatch, clearHashedColumns(batches, dispatch), List.of());
          return dispatch;
        },
        _ -> completion.run());
  }

  private static List<LoadedBatch> clearHashedColumns(
      List<LoadedBatch> batches, Dispatch dispatch) {
    return batches.stream()
        .map(
            batch ->
                new LoadedBatch(
                    batch.entry(),
                    batch.resultColumns(),
                    HashedRows.clearHashedColumns(batch.rows(), dispatch.learner())))
        .toList();
  }

  /** Takes the answer of the first sink. */
  void handleVersions(ModelVersions versions) {
    for (WaitingDispatch waiting : List.copyOf(waitingDispatches)) {
      if (waiting.dispatch.id() == versions.getDispatchId() && waiting.versions == null) {
        waiting.versions = versions.getVersionsList();
        advanceDispatch(waiting);
      }
    }
  }

  void handleHandoff(Handoff handoff) {
    trainer.addModel(handoff);
    advanceDispatchesAt(handoff.getBatch());
  }

  /** {@code getScoredBatch} returns the first micro-batch without results at a sink pair. */
  void poll(IntToLongFunction getScoredBatch, long nowNanos) {
    long checkpointBatch = getOrder.get().getCheckpoint().getNextBatch();
    waitingDispatches.removeIf(
        waiting ->
            waiting.dispatch.getEndBatch()
                    <= (waiting.isRequested
                        ? checkpointBatch
                        : getScoredBatch.applyAsLong(waiting.dispatch.getSinkPair()))
                || nowNanos - waiting.startNanos > PIECE_TIMEOUT_NANOS);
    chargeWaitingDispatches();
    trainer.poll();
  }

  /** Replaces the dispatches that {@code added} repeats, and evicts those that are needed last. */
  private void addWaitingDispatch(WaitingDispatch added) {
    if (!added.dispatch.processorIds().isEmpty()) {
      waitingDispatches.removeIf(
          waiting ->
              waiting.content != null
                  && !waiting.isTraining
                  && waiting.dispatch.getFirstBatch() >= added.dispatch.getFirstBatch()
                  && waiting.dispatch.getEndBatch() <= added.dispatch.getEndBatch());
    }
    waitingDispatches.add(added);
    waitingDispatches.sort(Comparator.comparingLong(waiting -> waiting.dispatch.getFirstBatch()));
    MemoryBudget budget = chargeWaitingDispatches();
    while (budget.getFreeBytes() < 0 && waitingDispatches.size() > 1) {
      budget.addBytes(-waitingDispatches.removeLast().byteCount);
    }
  }

  private MemoryBudget chargeWaitingDispatches() {
    MemoryBudget budget = environment.getMemory().getBudget(MemoryUse.WAITING_DISPATCHES);
    budget.setBytes(waitingDispatches.stream().mapToLong(waiting -> waiting.byteCount).sum());
    return budget;
  }

  private void advanceDispatchesAt(long firstBatch) {
    List.copyOf(waitingDispatches).stream()
        .filter(waiting -> waiting.dispatch.getFirstBatch() == firstBatch)
        .forEach(this::advanceDispatch);
  }

  private void advanceDispatch(WaitingDispatch waiting) {
    Content content = waiting.content;
    List<ModelVersion> versions = waiting.versions;
    if (content == null || !waitingDispatches.contains(waiting)) {
      return;
    }
    if (versions != null) {
      waitingDispatches.remove(waiting);
      if (!waiting.dispatch.processorIds().isEmpty()) {
        compute(
            waiting.byteCount,
            () -> {
              encoder.sendPieces(waiting.dispatch, content.batches(), versions);
              return versions;
            },
            _ -> {});
      }
    } else if (content.trainingRun() != null && !waiting.isTraining) {
      waiting.isTraining =
          trainer.tryTrainRun(
              content.trainingRun(),
              trainedVersions -> {
                // The chain is serial, so the next run's training goes before these pieces.
                advanceDispatchesAt(waiting.dispatch.getEndBatch());
                waiting.versions = trainedVersions;
                advanceDispatch(waiting);
              });
    }
  }

  private <T> void compute(long byteCount, Supplier<T> task, Consumer<T> completion) {
    MemoryBudget budget = environment.getMemory().getBudget(MemoryUse.LOADED_PAYLOADS);
    budget.addBytes(byteCount);
    environment.compute(
        task,
        result -> {
          budget.addBytes(-byteCount);
          completion.accept(result);
        });
  }
}
