package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.wire.NodeMessage;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gauges that end a repair are 0 only while all retained data has two synced copies. */
final class RepairProgressTest {
  private static final String UNDER_REPLICATED = "ecstream.under.replicated.events";
  private static final String MISSING_RECORDS = "ecstream.holder.missing.records";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNothingUnderLoadWithoutAFault(boolean isReading) {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 10_000_000);
    run.subscriber.setReading(isReading);
    for (int step = 0; step < 60; step++) {
      run.runForMillis(50);
      for (SimulatedNode node : run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK)) {
        assertThat(readGauge(node, UNDER_REPLICATED) + readGauge(node, MISSING_RECORDS)).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {UNDER_REPLICATED, MISSING_RECORDS})
  void countsTheResultsThatASourceMustCopy(String gaugeName) {
    ScriptedRun run = retainResults();
    run.destroyNode(run.cluster.getNode("sink-1"));
    SimulatedNode source = run.cluster.getNode("source-0");
    run.runForMillis(3000);
    assertThat(readGauge(source, gaugeName)).isZero();
    run.cluster.network.limitBandwidth(NodeMessage.KindCase.FETCHED_RESULTS, 5000);

    run.destroyNode(source);
    source.start();
    run.waitUntil("the end of the repair", () -> readGauge(source, gaugeName) == 0);

    run.destroyNode(run.cluster.getNode("sink-0"));
    run.cluster.network.limitBandwidth(NodeMessage.KindCase.FETCHED_RESULTS, 1 << 30);
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @ParameterizedTest
  @ValueSource(strings = {UNDER_REPLICATED, MISSING_RECORDS, "ecstream.sink.missing.results"})
  void countsResultsUntilTheSinkHasSyncedThem(String gaugeName) {
    ScriptedRun run = retainResults();
    run.cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::crash);
    SimulatedNode sink = run.cluster.getNode("sink-1");

    run.destroyNode(sink);
    sink.start();
    run.waitUntil("the end of the repair", () -> readGauge(sink, gaugeName) == 0);

    assertThat(run.retention.hasTwoResultCopies()).isTrue();
  }

  @Test
  void countsPayloadUntilTheHolderHasSyncedIt() {
    ScriptedRun run = retainPayload();
    SimulatedNode source = run.cluster.getNode("source-0");

    run.destroyNode(source);
    source.start();
    source.findInstance().orElseThrow().process().setDiskDelayNanos(300_000_000);
    run.waitUntil("the end of the repair", () -> readGauge(source, MISSING_RECORDS) == 0);

    assertThat(run.retention.hasTwoPayloadCopies()).isTrue();
  }

