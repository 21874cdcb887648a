package io.ecstream.server.scoring;

import static io.ecstream.server.scoring.ScriptedPipeline.FIRST_HOLDER;
import static io.ecstream.server.scoring.ScriptedPipeline.MAX_HEDGE_DELAY_MILLIS;
import static io.ecstream.server.scoring.ScriptedPipeline.SECOND_HOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.scoring.ScriptedPipeline.Dispatch;
import io.ecstream.server.wire.NodeMessage;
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

    assertThat(sink.awaitDispatch(SECOND_HOLDER, 1).batches()).isEqualTo(dispatch.batches());
  }

  @Test
  void hedgesAtOnceOnlyIfMoreProcessorsFailThanTheParityCovers() {
    sink.measureShortLatency();
    Dispatch dispatch = dispatchOneBatch();
    sink.sendManifests(dispatch);
    List<String> processorIds = dispatch.processorIds();
    sink.network.disconnectNode(processorIds.get(0));
    sink.runFor(2);
    assertThat(takeAllDispatches()).isEmpty();

    sink.network.disconnectNode(processorIds.get(1));

    assertThat(sink.awaitDispatch(FIRST_HOLDER, 1).processorIds())
        .doesNotContainAnyElementsOf(processorIds.subList(0, 2));
  }

  @Test
  void combinesRepliesOfTwoAttemptsAndCountsEachPieceOnce() {
    Dispatch dispatch = dispatchOneBatch();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, 0, 0);
    Dispatch hedge = sink.awaitDispatch(FIRST_HOLDER, 3 * MAX_HEDGE_DELAY_MILLIS);
    assertThat(hedge.trainer()).isEqualTo(Trainer.TRAINER_NONE);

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

    assertThat(sink.awaitDispatch(SECOND_HOLDER, 1).batches()).isEqualTo(dispatch.batches());
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 400, 5000})
  void oneSlowSampleKeepsTheHedgeOfAnUnresponsiveHolderWithinTheFailoverLimit(long sampleMillis) {
    finishSlowBatch(sampleMillis);
    Dispatch dispatch = dispatchOneBatch();

    assertThat(sink.awaitDispatch(SECOND_HOLDER, 900).batches()).isEqualTo(dispatch.batches());
  }

  @Test
  void hedgesOnlyOnceLateRepliesHaveStoppedArriving() {
    Dispatch dispatch = dispatchOneBatch();
    sink.sendManifests(dispatch);
    sink.runFor(1);
    sink.pauseFor(2000);

    sink.sendReplies(dispatch, 0, 0);
    sink.runFor(300);

    assertThat(takeAllDispatches()).isEmpty();
    assertThat(sink.awaitDispatch(FIRST_HOLDER, 150).batches()).isEqualTo(dispatch.batches());
  }

  @Test
  void forgetsTheExpiredDispatchesOfAMicroBatchThatWaitsForItsModel() {
    Dispatch lostDispatch = dispatchOneBatch();
    sink.commitBatch(SECOND_HOLDER);
    int repeatCount = 0;
    for (int step = 0; step < 600; step++) {
      sink.runFor(100);
      for (Dispatch dispatch : takeAllDispatches()) {
        if (dispatch.batches().contains(1L)) {
          sink.sendManifests(
              new Dispatch(
                  dispatch.id(),
                  SECOND_HOLDER,
                  List.of(1L),
                  Trainer.TRAINER_SINK,
                  dispatch.processorIds()));
          repeatCount++;
        }
      }
    }

    sink.sendManifests(lostDispatch);
    sink.runFor(1);

    assertThat(repeatCount).isGreaterThan(20);
    assertThat(sink.network.takeMessages(SECOND_HOLDER))
        .filteredOn(NodeMessage::hasModelVersions)
        .hasSizeBetween(1, 6);
  }

  @Test
  void doesNotCountTheWaitForAModelAsCongestion() {
    ScriptedPipeline handoffSink = new ScriptedPipeline(Plan.HANDOFF);
    handoffSink.measureShortLatency();
    long firstBatch = handoffSink.commitBatch(FIRST_HOLDER).getBatch();
    handoffSink.commitBatch(SECOND_HOLDER);
    Dispatch first = handoffSink.dispatchCommitted();
    Dispatch second = handoffSink.dispatchWithoutPoll();
    handoffSink.sendManifests(first);
    handoffSink.sendManifests(second);
    handoffSink.sendReplies(first, firstBatch, 0, 1);
    handoffSink.pauseFor(200);
    handoffSink.sendTrainedModel(first, firstBatch);
    handoffSink.sendTrainedModel(second, firstBatch + 1);
    handoffSink.runFor(1);
    // The first attempt's replies arrive just after a hedge.
    second.processorIds().subList(0, 2).forEach(handoffSink.network::disconnectNode);
    var _ = handoffSink.awaitDispatch(SECOND_HOLDER, 1);
    handoffSink.sendReplies(second, firstBatch + 1, 0, 1);
    assertThat(handoffSink.countFinishedBatches()).isEqualTo(firstBatch + 2);

    handoffSink.commitBatch(FIRST_HOLDER);
    handoffSink.reportMissingPayload(handoffSink.dispatchCommitted());

    assertThat(handoffSink.awaitDispatch(SECOND_HOLDER, 1).batches())
        .containsExactly(firstBatch + 2);
  }

  @Test
  void doesNotBackOffWhileACodedBatchWaitsForItsModel() {
    ScriptedPipeline codedSink = new ScriptedPipeline(Plan.CODED);
    codedSink.measureShortLatency();
    long firstBatch = codedSink.commitBatch(FIRST_HOLDER).getBatch();
    codedSink.commitBatch(SECOND_HOLDER);
    codedSink.answerDispatch(codedSink.dispatchCommitted());
    // The update chain waits for the training rows that this dispatch requests.
    var _ = codedSink.awaitDispatch(FIRST_HOLDER, 3);
    Dispatch dispatch = codedSink.dispatchWithoutPoll();
    for (int hedgeIndex = 0; hedgeIndex < 2; hedgeIndex++) {
      codedSink.sendManifests(dispatch);
      dispatch.processorIds().subList(0, 2).forEach(codedSink.network::disconnectNode);
      dispatch = codedSink.awaitDispatch(SECOND_HOLDER, 1);
    }

    codedSink.reportMissingPayload(dispatch);

    assertThat(codedSink.awaitDispatch(FIRST_HOLDER, 1).batches()).containsExactly(firstBatch + 1);
  }

  @Test
  void oneLostGradientRequestsTheTrainingRowsOfEveryCodedBatchInFlight() {
    ScriptedPipeline codedSink = new ScriptedPipeline(Plan.CODED);
    codedSink.commitBatch(FIRST_HOLDER);
    codedSink.commitBatch(SECOND_HOLDER);
    Dispatch first = codedSink.dispatchCommitted();
    codedSink.sendManifests(codedSink.dispatchWithoutPoll());

    codedSink.answerDispatch(first);

    assertThat(codedSink.awaitDispatch(FIRST_HOLDER, 3).batches()).containsExactly(0L);
    Dispatch request = codedSink.awaitDispatch(SECOND_HOLDER, 0);
    assertThat(request.batches()).containsExactly(1L);
    assertThat(request.trainer()).isEqualTo(Trainer.TRAINER_SINK);
    assertThat(request.processorIds()).isEmpty();
  }

  @Test
  void requestsTheTrainingRowsWhileACodedHedgeIsUnanswered() {
    ScriptedPipeline codedSink = new ScriptedPipeline(Plan.CODED);
    codedSink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = codedSink.dispatchCommitted();
    codedSink.sendManifests(dispatch);
    codedSink.sendReplies(dispatch, 0, 0);
    var _ = codedSink.awaitDispatch(FIRST_HOLDER, 3 * MAX_HEDGE_DELAY_MILLIS);

    codedSink.sendReplies(dispatch, 0, 1);

    assertThat(codedSink.awaitDispatch(FIRST_HOLDER, 3).trainer()).isEqualTo(Trainer.TRAINER_SINK);
  }

  /** Text with a shared prefix packs into a small payload, but may not in a manifest. */
  @Test
  void countsTheUnpackedResultsAgainstTheWindow() {
    for (int batch = 0; batch < 32; batch++) {
      sink.commitBatch(FIRST_HOLDER).setResultBytes(12 << 20);
    }

    sink.network.disconnectNode(FIRST_HOLDER);

    assertThat(sink.awaitDispatch(SECOND_HOLDER, 1).batches()).containsExactly(0L);
  }

  @Test
  void usesInputThatArrivesBeforeItsCommit() {
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.dispatchWithoutPoll();

    sink.sendReplies(dispatch, 0, 0, 1);
    sink.sendManifests(dispatch);

    assertThat(sink.countFinishedBatches()).isOne();
    assertThat(takeAllDispatches()).isEmpty();
  }

  @Test
  void aSinkThatIsBehindRequestsNothingAndContinuesFromTheShippedState() {
    dispatchOneBatch();
    sink.setPeerAhead(true);
    Dispatch received = dispatchOneBatch();
    sink.sendManifests(received);
    sink.sendReplies(received, 1, 0, 1);
    sink.runFor(10 * MAX_HEDGE_DELAY_MILLIS);
    assertThat(sink.countFinishedBatches()).isZero();

    sink.skipToBatch(1);

    assertThat(sink.countFinishedBatches()).isEqualTo(2);
    assertThat(takeAllDispatches()).isEmpty();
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
    long batch = dispatch.batches().getFirst();
    sink.sendManifests(dispatch);
    sink.sendReplies(dispatch, batch, 0);
    sink.pauseFor(latencyMillis);
    sink.sendReplies(dispatch, batch, 1);
    assertThat(sink.countFinishedBatches()).isEqualTo(batch + 1);
  }

  private Dispatch dispatchOneBatch() {
    sink.commitBatch(FIRST_HOLDER);
    return sink.dispatchCommitted();
  }

  private List<Dispatch> takeAllDispatches() {
    return Stream.of(FIRST_HOLDER, SECOND_HOLDER)
        .flatMap(id -> sink.takeDispatches(id).stream())
        .toList();
  }
}
