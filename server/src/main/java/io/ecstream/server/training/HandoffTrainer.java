package io.ecstream.server.training;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.TrainedModels;
import io.ecstream.server.wire.Trainer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Trains on a holder's labelled rows once the preceding model is here. All sinks get every
 * resulting model, and both holders of the next run get the last.
 *
 * <p>A {@link Handoff} is an immutable value, not a token, so the first copy wins. The sinks also
 * send each run's first model once they have it, so a lost handoff costs one more hop and no
 * timeout.
 */
public final class HandoffTrainer {
  /** One for each dispatch that may be loading at a time. */
  private static final int MAX_MODEL_COUNT = 64;

  private static final int TRAINER_COUNT = 2;

  private record TrainedRun(List<ModelVersion> versions, Handoff next) {}

  private final Environment environment;
  private final Supplier<BatchOrder> getOrder;

  private final LinkedHashMap<Long, ByteString> modelsByBatch = new LinkedHashMap<>();

  /** The model after the last trained run, until the next run is committed. */
  private @Nullable Handoff unsentHandoff;

  public HandoffTrainer(Environment environment, Supplier<BatchOrder> getOrder) {
    this.getOrder = getOrder;
    this.environment = environment;
  }

  public void addModel(Handoff handoff) {
    modelsByBatch.putLast(handoff.getBatch(), handoff.getModel());
    if (modelsByBatch.size() > MAX_MODEL_COUNT) {
      modelsByBatch.pollFirstEntry();
    }
  }

  /**
   * Returns false if the model that scores the first micro-batch is not here. Otherwise trains on a
   * worker, and passes the versions that score {@code run} to {@code completion}.
   */
  public boolean tryTrainRun(TrainingRun run, Consumer<List<ModelVersion>> completion) {
    ByteString startModel = modelsByBatch.get(run.firstBatch());
    if (startModel == null) {
      return false;
    }
    // While the chain is behind, the next run is committed, and the worker sends its model itself.
    List<String> nextTrainerIds = listOtherTrainers(run.firstBatch() + run.rowsByBatch().size());
    environment.computeUpdates(
        () -> trainRun(run, Model.fromBytes(startModel.asReadOnlyByteBuffer()), nextTrainerIds),
        trained -> {
          addModel(trained.next());
          unsentHandoff = nextTrainerIds.isEmpty() ? trained.next() : null;
          poll();
          completion.accept(trained.versions());
        });
    return true;
  }

  public void poll() {
    Handoff handoff = unsentHandoff;
    if (handoff != null && handoff.getBatch() < getOrder.get().getNextBatch()) {
      unsentHandoff = null;
      sendHandoff(handoff, listOtherTrainers(handoff.getBatch()));
    }
  }

  /** Returns no id unless {@code batch} is committed and retained. */
  private List<String> listOtherTrainers(long batch) {
    BatchOrder order = getOrder.get();
    if (batch < order.getCheckpoint().getNextBatch() || batch >= order.getNextBatch()) {
      return List.of();
    }
    return order.getBatch(batch).getRecord().getHolderIdsList().stream()
        .limit(TRAINER_COUNT)
        .filter(holderId -> !holderId.equals(environment.getNodeId()))
        .toList();
  }

  private void sendHandoff(Handoff handoff, List<String> trainerIds) {
    NodeMessage message = NodeMessage.newBuilder().setHandoff(handoff).build();
    trainerIds.forEach(trainerId -> environment.getNetwork().send(trainerId, message));
  }

  private TrainedRun trainRun(TrainingRun run, Model startModel, List<String> nextTrainerIds) {
    TrainedModels.Builder trained =
        TrainedModels.newBuilder()
            .setTrainer(Trainer.TRAINER_HOLDER)
            .setFirstBatch(run.firstBatch());
    VersionListBuilder versions = new VersionListBuilder();
    Model model = startModel;
    for (int index = 0; index < run.rowsByBatch().size(); index++) {
      versions.addBatch(run.firstBatch() + index, model);
      model = run.rowsByBatch().get(index).updateModel(run.learner(), model);
      trained.addNextModels(UnsafeByteOperations.unsafeWrap(model.toBytes()));
    }
    Handoff next =
        Handoff.newBuilder()
            .setBatch(run.firstBatch() + run.rowsByBatch().size())
            .setModel(trained.getNextModelsList().getLast())
            .build();
    // Only this is on the serial path, so it must not queue behind the models for the sinks.
    sendHandoff(next, nextTrainerIds);
    NodeMessage message = NodeMessage.newBuilder().setTrainedModels(trained).build();
    run.sinkIds().forEach(sinkId -> environment.getNetwork().send(sinkId, message));
    return new TrainedRun(versions.build(), next);
  }
}
