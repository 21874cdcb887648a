package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.RecordReference;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payload that is retained while one of its holders is down regains a second copy. */
final class HolderReplacementTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivesTheLossOfBothOriginalHoldersInSequence(long seed) {
    ScriptedRun run = retainPayload(seed, ScriptedRun.createNodes(2));

    for (SimulatedNode source : run.cluster.getNodes(NodeRole.SOURCE)) {
      run.destroyNode(source);
      waitForTwoCopies(run);
    }

    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    run.consumeAllResults();
    run.cluster.getAllNodes().forEach(SimulatedNode::start);
    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
  }

  @Test
  void addsOneHolderForAPausedHolderAndRepairsItsCopies() {
    ScriptedRun run = retainPayload(1, ScriptedRun.createNodes(2));

    run.cluster.getNode("source-0").findInstance().orElseThrow().process().setPaused(true);
    run.runForMillis(5000);

    assertThat(listRetainedRecords(run)).allMatch(record -> record.getHolderIdsCount() == 3);
    assertThat(run.retention.hasTwoPayloadCopies()).isTrue();
    SimulatedNode addedHolder =
        run.cluster.getNode(listRetainedRecords(run).getFirst().getHolderIds(2));
    run.destroyNode(addedHolder);
    addedHolder.start();
    run.waitUntil("a copy on every holder", run.retention::hasTwoPayloadCopies);
  }

  @Test
  void repairsFromAHolderThatWasAddedDuringTheRepair() {
    ScriptedRun run = retainPayload(1, ScriptedRun.createNodes(2));
    SimulatedNode source = run.cluster.getNode("source-0");
    run.destroyNode(source);
    Runnable removePartition =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.equals("source-0") && !receiverId.startsWith("controller"));
    source.start();
    waitForTwoCopies(run);

    run.destroyNode(run.cluster.getNode("source-1"));
    removePartition.run();

    run.waitUntil(
        "the repair of source-0",
        () ->
            listRetainedRecords(run).stream()
                .allMatch(record -> source.payloadTracker.isHeld(record.getId())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1"})
  void addsNoHolderOnTheHostOfTheRemainingCopy(String colocatedSinkId) {
    ScriptedRun run =
        retainPayload(1, ScriptedRun.createColocatedNodes("source-1", colocatedSinkId));

    run.destroyNode(run.cluster.getNode("source-0"));
    waitForTwoCopies(run);

    assertThat(listRetainedRecords(run))
        .noneMatch(record -> record.getHolderIdsList().contains(colocatedSinkId));
  }

  @Test
  void choosesHoldersOnDifferentHosts() {
    ScriptedRun run = retainPayload(1, ScriptedRun.createColocatedNodes("source-0", "source-1"));

    assertThat(listRetainedRecords(run))
        .as("holders")
        .allMatch(record -> record.getHolderIds(1).startsWith("sink"));
  }

  @Test
  void addsNoHolderWhileBothHoldersRespond() {
    ScriptedRun run = retainPayload(1, ScriptedRun.createNodes(2));

    run.runForMillis(5000);

    assertThat(listRetainedRecords(run)).allMatch(record -> record.getHolderIdsCount() == 2);
  }

  /** Returns a run whose processors are down and whose last events have no results. */
  private static ScriptedRun retainPayload(long seed, List<NodeConfig> nodes) {
    ScriptedRun run = new ScriptedRun(seed, nodes, 10_000_000);
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(600);
    run.finishInput();
    assertThat(listRetainedRecords(run)).hasSizeGreaterThan(20);
    return run;
  }

  private static void waitForTwoCopies(ScriptedRun run) {
    run.waitUntil(
        "two copies on running nodes",
        () -> listRetainedRecords(run).stream().allMatch(record -> countCopies(run, record) >= 2));
  }

  private static long countCopies(ScriptedRun run, RecordReference record) {
    return record.getHolderIdsList().stream()
        .map(run.cluster::getNode)
        .filter(
            node -> node.findInstance().isPresent() && node.payloadTracker.isHeld(record.getId()))
        .count();
  }

  private static List<RecordReference> listRetainedRecords(ScriptedRun run) {
    BatchOrder order = run.getOrder();
    return LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(batch -> order.getBatch(batch).getRecord())
        .toList();
  }
}
