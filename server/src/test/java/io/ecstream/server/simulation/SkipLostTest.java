package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Proposal;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The conditions of a skip of lost input, and what it does to survivors and subscribers. */
final class SkipLostTest {
  private final LossRun run = new LossRun(3, Plan.LOOKAHEAD, 3, 1);
  private final SkipChecker checker = new SkipChecker(run);
  private final SimulatedNode sink = run.cluster.getNode("sink-0");

  @Test
  void refusesWithoutAReportedLoss() {
    OrderedBatch entry = run.commitWithoutProcessors();
    run.listCopies(entry).forEach(SimulatedNode::crash);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    run.runForMillis(5000);

    requireRefusal("reports no lost input");
  }

  @Test
  void refusesWhileAnyNodeIsDownAndThenScoresAReturningCopy() {
    Map<SimulatedNode, SimulatedDisk> disks = loseBacklog();
    run.cluster.getNode("sink-1").crash();

    requireRefusal("[sink-1] have not answered");

    returnFirstDisk(disks);
    run.startAllNodes();
    verifyAllResults();
  }

  @Test
  void skipsNothingIfADiskReturnsAfterTheAnswers() {
    Map<SimulatedNode, SimulatedDisk> disks = loseBacklog();
    List<Object> outcomes = startSkipWithoutItsPlan();

    returnFirstDisk(disks);
    run.runForMillis(500);
    setControllerFilter(message -> message);

    verifyAllResults();
    run.waitUntil("the end of the call", () -> !outcomes.isEmpty());
    assertThat(outcomes.toString()).contains("UNAVAILABLE");
    assertThat(run.cluster.history.getState().getSkips().getHistory().getCount()).isZero();
  }

  @Test
  void computesNothingDuringASurveyAndCancelsThatOfAFailedSink() {
    var _ = run.commitWithoutProcessors();
    List<SimulatedNode> sources = run.cluster.getNodes(NodeRole.SOURCE);
    sources.forEach(SimulatedNode::restart);
    Fault unreadableDisks = new StorageFaults(run.cluster).failReads(sources, 1);
    run.startAllNodes();
    run.waitForReportedLoss();
    var _ = startSkipWithoutItsPlan();
    SinkRole other = (SinkRole) run.cluster.getNode("sink-1").findInstance().orElseThrow().role();
    long nextBatch = other.getCheckpoint().getNextBatch();

    sink.crash();
    unreadableDisks.repair().run();
    run.runForMillis(3000);
    setControllerFilter(message -> message);

    assertThat(other.getCheckpoint().getNextBatch()).isEqualTo(nextBatch);
    run.waitUntil("further results", () -> other.getCheckpoint().getNextBatch() > nextBatch);
    assertThat(run.cluster.history.getState().getSkips().getHistory().getCount()).isZero();
  }