  @Test
  void countsTheCopiesOfANodeThatStaysDownUntilAnotherHasThem() {
    ScriptedRun run = retainPayload();
    SimulatedNode observer = run.cluster.getNode("source-1");

    run.destroyNode(run.cluster.getNode("source-0"));

    run.waitUntil("a nonzero count", () -> readGauge(observer, UNDER_REPLICATED) > 0);
    run.waitUntil("the end of the repair", () -> readGauge(observer, UNDER_REPLICATED) == 0);
    assertOutputSurvivesLoss(run, observer);
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "failing", "hung", "without controllers"})
  void replacesARunningHolderThatCannotRepairItself(String fault) {
    ScriptedRun run = retainPayload();
    SimulatedNode source = run.cluster.getNode("source-0");
    SimulatedNode supplier = run.cluster.getNode("source-1");
    int[] fetchCount = {0};
    supplier.setMessageFilter(
        message -> {
          fetchCount[0] += message.hasFetchRecord() ? 1 : 0;
          return message;
        });
    run.destroyNode(source);
    if (fault.equals("full")) {
      source.getDisk().setForeignBytes(SimulatedNode.DISK_BYTES);
    }
    source.start();
    switch (fault) {
      case "failing" -> source.getDisk().setFailureProbabilities(1, 0);
      case "hung" ->
          source.findInstance().orElseThrow().process().setDiskDelayNanos(1000_000_000_000L);
      case "without controllers" -> {
        var _ =
            run.cluster.network.addPartition(
                (senderId, receiverId) ->
                    senderId.startsWith("controller") && receiverId.equals("source-0"));
      }
      default -> {}
    }

    run.runForMillis(7000);
    fetchCount[0] = 0;
    run.runForMillis(2000);

    assertThat(fetchCount[0]).isLessThanOrEqualTo(10);
    assertThat(readGauge(supplier, UNDER_REPLICATED)).isZero();
    assertOutputSurvivesLoss(run, supplier);
  }

  @Test
  void scrubRepairsPayloadThatNothingReads() throws IOException {
    ScriptedRun run = retainPayload();
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::crash);
    damageSegments(run.cluster.getNode("source-0"), "payload");

    run.runForMillis(35_000);

    run.cluster.getNode("source-1").crash();
    run.cluster.getNode("source-0").restart();
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);
    assertOutputSurvivesLoss(run, run.cluster.getNode("source-1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-1", "source-0"})
  void scrubRepairsResultsThatNothingReads(String nodeId) throws IOException {
    ScriptedRun run = retainResults();
    if (nodeId.startsWith("source")) {
      run.destroyNode(run.cluster.getNode("sink-1"));
      run.runForMillis(3000);
    }
    run.cluster.getNode("source-1").crash();
    damageSegments(run.cluster.getNode(nodeId), "result");

    run.runForMillis(35_000);

    run.destroyNode(run.cluster.getNode("sink-0"));
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @Test
  void scrubRepairsASegmentWithoutItsHeadersAndFirstRecord() throws IOException {
    ScriptedRun run = retainResults();
    run.cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::crash);
    SimulatedNode sink = run.cluster.getNode("sink-1");
    damageSegments(sink, "result");
    for (String fileName : sink.getDisk().listFiles()) {
      if (fileName.startsWith("result")) {
        sink.getDisk().flipBit(fileName, 0);
        sink.getDisk().flipBit(fileName, Byte.SIZE * Disk.BLOCK_BYTES / 2);
      }
    }

    run.runForMillis(35_000);

    sink.crash();
    run.destroyNode(run.cluster.getNode("sink-0"));
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1"})
  void copiesTheResultsThatAnEmptySinkWithoutControllersLacks(String sinkId) {
    ScriptedRun run = retainResults();
    SimulatedNode sink = run.cluster.getNode(sinkId);
    run.destroyNode(sink);
    Runnable heal =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.equals(sinkId) && receiverId.startsWith("controller"));
    sink.start();

    run.runForMillis(5000);

    run.cluster.getNodes(NodeRole.SINK).forEach(run::destroyNode);
    heal.run();
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  @Test
  void copiesTheResultsOfASinkWithoutControllersIfTheOtherSinkIsEmpty() {
    ScriptedRun run = retainResults();
    SimulatedNode emptySink = run.cluster.getNode("sink-1");
    var _ =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                receiverId.equals("sink-0") && senderId.matches("controller.*|sink-1"));
    SimulatedNode intactSink = run.cluster.getNode("sink-0");
    intactSink.setMessageFilter(
        message -> message.hasFetchResults() ? NodeMessage.getDefaultInstance() : message);
    run.destroyNode(emptySink);
    emptySink.start();
    run.runForMillis(3000);
    intactSink.setMessageFilter(message -> message);

    run.runForMillis(10_000);

    run.destroyNode(intactSink);
    run.consumeAllResults();
  }

  @Test
  void repeatsNoFetchOfResultsOnASlowLinkBeforeItsTimeout() {
    ScriptedRun run = retainResults();
    int[] fetchCount = {0};
    run.cluster
        .getNode("sink-0")
        .setMessageFilter(
            message -> {
              fetchCount[0] += message.hasFetchResults() ? 1 : 0;
              return message;
            });
    run.cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::crash);
    run.cluster.network.limitBandwidth(NodeMessage.KindCase.FETCHED_RESULTS, 100);
    SimulatedNode sink = run.cluster.getNode("sink-1");

    run.destroyNode(sink);
    sink.start();
    run.runForMillis(5000);

    assertThat(fetchCount[0]).isBetween(1, 7);
  }

  static double readGauge(SimulatedNode node, String name) {
    return node.findInstance().orElseThrow().process().getMeterRegistry().get(name).gauge().value();
  }

  /** Damages the first record of each segment of a running node. */
  private static void damageSegments(SimulatedNode node, String logName) throws IOException {
    node.markDamaged();
    for (String fileName : node.getDisk().listFiles()) {
      if (fileName.startsWith(logName)) {
        node.getDisk().flipBit(fileName, Disk.BLOCK_BYTES * Byte.SIZE);
      }
    }
  }

  private static void assertOutputSurvivesLoss(ScriptedRun run, SimulatedNode node) {
    run.destroyNode(node);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  /** Returns an idle run with retained results whose payload is released. */
  private static ScriptedRun retainResults() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    run.subscriber.setReading(false);
    run.runForMillis(1200);
    run.finishInput();
    run.runForMillis(2000);
    return run;
  }

  /** Returns an idle run whose processors are down and whose last events have no results. */
  private static ScriptedRun retainPayload() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 10_000_000);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(600);
    run.finishInput();
    return run;
  }
}
