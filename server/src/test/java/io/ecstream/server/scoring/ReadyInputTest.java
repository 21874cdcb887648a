package io.ecstream.server.scoring;

import static io.ecstream.server.scoring.ScriptedPipeline.FIRST_HOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.scoring.ScriptedPipeline.Dispatch;
import org.junit.jupiter.api.Test;

/** Which replies and models make a sink poll before its next deadline. */
class ReadyInputTest {
  @Test
  void onlyTheFirstModelAndTheLastNeededReplyAreReady() {
    ScriptedPipeline sink = new ScriptedPipeline(Plan.HANDOFF);
    Dispatch dispatch = startDispatch(sink);

    sink.sendTrainedModel(dispatch, 0);
    assertThat(sink.hasReadyInput()).isTrue();
    sink.runFor(1);
    sink.sendTrainedModel(dispatch, 0);
    sink.sendReplies(dispatch, 0, 0);
    assertThat(sink.hasReadyInput()).isFalse();
    sink.sendReplies(dispatch, 0, 1);
    assertThat(sink.hasReadyInput()).isTrue();
    sink.runFor(1);
    sink.sendReplies(dispatch, 0, 2);
    assertThat(sink.hasReadyInput()).isFalse();
  }

  @Test
  void aReplyThatMayCompleteAGradientIsReady() {
    ScriptedPipeline sink = new ScriptedPipeline(Plan.CODED);
    Dispatch dispatch = startDispatch(sink);
    sink.sendReplies(dispatch, 0, 0, 2);
    sink.runFor(1);

    sink.sendReplies(dispatch, 0, 1);

    assertThat(sink.hasReadyInput()).isTrue();
  }

  private static Dispatch startDispatch(ScriptedPipeline sink) {
    sink.commitBatch(FIRST_HOLDER);
    Dispatch dispatch = sink.dispatchCommitted();
    sink.sendManifests(dispatch);
    sink.runFor(1);
    return dispatch;
  }
}
