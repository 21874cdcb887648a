package io.ecstream.server.scoring;

import static io.ecstream.server.scoring.ScriptedPipeline.FIRST_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.MAX_HEDGE_DELAY_MILLIS;
import static io.ecstream.server.scoring.ScriptedPipeline.SECOND_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.listBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Trainer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink's part of the handoff plan. */
class HandoffPlanTest {
  private static final long HEDGE_TIMEOUT_MILLIS = 3 * MAX_HEDGE_DELAY_MILLIS;

  private final ScriptedPipeline sink = new ScriptedPipeline(Plan.HANDOFF);

  @Test
  void sendsEachHolderItsFirstModelOnceInCaseTheHandoffBetweenHoldersIsLost() {
    sink.commitBatch(FIRST_HOLDER);
    sink.commitBatch(SECOND_HOLDER);
    Dispatch first = sink.awaitDispatch(FIRST_HOLDER, 1);
    assertThat(sink.network.takeMessages(SECOND_HOLDER)).noneMatch(NodeMessage::hasHandoff);

    sink.answerDispatch(first);

    assertThat(sink.countFinishedBatches()).isOne();
    assertThat(sink.network.takeMessages(SECOND_HOLDER)).containsExactly(createHandoff(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsRowsAndModelToTheOtherHolderIfNoTrainedModelArrives(boolean isDisconnected) {
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.awaitDispatch(FIRST_HOLDER, 1);
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, 0, 0, 1, 2);
    if (isDisconnected) {
      sink.network.disconnectNode(FIRST_HOLDER);
    }

    sink.runFor(HEDGE_TIMEOUT_MILLIS);

    List<NodeMessage> messages = sink.network.takeMessages(SECOND_HOLDER);
    Dispatch hedge = messages.getFirst().getDispatch();
    assertThat(hedge.getTrainer()).isEqualTo(Trainer.TRAINER_HOLDER);
    assertThat(messages).hasSize(2).endsWith(createHandoff(0));
    assertThat(sink.countFinishedBatches()).isZero();
    sink.sendTrainedModel(hedge, 0);
    assertThat(sink.countFinishedBatches()).isOne();
  }

  @Test
  void appliesEachUpdateOnceIfALateHolderAndItsHedgeBothAnswer() {
    sink.commitBatch(FIRST_HOLDER);
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.awaitDispatch(FIRST_HOLDER, 1);
    Dispatch hedge = sink.awaitDispatch(SECOND_HOLDER, HEDGE_TIMEOUT_MILLIS);

    sink.sendTrainedModel(hedge, 1);
    sink.answerDispatch(dispatch);
    sink.answerDispatch(hedge);

    assertThat(sink.countFinishedBatches()).isEqualTo(2);
  }

  @Test
  void hedgeSkipsTheMicroBatchesThatHaveAllTheirInput() {
    for (int batch = 0; batch < 3; batch++) {
      sink.commitBatch(FIRST_HOLDER);
    }
    Dispatch dispatch = sink.awaitDispatch(FIRST_HOLDER, 1);
    sink.sendManifests(dispatch);
    sink.sendTrainedModel(dispatch, 0);
    sink.sendTrainedModel(dispatch, 1);
    sink.runFor(1);
    sink.sendReplies(dispatch, 1, 0, 1);

    Dispatch hedge = sink.awaitDispatch(SECOND_HOLDER, HEDGE_TIMEOUT_MILLIS);

    assertThat(listBatches(hedge)).containsExactly(0L, 2L);
    sink.answerDispatch(hedge);
    assertThat(sink.countFinishedBatches()).isEqualTo(3);
  }

  @Test
  void autoSwitchesToHandoffWhileALookaheadRunIsInFlight() {
    ScriptedPipeline autoSink = new ScriptedPipeline(Plan.AUTO);
    for (int batch = 0; batch < 3; batch++) {
      autoSink.commitBatch(FIRST_HOLDER);
    }
    Dispatch small = autoSink.awaitDispatch(FIRST_HOLDER, 1);
    autoSink.commitBatch(SECOND_HOLDER).getRecordBuilder().setPayloadBytes(4 << 20);
    Dispatch large = autoSink.awaitDispatch(SECOND_HOLDER, 1);
    assertThat(small.getTrainer()).isEqualTo(Trainer.TRAINER_SINK);
    assertThat(large.getTrainer()).isEqualTo(Trainer.TRAINER_HOLDER);

    autoSink.answerDispatch(small);
    assertThat(autoSink.network.takeMessages(SECOND_HOLDER)).containsExactly(createHandoff(3));
    autoSink.answerDispatch(large);

    assertThat(autoSink.countFinishedBatches()).isEqualTo(4);
  }

  private NodeMessage createHandoff(long batch) {
    return NodeMessage.newBuilder()
        .setHandoff(Handoff.newBuilder().setBatch(batch).setModel(sink.computeModel(batch)))
        .build();
  }
}
