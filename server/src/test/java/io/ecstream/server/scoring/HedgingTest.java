package io.ecstream.server.scoring;

import static io.ecstream.server.scoring.ScriptedPipeline.FIRST_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.MAX_HEDGE_DELAY_MILLIS;
import static io.ecstream.server.scoring.ScriptedPipeline.SECOND_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.listBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Trainer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgingTest {
  private final ScriptedPipeline sink = new ScriptedPipeline(Plan.LOOKAHEAD);

  @Test
  void decodesFromAnyTwoRepliesWithoutAHedge() {
    Dispatch dispatch = dispatchOneBatch();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, 0, 1, 2);

    assertThat(sink.countFinishedBatches()).isOne();
    sink.runFor(10 * MAX_HEDGE_DELAY_MILLIS);
    assertThat(takeAllDispatches()).isEmpty();
  }

  @Test
  void hedgesAnUnresponsiveHolderOnTheOtherAfterTheHedgeDelay() {
    dispatchOneBatch();
    sink.runFor(MAX_HEDGE_DELAY_MILLIS / 5 - 1);
    assertThat(takeAllDispatches()).isEmpty();

    sink.answerDispatch(sink.awaitDispatch(SECOND_HOLDER, 3 * MAX_HEDGE_DELAY_MILLIS));

    assertThat(sink.countFinishedBatches()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hedgesAtOnceIfTheHolderIsDisconnectedOrLacksThePayload(boolean isDisconnected) {
    sink.measureShortLatency();
    Dispatch dispatch = dispatchOneBatch();
    if (isDisconnected) {
      sink.network.disconnectNode(FIRST_HOLDER);
    } else {
      sink.reportMissingPayload(dispatch);
    }

    assertThat(listBatches(sink.awaitDispatch(SECOND_HOLDER, 1))).isEqualTo(listBatches(dispatch));
  }

  @Test
  void hedgesAtOnceOnlyIfMoreProcessorsFailThanTheParityCovers() {
    sink.measureShortLatency();
    List<String> processorIds = dispatchOneBatch().getProcessorIdsList();
    sink.network.disconnectNode(processorIds.get(0));
    sink.runFor(2);
    assertThat(takeAllDispatches()).isEmpty();

    sink.network.disconnectNode(processorIds.get(1));

    assertThat(sink.awaitDispatch(FIRST_HOLDER, 1).getProcessorIdsList())
        .doesNotContainAnyElementsOf(processorIds.subList(0, 2));
  }

  @Test
  void combinesRepliesOfTwoAttemptsAndCountsEachPieceOnce() {
    Dispatch dispatch = dispatchOneBatch();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, 0, 0);
    Dispatch hedge = sink.awaitDispatch(FIRST_HOLDER, 3 * MAX_HEDGE_DELAY_MILLIS);
    assertThat(hedge.getTrainer()).isEqualTo(Trainer.TRAINER_NONE);

    sink.sendReplies(hedge, 0, 0);
    assertThat(sink.countFinishedBatches()).isZero();
    sink.sendReplies(dispatch, 0, 2);
    assertThat(sink.countFinishedBatches()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 400})
  void oneSlowSampleDoesNotDelayTheHedgeOfADisconnectedHolder(long sampleMillis) {
    finishSlowBatch(sampleMillis);
    Dispatch dispatch = dispatchOneBatch();

    sink.network.disconnectNode(FIRST_HOLDER);

    assertThat(listBatches(sink.awaitDispatch(SECOND_HOLDER, 1))).isEqualTo(listBatches(dispatch));
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 400, 5000})
  void oneSlowSampleKeepsTheHedgeOfAnUnresponsiveHolderWithinTheFailoverLimit(long sampleMillis) {
    finishSlowBatch(sampleMillis);
    Dispatch dispatch = dispatchOneBatch();

    assertThat(listBatches(sink.awaitDispatch(SECOND_HOLDER, 900)))
        .isEqualTo(listBatches(dispatch));
  }

  @Test
  void doesNotCountTheWaitForAModelAsCongestion() {
    ScriptedPipeline handoffSink = new ScriptedPipeline(Plan.HANDOFF);
    handoffSink.measureShortLatency();
    long firstBatch = handoffSink.commitBatch(FIRST_HOLDER).getBatch();
    handoffSink.commitBatch(SECOND_HOLDER);
    Dispatch first = handoffSink.awaitDispatch(FIRST_HOLDER, 1);
    Dispatch second = handoffSink.awaitDispatch(SECOND_HOLDER, 1);
    handoffSink.sendManifests(first);
    handoffSink.sendManifests(second);
    handoffSink.sendReplies(first, firstBatch, 0, 1);
    handoffSink.pauseFor(200);
    handoffSink.sendTrainedModel(first, firstBatch);
    handoffSink.sendTrainedModel(second, firstBatch + 1);
    handoffSink.runFor(1);
    // The first attempt's replies arrive just after a hedge.
    second.getProcessorIdsList().subList(0, 2).forEach(handoffSink.network::disconnectNode);
    var _ = handoffSink.awaitDispatch(SECOND_HOLDER, 1);
    handoffSink.sendReplies(second, firstBatch + 1, 0, 1);
    assertThat(handoffSink.countFinishedBatches()).isEqualTo(firstBatch + 2);

    handoffSink.commitBatch(FIRST_HOLDER);
    handoffSink.reportMissingPayload(handoffSink.awaitDispatch(FIRST_HOLDER, 1));

    assertThat(listBatches(handoffSink.awaitDispatch(SECOND_HOLDER, 1)))
        .containsExactly(firstBatch + 2);
  }

  @Test
  void doesNotBackOffWhileACodedBatchWaitsForItsModel() {
    ScriptedPipeline codedSink = new ScriptedPipeline(Plan.CODED);
    codedSink.measureShortLatency();
    long firstBatch = codedSink.commitBatch(FIRST_HOLDER).getBatch();
    codedSink.commitBatch(SECOND_HOLDER);
    codedSink.answerDispatch(codedSink.awaitDispatch(FIRST_HOLDER, 1));
    // The update chain waits for the training rows that this dispatch requests.
    var _ = codedSink.awaitDispatch(FIRST_HOLDER, 3);
    Dispatch dispatch = codedSink.awaitDispatch(SECOND_HOLDER, 1);
    for (int hedgeIndex = 0; hedgeIndex < 2; hedgeIndex++) {
      codedSink.sendManifests(dispatch);
      dispatch.getProcessorIdsList().subList(0, 2).forEach(codedSink.network::disconnectNode);
      dispatch = codedSink.awaitDispatch(SECOND_HOLDER, 1);
    }

    codedSink.reportMissingPayload(dispatch);

    assertThat(listBatches(codedSink.awaitDispatch(FIRST_HOLDER, 1)))
        .containsExactly(firstBatch + 1);
  }

  /** Text with a shared prefix packs into a small payload, but may not in a manifest. */
  @Test
  void countsTheUnpackedResultsAgainstTheWindow() {
    for (int batch = 0; batch < 32; batch++) {
      sink.commitBatch(FIRST_HOLDER).setResultBytes(12 << 20);
    }

    assertThat(listBatches(sink.awaitDispatch(FIRST_HOLDER, 1))).containsExactly(0L);
  }

  @Test
  void backsOffWhileNoHedgeIsAnswered() {
    dispatchOneBatch();

    sink.runFor(10_000);

    assertThat(takeAllDispatches()).hasSizeBetween(5, 15);
  }

  private void finishSlowBatch(long latencyMillis) {
    sink.measureShortLatency();
    Dispatch dispatch = dispatchOneBatch();
    long batch = listBatches(dispatch).getFirst();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, batch, 0);
    sink.pauseFor(latencyMillis);
    sink.sendReplies(dispatch, batch, 1);
    assertThat(sink.countFinishedBatches()).isEqualTo(batch + 1);
  }

  private Dispatch dispatchOneBatch() {
    sink.commitBatch(FIRST_HOLDER);
    return sink.awaitDispatch(FIRST_HOLDER, 1);
  }

  private List<Dispatch> takeAllDispatches() {
    return Stream.of(FIRST_HOLDER, SECOND_HOLDER)
        .flatMap(id -> sink.takeDispatches(id).stream())
        .toList();
  }
}
