package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.training.VersionListBuilder;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.TrainedModels;
import io.ecstream.server.wire.Trainer;
import io.ecstream.server.wire.TrainingAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The work of a sink in the training pair: once the update chain has passed a dispatch, sends the
 * versions to its holder and the models to the sinks that lack its labelled rows. Both sinks of the
 * pair do so, and the first copy wins.
 */
final class ModelPublisher {
  /** A dispatch whose models this sink is to send. */
  static final class Publication {
    private final String holderId;
    private final long dispatchId;
    private final TrainingAssignment assignment;

    /** False where a decoding sink sends the versions, through its {@link ModelSender}. */
    private final boolean includesVersions;

    private final long updateCount;
    private final List<BatchTask> updates = new ArrayList<>();

    Publication(String holderId, Manifests manifests) {
      this.holderId = holderId;
      dispatchId = manifests.getDispatchId();
      assignment = manifests.getTraining();
      includesVersions = manifests.getProcessorIdsCount() == 0 && !manifests.hasEarlyBinding();
      updateCount = manifests.getManifestsList().stream().filter(Manifest::hasTrainingRows).count();
    }
  }

  private final Network network;

  /** The publications whose updates have all been in the window. */
  private final List<Publication> publications = new ArrayList<>();

  ModelPublisher(Network network) {
    this.network = network;
  }

  /**
   * Call for each labelled micro-batch of {@code publication}, in order. If the window has passed
   * one, nothing is sent, and the sinks that need the models request the rows.
   */
  void addUpdate(Publication publication, BatchTask task) {
    publication.updates.add(task);
    if (publication.updates.size() == publication.updateCount) {
      publications.add(publication);
    }
  }

  void poll() {
    publications.removeIf(this::tryPublishModels);
  }

  /** Returns whether {@code publication} needs nothing more. */
  private boolean tryPublishModels(Publication publication) {
    List<BatchTask> updates = publication.updates;
    if (!updates.getLast().hasNextModel() && !updates.getLast().isDiscarded()) {
      return false;
    }
    // A skip to a checkpoint can discard any task, also after earlier ones have left the window.
    if (updates.stream().anyMatch(BatchTask::isDiscarded)) {
      return true;
    }
    if (publication.includesVersions) {
      network.send(publication.holderId, createVersions(publication));
    }
    if (publication.assignment.getFollowerIdsCount() > 0) {
      NodeMessage message = createTrainedModels(updates);
      publication.assignment.getFollowerIdsList().forEach(id -> network.send(id, message));
    }
    return true;
  }

  /** A micro-batch without labels has the version that the preceding update has produced. */
  private static NodeMessage createVersions(Publication publication) {
    VersionListBuilder versions = new VersionListBuilder();
    long batch = publication.assignment.getFirstBatch();
    for (BatchTask update : publication.updates) {
      Model scoringModel = Objects.requireNonNull(update.findScoringModel());
      while (batch <= update.entry.getBatch()) {
        versions.addBatch(batch++, scoringModel);
      }
    }
    while (batch < publication.assignment.getEndBatch()) {
      versions.addBatch(batch++, publication.updates.getLast().getNextModel());
    }
    ModelVersions.Builder message =
        ModelVersions.newBuilder()
            .setDispatchId(publication.dispatchId)
            .addAllVersions(versions.build());
    return NodeMessage.newBuilder().setModelVersions(message).build();
  }

  private static NodeMessage createTrainedModels(List<BatchTask> updates) {
    TrainedModels.Builder trained =
        TrainedModels.newBuilder()
            .setTrainer(Trainer.TRAINER_SINK)
            .setFirstBatch(updates.getFirst().entry.getBatch());
    for (BatchTask update : updates) {
      while (trained.getFirstBatch() + trained.getNextModelsCount() < update.entry.getBatch()) {
        trained.addNextModels(ByteString.EMPTY);
      }
      Model previous = Objects.requireNonNull(update.findScoringModel());
      trained.addNextModels(
          UnsafeByteOperations.unsafeWrap(update.getNextModel().encodeUpdate(previous)));
    }
    return NodeMessage.newBuilder().setTrainedModels(trained).build();
  }
}
