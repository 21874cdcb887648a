package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.storage.Disk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With an idle subscription and one failed sink, a source stores the results' second copy. */
final class ResultCopierTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void releasesPayloadWhileASinkIsKilledPausedOrIsolated(long seed) {
    ScriptedRun run = retainResults(seed, ScriptedRun.createNodes(2));

    var _ = new NodeFaults(run.cluster).disableNode(run.cluster.pickNode(NodeRole.SINK));

    assertPayloadIsReleased(run);
    assertThat(run.cluster.getNode("source-1").resultTracker.isEmpty()).isTrue();
  }

  @Test
  void releasesPayloadWhileTheDiskOfASinkFails() {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));

    run.cluster.getNode("sink-1").getDisk().setFailureProbabilities(1, 0);

    assertPayloadIsReleased(run);
  }

  @ParameterizedTest
  @CsvSource({"sink-0, sink-1", "sink-1, sink-0"})
  void restoresBothSinksFromASourceAfterAPowerLoss(String firstSinkId, String secondSinkId) {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));
    run.destroyNode(run.cluster.getNode(firstSinkId));
    assertPayloadIsReleased(run);

    run.destroyNode(run.cluster.getNode(secondSinkId));
    new NodeFaults(run.cluster).cutPower(run.cluster.getAllNodes()).repair().run();

    run.runForMillis(200);
    run.finishInput();
    run.waitUntil("the results on both sinks", run.retention::hasTwoResultCopies);
    run.consumeAllResults();
    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
  }

  @Test
  void restoresEveryPairFromSourcesThatCopySeveralEach() {
    ScriptedRun run = retainResults(1, Scenario.replaceSinks(ScriptedRun.createNodes(2), 3));
    List.of("sink-0", "sink-3", "sink-4").forEach(id -> run.destroyNode(run.cluster.getNode(id)));
    assertPayloadIsReleased(run);

    List.of("sink-1", "sink-2", "sink-5").forEach(id -> run.destroyNode(run.cluster.getNode(id)));
    new NodeFaults(run.cluster).cutPower(run.cluster.getAllNodes()).repair().run();
    run.finishInput();

    run.waitUntil("the results on both sinks of each pair", run.retention::hasTwoResultCopies);
    run.consumeAllResults();
    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
  }

  @Test
  void restoresTheOnlySinkOfAnIdleClusterFromASource() {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));
    run.finishInput();
    run.runForMillis(1000);
    run.destroyNode(run.cluster.getNode("sink-0"));
    waitForAllResults(run, "source-0");

    SimulatedNode sink = run.cluster.getNode("sink-1");
    run.destroyNode(sink);
    sink.start();

    run.consumeAllResults();
  }

  @Test
  void restoresTheResultsThatFollowAGapInTheLastCopy() throws IOException {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));
    run.destroyNode(run.cluster.getNode("sink-0"));
    run.finishInput();
    waitForAllResults(run, "source-0");
    SimulatedNode source = run.cluster.getNode("source-0");
    source.crash();
    source.markDamaged();
    for (String fileName : source.getDisk().listFiles()) {
      if (fileName.startsWith("result")) {
        // Damages the first record after the header block.
        source.getDisk().flipBit(fileName, Disk.BLOCK_BYTES * Byte.SIZE);
      }
    }
    run.destroyNode(run.cluster.getNode("sink-1"));

    run.cluster.getAllNodes().forEach(SimulatedNode::start);

    List<Long> offsets = listRetainedOffsets(run);
    List<Long> intactOffsets = offsets.stream().filter(source::holdsResults).toList();
    assertThat(intactOffsets).isNotEmpty().hasSizeLessThan(offsets.size());
    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      run.waitUntil(
          "the intact results on " + sink,
          () -> intactOffsets.stream().allMatch(sink::holdsResults));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheNextSourceWhenTheFirstFails(boolean isDiskFailure) {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));
    run.destroyNode(run.cluster.getNode("sink-0"));
    waitForAllResults(run, "source-0");

    SimulatedNode source = run.cluster.getNode("source-0");
    if (isDiskFailure) {
      source.getDisk().setFailureProbabilities(1, 0);
    } else {
      run.destroyNode(source);
    }

    waitForAllResults(run, "source-1");
    assertPayloadIsReleased(run);
  }

  @Test
  void usesNoSourceOnTheHostOfTheRemainingSink() {
    ScriptedRun run = retainResults(1, ScriptedRun.createColocatedNodes("source-0", "sink-0"));

    run.destroyNode(run.cluster.getNode("sink-1"));

    assertPayloadIsReleased(run);
    assertThat(run.cluster.getNode("source-0").resultTracker.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivesTheLossOfAHostWithBothSinks(long seed) {
    ScriptedRun run =
        new ScriptedRun(seed, ScriptedRun.createColocatedNodes("sink-0", "sink-1"), 20_000_000);
    run.subscriber.setReading(false);
    long unconsumedOffset = run.getOrder().getNextOffset();
    run.waitUntil(
        "the release of payload whose results are not consumed",
        () -> run.getOrder().getCheckpoint().getNextOffset() > unconsumedOffset);

    run.cluster.getNodes(NodeRole.SINK).forEach(run::destroyNode);
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.finishInput();
    run.consumeAllResults();
  }

  @Test
  void stopsCopyingWhenTheSinkHasRecovered() {
    ScriptedRun run = retainResults(1, ScriptedRun.createNodes(2));
    SimulatedNode sink = run.cluster.getNode("sink-0");
    run.destroyNode(sink);
    waitForAllResults(run, "source-0");
    sink.start();
    run.runForMillis(2000);

    long offset = run.getOrder().getNextOffset();
    assertPayloadIsReleased(run);

    assertThat(run.cluster.getNodes(NodeRole.SOURCE))
        .noneMatch(source -> source.holdsResults(offset));
  }

  /** Returns a run with an idle subscriber and retained results whose payload is released. */
  private static ScriptedRun retainResults(long seed, List<NodeConfig> nodes) {
    ScriptedRun run = new ScriptedRun(seed, nodes, 20_000_000);
    run.subscriber.setReading(false);
    run.runForMillis(1200);
    assertThat(run.getOrder().getCheckpoint().getNextOffset())
        .isGreaterThan(run.subscriber.getDurableOffset());
    return run;
  }

  /** Asserts that events continue to commit, and that no payload is retained for 1.5 s. */
  private static void assertPayloadIsReleased(ScriptedRun run) {
    for (int round = 0; round < 2; round++) {
      long nextBatch = run.getOrder().getNextBatch();
      run.runForMillis(1500);
      assertThat(run.getOrder().getCheckpoint().getNextBatch()).isGreaterThan(nextBatch);
    }
  }

  /** Waits until {@code nodeId} has synced the retained result of every event committed so far. */
  private static void waitForAllResults(ScriptedRun run, String nodeId) {
    List<Long> offsets = listRetainedOffsets(run);
    run.waitUntil(
        "the results on " + nodeId,
        () -> offsets.stream().allMatch(run.cluster.getNode(nodeId)::holdsResults));
  }

  /** Returns the first offset of each micro-batch whose results are retained. */
  private static List<Long> listRetainedOffsets(ScriptedRun run) {
    long retainedOffset = run.cluster.history.getState().getSubscriptions().getRetainedOffset();
    return run.cluster.history.getExpectedResults().getResultsFrom(retainedOffset).stream()
        .map(ResultBatch::getFirstOffset)
        .toList();
  }
}
