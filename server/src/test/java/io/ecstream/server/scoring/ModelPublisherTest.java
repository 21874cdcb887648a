package io.ecstream.server.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.TrainingAssignment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One dispatch of three labelled micro-batches, of which the chain has passed the first. */
class ModelPublisherTest {
  private static final int BATCH_COUNT = 3;
  private static final String HOLDER_ID = "source-0";
  private static final String FOLLOWER_ID = "sink-2";
  private static final Model INITIAL_MODEL =
      new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1)))).createInitialModel();

  private final RecordingNetwork network = new RecordingNetwork();
  private final ModelPublisher publisher = new ModelPublisher(network);
  private final List<BatchTask> tasks = new ArrayList<>();

  @BeforeEach
  void addPublication() {
    Manifests.Builder manifests =
        Manifests.newBuilder()
            .setTraining(
                TrainingAssignment.newBuilder()
                    .setEndBatch(BATCH_COUNT)
                    .addFollowerIds(FOLLOWER_ID));
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      manifests.addManifests(
          Manifest.newBuilder().setBatch(batch).setTrainingRows(PackedRows.getDefaultInstance()));
      OrderedBatch entry = OrderedBatch.newBuilder().setBatch(batch).setLabelledCount(1).build();
      tasks.add(new BatchTask(entry, true, 1, ErasureCode.of(1, 0), 0));
    }
    ModelPublisher.Publication publication =
        new ModelPublisher.Publication(HOLDER_ID, manifests.build());
    tasks.forEach(task -> publisher.addUpdate(publication, task));
    finishUpdate(0);
  }

  @Test
  void sendsTheModelsOnceAfterTheLastUpdate() {
    finishUpdate(1);
    assertThat(network.takeMessages(FOLLOWER_ID)).isEmpty();

    finishUpdate(2);
    publisher.poll();
    assertThat(network.takeMessages(HOLDER_ID)).hasSize(1);
    assertThat(network.takeMessages(FOLLOWER_ID))
        .map(message -> message.getTrainedModels().getNextModelsCount())
        .containsExactly(BATCH_COUNT);
  }

  /** The first task has left the window with its results, so the skip does not discard it. */
  @Test
  void sendsNothingAfterASkipToACheckpointWithinTheDispatch() {
    tasks.get(1).discard();
    finishUpdate(2);

    assertThat(network.takeMessages(HOLDER_ID)).isEmpty();
    assertThat(network.takeMessages(FOLLOWER_ID)).isEmpty();
  }

  private void finishUpdate(int batch) {
    tasks.get(batch).setScoringModel(INITIAL_MODEL.withVersion(batch));
    tasks.get(batch).setNextModel(INITIAL_MODEL.withVersion(batch + 1));
    publisher.poll();
  }
}
