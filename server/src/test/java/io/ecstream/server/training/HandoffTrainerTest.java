package io.ecstream.server.training;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.NodeMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every micro-batch has one labelled row, of one feature. */
class HandoffTrainerTest {
  private static final int MAX_WAITING_BATCHES = 6;
  private static final int BATCH_BYTES = 2 * Double.BYTES;

  private final Job job = Job.withDefaults(List.of(new Feature("x", 3, 2)));
  private final RecordingNetwork network = new RecordingNetwork();
  private final HandoffTrainer trainer =
      new HandoffTrainer(
          "holder", network, MAX_WAITING_BATCHES * BATCH_BYTES, _ -> Optional.of("next-holder"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trainsWhenRowsAndModelHaveArrivedInEitherOrder(boolean isModelFirst) {
    List<Runnable> arrivals = List.of(() -> addRun("sink", 2, 5), () -> sendHandoff(2));
    arrivals.get(isModelFirst ? 1 : 0).run();
    assertThat(network.takeMessages("sink")).isEmpty();
    assertThat(trainer.hasWaitingRows()).isEqualTo(!isModelFirst);

    arrivals.get(isModelFirst ? 0 : 1).run();

    assertThat(takeTrainedBatches("sink")).containsExactly(2L, 3L, 4L);
    assertThat(network.takeMessages("next-holder"))
        .map(NodeMessage::getHandoff)
        .containsExactly(createHandoff(5));
    assertThat(trainer.hasWaitingRows()).isFalse();
  }

  @Test
  void continuesThroughConsecutiveRunsButNotPastAGap() {
    addRun("sink", 5, 6);
    addRun("sink", 2, 4);
    addRun("sink", 0, 2);

    sendHandoff(0);
    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L, 2L, 3L);

    sendHandoff(5);
    assertThat(takeTrainedBatches("sink")).containsExactly(5L);
  }

  @Test
  void ignoresARepeatedHandoffAndAnswersARepeatedDispatch() {
    addRun("sink", 0, 2);
    sendHandoff(0);
    sendHandoff(0);
    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L);

    addRun("sink", 0, 2);
    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L);
  }

  @Test
  void servesTwoSinksWhoseRunsHaveDifferentBounds() {
    addRun("sink", 0, 2);
    addRun("other-sink", 0, 3);
    addRun("sink", 2, 3);

    sendHandoff(0);

    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L, 2L);
    assertThat(takeTrainedBatches("other-sink")).containsExactly(0L, 1L, 2L);
  }

  /** After a takeover, the holder still has the handoffs between the previous driver's runs. */
  @Test
  void retainsTheRowsBeforeAHandoffInsideTheRun() {
    sendHandoff(2);
    addRun("sink", 0, 4);
    assertThat(takeTrainedBatches("sink")).containsExactly(2L, 3L);

    sendHandoff(0);

    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L);
    assertThat(trainer.hasWaitingRows()).isFalse();
  }

  @Test
  void keepsOneCopyOfARunThatIsHedgedWhileItWaits() {
    addRun("sink", 2, 4);
    for (int attempt = 0; attempt < 5; attempt++) {
      addRun("sink", 0, 2);
    }

    sendHandoff(0);

    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void evictsTheLastRunWhenFeaturesAndLabelsExceedTheBound() {
    addRun("sink", 6, 7);
    addRun("sink", 0, 3);
    addRun("sink", 3, 6);
    sendHandoff(0);
    assertThat(takeTrainedBatches("sink")).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);

    addRun("sink", 6, 7);
    assertThat(takeTrainedBatches("sink")).containsExactly(6L);
  }

  @Test
  void keepsASingleRunAboveTheBound() {
    addRun("sink", 0, MAX_WAITING_BATCHES + 1);
    sendHandoff(0);

    assertThat(takeTrainedBatches("sink")).hasSize(MAX_WAITING_BATCHES + 1);
  }

  @Test
  void releasesARunOnlyWhenTheCheckpointReachesItsEnd() {
    addRun("sink", 0, 2);

    trainer.releaseRuns(1);
    assertThat(trainer.hasWaitingRows()).isTrue();
    trainer.releaseRuns(2);
    assertThat(trainer.hasWaitingRows()).isFalse();
  }

  private void addRun(String sinkId, long firstBatch, long endBatch) {
    List<Rows> rows =
        LongStream.range(firstBatch, endBatch).mapToObj(HandoffTrainerTest::createRows).toList();
    trainer.addRun(new TrainingRun(sinkId, 1, new Learner(job), firstBatch, rows));
  }

  private void sendHandoff(long batch) {
    trainer.handleHandoff(createHandoff(batch));
  }

  /** Returns the micro-batches whose next model was sent, after checking each model's bytes. */
  private List<Long> takeTrainedBatches(String sinkId) {
    List<Long> batches = new ArrayList<>();
    for (NodeMessage message : network.takeMessages(sinkId)) {
      long batch = message.getTrainedModels().getFirstBatch();
      for (ByteString model : message.getTrainedModels().getNextModelsList()) {
        assertThat(model).isEqualTo(createHandoff(batch + 1).getModel());
        batches.add(batch++);
      }
    }
    return batches;
  }

  private Handoff createHandoff(long nextBatch) {
    ReferenceRun reference = new ReferenceRun(job);
    for (long batch = 0; batch < nextBatch; batch++) {
      Rows rows = createRows(batch);
      reference.processBatch(
          rows.features().unpackRows(),
          rows.labels().asReadOnlyByteBuffer(),
          ByteBuffer.allocate(0));
    }
    return Handoff.newBuilder()
        .setBatch(nextBatch)
        .setModel(ByteString.copyFrom(reference.getModel().toBytes()))
        .build();
  }

  private static Rows createRows(long batch) {
    return new Rows(
        new FloatMatrix(encodeValue(batch + 1).asReadOnlyByteBuffer(), 1, 1),
        true,
        encodeValue(batch % 2),
        ByteString.EMPTY);
  }

  private static ByteString encodeValue(long value) {
    return ByteString.copyFrom(LittleEndian.encodeDoubles(new double[] {(double) value}));
  }
}
