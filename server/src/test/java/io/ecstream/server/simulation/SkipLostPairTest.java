package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Input is lost after another sink pair has applied its update, and has scored later events. */
final class SkipLostPairTest {
  @ParameterizedTest
  @EnumSource(names = {"LOOKAHEAD", "HANDOFF"})
  void continuesWithTheModelThatTheOtherPairHasUsed(Plan plan) {
    LossRun run = new LossRun(2, plan, 3, 2);
    SkipChecker checker = new SkipChecker(run);
    List<OrderedBatch> unscored = new ArrayList<>();
    run.cluster.history.addBatchListener(
        entry -> {
          if (unscored.isEmpty() && entry.getLabelledCount() > 0) {
            unscored.add(entry);
          }
        });
    run.waitUntil("a labelled micro-batch", () -> !unscored.isEmpty());
    OrderedBatch entry = unscored.getFirst();
    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      sink.setMessageFilter(
          message ->
              message.getPieceReplies().getRepliesList().stream()
                      .anyMatch(reply -> reply.getBatch() == entry.getBatch())
                  ? NodeMessage.getDefaultInstance()
                  : message);
    }
    run.runForMillis(300);
    run.finishInput();
    run.runForMillis(1000);
    run.destroyNodes(run.listCopies(entry));
    run.startAllNodes();
    run.waitForReportedLoss();

    SkipLostEventsResponse response = checker.skipLostEvents(false);

    assertThat(checker.isSkipped(entry.getFirstOffset())).isTrue();
    assertThat(response.hasFirstChangedOffset()).isFalse();
    assertThat(response.getMinReplayOffset()).isGreaterThan(entry.getFirstOffset());
    checker.verifySubscriber(new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION));
  }
}
