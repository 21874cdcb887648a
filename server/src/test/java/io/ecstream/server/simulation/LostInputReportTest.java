package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a cluster reports that every copy of an input record is lost, and when it does not. */
final class LostInputReportTest {
  private final LossRun run = new LossRun(1, Plan.AUTO, 2, 1);
  private final SimulatedNode sink = run.cluster.getNode("sink-1");
  private final List<SimulatedNode> sources = run.cluster.getNodes(NodeRole.SOURCE);

  @Test
  void namesTheLossAndRefusesEvents() {
    long firstOffset = loseInput();

    assertThat(run.listMembers())
        .map(LossRun::findFailure)
        .allMatch(text -> text.contains("offsets " + firstOffset + " to "))
        .allMatch(text -> text.contains("source-0") && text.contains("source-1"));
    for (SimulatedNode node : run.listMembers()) {
      MeterRegistry meters = node.findInstance().orElseThrow().process().getMeterRegistry();
      assertThat(meters.get("ecstream.lost.input").gauge().value()).isEqualTo(1);
    }
    run.runForMillis(100);
    long endOffset = run.getOrder().getNextOffset();
    run.runForMillis(3000);
    assertThat(run.getOrder().getNextOffset()).isEqualTo(endOffset);
  }

  @Test
  void failsTheCallsThatNeedTheLostEvents() {
    long firstOffset = loseInput();
    MemberAdministrator administrator = new MemberAdministrator(run.cluster);
    assertThat(listMembers()).isInstanceOf(MemberList.class);
    String addedId = administrator.addNodes(NodeRole.SOURCE, 1, 1).getFirst();
    run.cluster.getNode(addedId).start();
    run.runForMillis(1500);
    administrator.removeNodes(List.of("source-0"));
    run.runForMillis(500);

    List<Object> outcomes =
        List.of(
            SinkReader.readUntilError(run.cluster, sink, LossRun.SUBSCRIPTION, 0),
            run.<ExportModelResponse>callSink(
                sink,
                (role, call) ->
                    role.getHistoryRequests()
                        .exportModel(ExportModelRequest.getDefaultInstance(), call)),
            listMembers());

    for (Object outcome : outcomes) {
      assertThat(outcome.toString()).contains("DATA_LOSS", "offsets " + firstOffset + " to ");
    }
  }

  @Test
  void endsTheReportWhenACopyReturns() {
    var _ = run.commitWithoutProcessors();
    Map<SimulatedNode, SimulatedDisk> disks = run.destroyNodes(sources);
    run.startAllNodes();
    run.waitForReportedLoss();

    run.restartWithDisk(sources.getLast(), Objects.requireNonNull(disks.get(sources.getLast())));

    scoreAllEvents();
  }

  @Test
  void keepsTheReportWhileAHolderIsDown() {
    var _ = loseInput();

    sources.getFirst().crash();
    run.runForMillis(5000);

    assertThat(List.of(sources.getLast(), sink)).allMatch(LossRun::reportsLoss);
  }

  @Test
  void reportsARecordThatNoHolderCanReadUntilOneCan() {
    var _ = run.commitWithoutProcessors();
    sources.forEach(SimulatedNode::restart);
    Fault fault = new StorageFaults(run.cluster).failReads(sources, 1);
    run.startAllNodes();
    run.waitForReportedLoss();

    fault.repair().run();

    scoreAllEvents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNothingWhileTheOtherHolderIsDownOrPaused(boolean isPaused) {
    var _ = run.commitWithoutProcessors();
    SimulatedProcess process = sources.getLast().findInstance().orElseThrow().process();
    process.setPaused(true);
    if (!isPaused) {
      sources.getLast().crash();
    }
    run.destroyNodes(List.of(sources.getFirst()));
    sources.getFirst().start();
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);

    requireNoReport();

    process.setPaused(false);
    run.startAllNodes();
    scoreAllEvents();
  }

  @Test
  void reportsNothingDuringASlowRepairWithoutProcessors() {
    var _ = run.commitWithoutProcessors();
    run.cluster.network.limitBandwidth(NodeMessage.KindCase.STORE_RECORD, 2000);
    run.destroyNodes(List.of(sources.getFirst()));
    sources.getFirst().start();

    requireNoReport();
  }

  @Test
  void usesACopyOnANodeThatIsNoHolder() {
    // The sinks' late copies of every record are third copies.
    for (SimulatedNode source : sources) {
      source.setMessageFilter(
          message -> {
            if (message.hasStoreRecord()) {
              storeOnSink(message);
            }
            return message;
          });
    }
    // The sink has no copy of the earlier records, so they must be scored first.
    run.runForMillis(100);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(300);
    run.finishInput();
    OrderedBatch last = run.getOrder().getBatch(run.getOrder().getNextBatch() - 1);
    assertThat(last.getRecord().getHolderIdsList()).doesNotContain(sink.config.id());
    run.runForMillis(100);

    run.destroyNodes(sources);
    run.startAllNodes();

    requireNoReport();
    scoreAllEvents();
  }

  private void storeOnSink(NodeMessage message) {
    SimulatedNode.Instance instance = sink.findInstance().orElseThrow();
    NodeMessage copy =
        NodeMessage.newBuilder()
            .setStoreRecord(message.getStoreRecord().toBuilder().clearSendNanos())
            .build();
    instance.process().execute(() -> instance.role().handleMessage("source-0", copy));
  }

  /** Returns the first offset without a result. */
  private long loseInput() {
    var _ = run.commitWithoutProcessors();
    run.destroyNodes(sources);
    run.startAllNodes();
    run.waitForReportedLoss();
    return run.getOrder().getCheckpoint().getNextOffset();
  }

  private Object listMembers() {
    return run.<MemberList>callSink(
        sink, (role, call) -> role.getMemberRequests().listMembers(call));
  }

  private void requireNoReport() {
    BooleanSupplier hasReport = () -> run.listMembers().stream().anyMatch(LossRun::reportsLoss);
    assertThat(run.cluster.scheduler.runUntil(hasReport, Duration.ofSeconds(10))).isFalse();
  }

  private void scoreAllEvents() {
    run.waitUntil("no report", () -> run.listMembers().stream().noneMatch(LossRun::reportsLoss));
    run.finishInput();
    ModelSubscriber subscriber = new ModelSubscriber(run.cluster, LossRun.SUBSCRIPTION, () -> {});
    run.waitUntil(
        "every result", () -> subscriber.getDurableOffset() == run.getOrder().getNextOffset());
  }
}
