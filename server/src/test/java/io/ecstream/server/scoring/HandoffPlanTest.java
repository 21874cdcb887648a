package io.ecstream.server.scoring;

import static io.ecstream.server.scoring.ScriptedPipeline.FIRST_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.MAX_HEDGE_DELAY_MILLIS;
import static io.ecstream.server.scoring.ScriptedPipeline.SECOND_HOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.scoring.ScriptedPipeline.Dispatch;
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
  void sendsBothHoldersTheFirstModelOnceInCaseTheHandoffBetweenHoldersIsLost() {
    sink.commitBatch(FIRST_HOLDER);
    sink.commitBatch(SECOND_HOLDER);
    Dispatch first = sink.dispatchCommitted();
    assertThat(sink.network.takeMessages(SECOND_HOLDER)).containsExactly(createHandoff(0));

    sink.answerDispatch(first);

    assertThat(sink.countFinishedBatches()).isOne();
    assertThat(sink.network.takeMessages(SECOND_HOLDER)).containsExactly(createHandoff(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsRowsAndModelToTheOtherHolderIfNoTrainedModelArrives(boolean isDisconnected) {
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.dispatchCommitted();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, 0, 0, 1, 2);

    if (isDisconnected) {
      sink.network.disconnectNode(FIRST_HOLDER);
    }

    sink.runFor(HEDGE_TIMEOUT_MILLIS);

    List<NodeMessage> messages = sink.network.takeMessages(SECOND_HOLDER);
    Dispatch hedge = sink.createDispatch(SECOND_HOLDER, messages.get(1).getDispatchRequest());
    assertThat(hedge.trainer()).isEqualTo(Trainer.TRAINER_HOLDER);
    // The hedge of a disconnected holder starts at once, so its own timeout has passed too.
    assertThat(messages.subList(2, messages.size()))
        .hasSize(isDisconnected ? 2 : 1)
        .containsOnly(createHandoff(0));
    assertThat(sink.countFinishedBatches()).isZero();
    sink.sendTrainedModel(hedge, 0);
    assertThat(sink.countFinishedBatches()).isOne();
  }

  @Test
  void appliesEachUpdateOnceIfALateHolderAndItsHedgeBothAnswer() {
    sink.commitBatch(FIRST_HOLDER);
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.dispatchCommitted();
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
    Dispatch dispatch = sink.dispatchCommitted();
    sink.sendManifests(dispatch);
    sink.sendTrainedModel(dispatch, 0);
    sink.sendTrainedModel(dispatch, 1);
    sink.runFor(1);
    sink.sendReplies(dispatch, 1, 0, 1);

    List<Dispatch> hedges = sink.awaitDispatches(SECOND_HOLDER, HEDGE_TIMEOUT_MILLIS);
    assertThat(hedges).map(Dispatch::batches).containsExactly(List.of(0L), List.of(2L));
    hedges.forEach(sink::answerDispatch);
    assertThat(sink.countFinishedBatches()).isEqualTo(3);
  }

  @Test
  void autoSwitchesToHandoffWhileALookaheadRunIsInFlight() {
    ScriptedPipeline autoSink = new ScriptedPipeline(Plan.AUTO);
    for (int batch = 0; batch < 3; batch++) {
      autoSink.commitBatch(FIRST_HOLDER);
    }
    Dispatch small = autoSink.dispatchCommitted();
    autoSink.commitBatch(SECOND_HOLDER).getRecordBuilder().setPayloadBytes(40 << 20);
    Dispatch large = autoSink.dispatchCommitted();
    assertThat(small.trainer()).isEqualTo(Trainer.TRAINER_SINK);
    assertThat(large.trainer()).isEqualTo(Trainer.TRAINER_HOLDER);

    autoSink.answerDispatch(small);
    assertThat(autoSink.network.takeMessages(SECOND_HOLDER)).containsExactly(createHandoff(3));
    autoSink.answerDispatch(large);

    assertThat(autoSink.countFinishedBatches()).isEqualTo(4);
  }

  private NodeMessage createHandoff(long batch) {
    return NodeMessage.newBuilder()
        .setHandoff(
            Handoff.newBuilder().setBatch(batch).setModel(ScriptedBatches.computeModel(batch)))
        .build();
  }
}
