package io.ecstream.server.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.Trainer;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModelSenderTest {
  private static final String HOLDER_ID = "source-0";

  private final ModelSender sender = new ModelSender(new RecordingNetwork());

  /** A model retains every later version of its table, so no timeout may be what releases it. */
  @ParameterizedTest
  @CsvSource({"TRAINER_SINK, 2", "TRAINER_SINK, 3", "TRAINER_PROCESSORS, 2", "TRAINER_HOLDER, 2"})
  void retainsNoModelAfterASkipToACheckpointWithinTheDispatch(Trainer trainer, int batchCount) {
    WeakReference<Model> finishedModel = addPartlySkippedAttempt(trainer, batchCount);

    sender.poll(0);
    System.gc();

    assertThat(finishedModel.get()).isNull();
  }

  /**
   * The first task leaves the window with its results, the second is discarded, and a third has not
   * entered the window. Returns the scoring model of the first.
   */
  private WeakReference<Model> addPartlySkippedAttempt(Trainer trainer, int batchCount) {
    Manifests.Builder manifests =
        Manifests.newBuilder().setDispatchId(1).setTrainer(trainer).addProcessorIds("processor-0");
    for (int batch = 0; batch < batchCount; batch++) {
      manifests.addManifests(Manifest.newBuilder().setBatch(batch));
    }
    Attempt attempt = Attempt.fromManifests(HOLDER_ID, manifests.build(), Map.of());
    BatchTask first = createTask(0);
    BatchTask second = createTask(1);
    List.of(first, second).forEach(task -> task.joinAttempt(attempt, 0));
    sender.addAttempt(attempt, 0);

    Model model = new Learner(ScriptedBatches.JOB).createInitialModel().withVersion(1);
    first.setScoringModel(model);
    first.setNextModel(model.withVersion(2));
    first.startDecoding(0);
    first.finishDecoding(ResultBatch.getDefaultInstance());
    sender.poll(0);
    second.discard();
    return new WeakReference<>(model);
  }

  private static BatchTask createTask(long batch) {
    OrderedBatch entry =
        OrderedBatch.newBuilder()
            .setBatch(batch)
            .setLabelledCount(1)
            .setRecord(RecordReference.newBuilder().addHolderIds(HOLDER_ID))
            .build();
    return new BatchTask(entry, /* isForeign= */ false, 1, ErasureCode.of(1, 0), 0);
  }
}
