package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.wire.OrderedBatch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A skip of lost updates that precede a replacement of the model. */
final class SkipLostChangeTest {
  private final LossRun run = new LossRun(3, Plan.LOOKAHEAD, 4, 1);
  private final SkipChecker checker = new SkipChecker(run);

  @ParameterizedTest
  @EnumSource(names = {"CHANGE_KIND_IMPORT", "CHANGE_KIND_ROLLBACK"})
  void scoresTheEventsAfterAReplacementOfTheLostModel(ChangeKind kind) {
    // No result is synced from here on, so only the exported model survives.
    run.cluster
        .getNodes(NodeRole.SINK)
        .forEach(
            node -> node.findInstance().orElseThrow().process().setDiskDelayNanos(5_000_000_000L));
    run.runForMillis(1000);
    OrderedBatch entry = run.findMicroBatch(run.getOrder().getCheckpoint().getNextBatch() + 1);
    List<SimulatedNode> holders = run.listCopies(entry);
    run.destroyNodes(holders);
    run.runForMillis(500);
    ModelChanges.sendChange(run.cluster, ChangeKind.CHANGE_KIND_JOB_UPDATE, 1);
    run.runForMillis(200);
    ModelChanges.sendChange(run.cluster, kind, 2);
    run.waitUntil("the change", () -> getLastEntry().getChangeKind() == kind);
    long changeOffset = getLastEntry().getFirstOffset();
    run.runForMillis(500);
    ExportModelRequest request = ExportModelRequest.newBuilder().setIncludesJob(true).build();
    assertThat(
            run.<ExportModelResponse>callSink(
                run.cluster.getNode("sink-0"),
                (role, call) -> role.getHistoryRequests().exportModel(request, call)))
        .isInstanceOfSatisfying(
            ExportModelResponse.class,
            exported -> assertThat(exported.getNextOffset()).isGreaterThan(changeOffset));
    run.listMembers().forEach(SimulatedNode::crash);
    run.startAllNodes();
    run.waitForReportedLoss();

    SkipLostEventsResponse response = checker.skipLostEvents(true);

    assertThat(response.getSkippedRangesList().getLast().getEndOffset()).isEqualTo(changeOffset);
    assertThat(response.getMinReplayOffset()).isEqualTo(changeOffset);
    assertThat(response.hasFirstChangedOffset()).isFalse();
    run.finishInput();
    checker.verifySubscriber(new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION));
  }

  private OrderedBatch getLastEntry() {
    return run.getOrder().getBatch(run.getOrder().getNextBatch() - 1);
  }
}