  @Test
  void aDryRunChangesNothingAndARepeatedCallSkipsOnce() {
    var _ = loseBacklog();
    Object planned = checker.callSink(sink, SkipLostEventsRequest.newBuilder().setIsDryRun(true));
    run.runForMillis(500);
    assertThat(run.listMembers()).allMatch(LossRun::reportsLoss);

    for (SimulatedNode node : run.cluster.getNodes(NodeRole.SINK)) {
      assertThat(checker.callSink(node, SkipLostEventsRequest.newBuilder().setToken(7)))
          .isInstanceOf(SkipLostEventsResponse.class)
          .isEqualTo(planned);
    }
    MetadataState state = run.cluster.history.getState();
    assertThat(state.getSkips().getHistory().getCount()).isEqualTo(1);
    assertThat(MetadataState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  @Test
  void skipsExactlyTheLostEventsOfEachLoss() {
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      var _ = loseBacklog();
      SkipLostEventsResponse response = checker.skipLostEvents(false);
      assertThat(response.getSkippedRangesCount()).isGreaterThan(1);
      assertThat(response.getMinReplayOffset()).isZero();
      run.runForMillis(1500);
    }

    verifyAllResults();
  }

  @Test
  void aClientThatKnowsNoSkipsFailsAtEachOneAndCanOpenOnlyDirectlyAfterIt() {
    var _ = loseBacklog();
    SkipLostEventsResponse response = checker.skipLostEvents(false);
    OffsetRange range = response.getSkippedRanges(0);
    run.runForMillis(1000);

    Status status = SinkReader.readUntilError(run.cluster, sink, LossRun.SUBSCRIPTION, 0);

    assertThat(status.getCode()).isEqualTo(Status.Code.DATA_LOSS);
    assertThat(status.getDescription())
        .startsWith(
            "offsets %d-%d are skipped"
                .formatted(range.getFirstOffset(), range.getEndOffset() - 1));
    CommitPositionRequest commit =
        CommitPositionRequest.newBuilder()
            .setSubscription(LossRun.SUBSCRIPTION)
            .setNextOffset(range.getFirstOffset())
            .build();
    run.<Subscription>callSink(
        sink,
        (role, call) ->
            role.getSubscriberRequests().commitPosition(commit, new ClientConnection(), call));
    assertThat(
            SinkReader.readUntilError(run.cluster, sink, LossRun.SUBSCRIPTION, range.getEndOffset())
                .getDescription())
        .contains("are skipped")
        .isNotEqualTo(status.getDescription());
    // Without a token, the client may have read the results below this offset before the loss.
    long laterOffset = response.getSkippedRangesList().getLast().getEndOffset();
    assertThat(response.getFirstChangedOffset()).isLessThan(laterOffset);
    assertThat(
            SinkReader.readUntilError(run.cluster, sink, LossRun.SUBSCRIPTION, laterOffset)
                .getCode())
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void aFilteredSubscriptionStopsAtSkippedOffsetsUntilItIsTold() {
    CreateSubscriptionRequest request =
        CreateSubscriptionRequest.newBuilder()
            .setName("filtered")
            .setFilter(StreamFilter.newBuilder().addNames("unmatched"))
            .build();
    run.<Subscription>callSink(
        sink, (role, call) -> role.getRequests().createSubscription(request, call));
    var _ = loseBacklog();
    SkipLostEventsResponse response = checker.skipLostEvents(false);
    run.finishInput();
    run.runForMillis(5000);

    assertThat(
            run.cluster
                .history
                .getState()
                .getSubscriptions()
                .findSubscription("filtered")
                .orElseThrow()
                .getPosition())
        .isEqualTo(response.getSkippedRanges(0).getFirstOffset());
    RecordingSubscriber subscriber = new RecordingSubscriber(run.cluster, "filtered");
    run.waitUntil("the end", () -> subscriber.getNextOffset() == run.getOrder().getNextOffset());
    assertThat(subscriber.skippedRanges).isEqualTo(response.getSkippedRangesList());
  }

  @Test
  void refusesTheTokenOfServedResultsThatAreGoneAndIgnoresTheirReturningCopy() {
    RecordingSubscriber subscriber = new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION);
    // Both sinks continue on disks that have no result past the checkpoint.
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(1500);
    Map<SimulatedNode, SimulatedDisk> earlierDisks = new LinkedHashMap<>();
    run.cluster
        .getNodes(NodeRole.SINK)
        .forEach(node -> earlierDisks.put(node, node.getDisk().copySyncedContent()));
    run.startAllNodes();
    OrderedBatch entry = run.storeResultsWithoutCheckpoint();
    long servedOffset = subscriber.getNextOffset();
    SimulatedDisk diskWithServedResults = sink.getDisk();
    run.destroyNodes(run.listCopies(entry));
    earlierDisks.forEach(run::restartWithDisk);
    run.startAllNodes();
    run.waitForReportedLoss();

    SkipLostEventsResponse response = checker.skipLostEvents(false);
    assertThat(response.getFirstChangedOffset()).isLessThan(servedOffset);
    run.runForMillis(2000);
    run.restartWithDisk(sink, diskWithServedResults);
    run.runForMillis(2000);
    run.cluster.getNode("sink-1").crash();

    verifyAllResults();
    checker.verifySubscriber(subscriber);
    assertThat(subscriber.hasError(Status.Code.INVALID_ARGUMENT)).isTrue();
  }

  @Test
  void keepsAnExportedModelAndGivesUpDependentEventsOnlyIfAsked() {
    run.cluster
        .getNodes(NodeRole.SINK)
        .forEach(
            node -> node.findInstance().orElseThrow().process().setDiskDelayNanos(5_000_000_000L));
    run.runForMillis(1000);
    ExportModelResponse exported = exportModel(ExportModelRequest.getDefaultInstance());
    OrderedBatch entry = run.getOrder().getBatch(run.getOrder().getCheckpoint().getNextBatch() + 1);
    run.listMembers().forEach(SimulatedNode::crash);
    run.destroyNodes(run.listCopies(entry));
    run.startAllNodes();
    run.waitForReportedLoss();

    requireRefusal("--include-dependent");
    SkipLostEventsResponse response = checker.skipLostEvents(true);

    assertThat(response.getMinReplayOffset()).isEqualTo(exported.getNextOffset());
    verifyAllResults();
    assertThat(
            exportModel(
                ExportModelRequest.newBuilder()
                    .setModelVersion(exported.getModelVersion())
                    .build()))
        .isEqualTo(exported);
  }

  private Map<SimulatedNode, SimulatedDisk> loseBacklog() {
    Map<SimulatedNode, SimulatedDisk> disks =
        run.destroyNodes(run.listCopies(run.commitWithoutProcessors()));
    run.startAllNodes();
    run.waitForReportedLoss();
    return disks;
  }

  /** Starts a skip whose plan the controllers ignore, and returns the list for its outcome. */
  private List<Object> startSkipWithoutItsPlan() {
    List<NodeMessage> plans = new ArrayList<>();
    setControllerFilter(
        message -> {
          boolean hasPlan =
              Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal())
                  .getCommandList()
                  .getCommandsList()
                  .stream()
                  .anyMatch(command -> command.getSkipInput().hasPlan());
          return hasPlan && plans.add(message) ? NodeMessage.getDefaultInstance() : message;
        });
    List<Object> outcomes = new ArrayList<>();
    ClientCall<SkipLostEventsResponse> call =
        new ClientCall<>(run.cluster, sink, outcomes::add, outcomes::add);
    SkipLostEventsRequest request = SkipLostEventsRequest.newBuilder().setToken(1).build();
    call.sendToServer(SinkRole.class, role -> role.getSkipRequests().skipLostEvents(request, call));
    run.waitUntil("the plan", () -> !plans.isEmpty());
    return outcomes;
  }

  /** Returning both would lose the events that only their replacements have. */
  private void returnFirstDisk(Map<SimulatedNode, SimulatedDisk> disks) {
    Map.Entry<SimulatedNode, SimulatedDisk> first = disks.entrySet().iterator().next();
    run.restartWithDisk(first.getKey(), first.getValue());
  }

  private void setControllerFilter(UnaryOperator<NodeMessage> filter) {
    run.cluster
        .getNodes(NodeRole.CONTROLLER)
        .forEach(controller -> controller.setMessageFilter(filter));
  }

  private ExportModelResponse exportModel(ExportModelRequest request) {
    return (ExportModelResponse)
        run.<ExportModelResponse>callSink(
            sink, (role, call) -> role.getHistoryRequests().exportModel(request, call));
  }

  private void requireRefusal(String reason) {
    assertThat(checker.callSink(sink, SkipLostEventsRequest.newBuilder()).toString())
        .contains("OUT_OF_RANGE", reason);
  }

  private void verifyAllResults() {
    run.waitUntil("no report", () -> run.listMembers().stream().noneMatch(LossRun::reportsLoss));
    run.finishInput();
    checker.verifySubscriber(new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION));
  }
}
