package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.server.consensus.FormattedDisks;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.source.SourceListener;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Trainer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a node accepts fits its disk and its heap, and an outage of the sinks blocks no producer.
 */
final class NodeBoundsTest {
  private static final long MAX_BACKLOG_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"source-1", "sink-1"})
  void aNodeWithoutControllersStoresNoMoreThanTheBacklogBound(String nodeId) {
    SimulatedCluster cluster = startCluster(MAX_BACKLOG_BYTES, 1);
    SimulatedNode node = cluster.getNode(nodeId);
    long startOffset = getEndOffset(cluster);
    var _ = isolateFromControllers(cluster, nodeId);

    cluster.scheduler.runFor(Duration.ofSeconds(25));

    assertThat(getEndOffset(cluster) - startOffset).isGreaterThan(1000);
    assertThat(node.getDisk().getUsedBytes()).isLessThan(2 * MAX_BACKLOG_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"source-0", "sink-1"})
  void refusesEventsBeforeTheSmallestHeapCannotIndexTheirResults(String nodeId) {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    int capacityCount = 400;
    restartWithIndexCapacity(run.cluster.getNode(nodeId), capacityCount);
    long startBatch = run.getOrder().getNextBatch();
    run.subscriber.setReading(false);

    run.runForMillis(15_000);

    assertThat(run.getOrder().getNextBatch() - startBatch).isBetween(100L, (long) capacityCount);
    run.subscriber.setReading(true);
    run.finishInput();
    run.consumeAllResults();
  }

  @Test
  void aSourceCanIndexTheResultsAndPlaceholdersOfEveryPair() {
    int pairCount = 3;
    ScriptedRun run =
        new ScriptedRun(
            1, Scenario.replaceSinks(ScriptedRun.createNodes(2), pairCount), 20_000_000);
    int capacityCount = 1200;
    restartWithIndexCapacity(run.cluster.getNode("source-0"), capacityCount);
    long startBatch = run.getOrder().getNextBatch();
    run.subscriber.setReading(false);

    run.runForMillis(15_000);

    long entryCount = pairCount * (run.getOrder().getNextBatch() - startBatch);
    assertThat(entryCount).isBetween(300L, (long) capacityCount);
  }

  @Test
  void aSourceThatReachesNoSinkKeepsTheLimitOfTheirIndex() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    int capacityCount = 400;
    var _ =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                (senderId.startsWith("source") && receiverId.startsWith("sink"))
                    || (receiverId.startsWith("source") && senderId.startsWith("sink")));
    restartWithIndexCapacity(run.cluster.getNode("sink-1"), capacityCount);
    long startBatch = run.getOrder().getNextBatch();
    run.subscriber.setReading(false);

    run.runForMillis(15_000);

    assertThat(run.getOrder().getNextBatch() - startBatch).isBetween(100L, (long) capacityCount);
  }

  @Test
  void acknowledgesWhileTheOnlySinkHasNoControllers() {
    SimulatedCluster cluster = startCluster(1 << 30, 4);
    cluster.getNode("sink-0").crash();
    var _ = isolateFromControllers(cluster, "sink-1");
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertCommitsContinue(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "restart", "partition"})
  void acknowledgesWhileTheBacklogOfASinkOutageDrains(String fault) {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    SimulatedCluster cluster = run.cluster;
    run.finishInput();
    run.runForMillis(1000);
    cluster.getNode("sink-0").crash();
    SimulatedNode sink = cluster.getNode("sink-1");
    SimulatedProcess process = sink.findInstance().orElseThrow().process();
    Runnable repair =
        switch (fault) {
          case "pause" -> {
            process.setPaused(true);
            yield () -> process.setPaused(false);
          }
          case "restart" -> {
            sink.crash();
            yield sink::start;
          }
          default -> isolateFromControllers(cluster, "sink-1");
        };
    startProducers(cluster, 2);
    run.runForMillis(6000);
    var _ =
        new GrayFaults(cluster)
            .limitLink(
                (senderId, receiverId) ->
                    senderId.startsWith("processor") && receiverId.startsWith("sink"),
                60_000);

    repair.run();

    assertCommitsContinue(cluster);
  }

  @Test
  void aSinkWithAFullDiskServesTheResultsBeforeThoseInItsMemory() {
    SimulatedCluster cluster = createCluster(1 << 30, /* maxQueueBytes= */ 512 << 10);
    SimulatedNode sink = cluster.getNode("sink-0");
    sink.getDisk().setForeignBytes(SimulatedNode.DISK_BYTES - (64 << 10));
    List<ModelProducer> producers = startProducers(cluster, 1);
    ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    subscriber.setReading(false);
    cluster.scheduler.runFor(Duration.ofSeconds(8));
    // A restart without the other nodes' results leaves a gap, and new results fill the memory.
    sink.restart();
    sink.setMessageFilter(
        message -> message.hasFetchedResults() ? NodeMessage.getDefaultInstance() : message);
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    producers.forEach(ModelProducer::stopGenerating);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    sink.setMessageFilter(message -> message);

    cluster.getNode("sink-1").crash();
    subscriber.setReading(true);
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(subscriber.getDurableOffset()).isEqualTo(getEndOffset(cluster));
  }

  @Test
  void controllersWithFullDisksCommitMoreEntriesThanTheirLogFilesHold() {
    SimulatedCluster cluster = createCluster(1 << 30, Scenario.UNREACHED_QUEUE_BYTES);
    cluster.releasedEntries.setSnapshotInterval(1_000_000);
    startProducers(cluster, 1);
    var _ = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    for (SimulatedNode controller : cluster.getNodes(NodeRole.CONTROLLER)) {
      controller.restart(); // Creates the second log file.
      cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    cluster
        .getNodes(NodeRole.CONTROLLER)
        .forEach(node -> node.getDisk().setForeignBytes(SimulatedNode.DISK_BYTES));
    cluster.scheduler.runFor(Duration.ofSeconds(60));

    long startOffset = getEndOffset(cluster);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(getEndOffset(cluster)).isGreaterThan(startOffset);
  }

  @Test
  void controllersRestartOnFullDisksWithOneSmallLogFile() throws IOException {
    SimulatedCluster cluster = createCluster(1 << 30, Scenario.UNREACHED_QUEUE_BYTES);
    cluster.releasedEntries.setSnapshotInterval(1_000_000);
    startProducers(cluster, 4);
    var _ = new ModelSubscriber(cluster, "default", () -> {});
    for (SimulatedNode controller : cluster.getNodes(NodeRole.CONTROLLER)) {
      SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), 49 << 20);
      // The formatting writes log-1, so the first start uses log-0, and the restart the small file.
      createZeroFile(disk, "log-0", 48 << 20);
      createZeroFile(disk, "log-1", 576 << 10);
      FormattedDisks.formatDisk(disk, cluster.config);
      controller.replaceDisk(disk);
    }
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(25));

    cluster.getNodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    long startOffset = getEndOffset(cluster);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(getEndOffset(cluster)).isGreaterThan(startOffset);
  }

  @Test
  void aHolderWithAFullQueueServesOnlyTheOldestRequest() {
    SimulatedCluster cluster = createCluster(1 << 30, 16 << 10);
    startProducers(cluster, 4);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    List<Long> servedBatches = new ArrayList<>();
    cluster
        .getNode("sink-0")
        .setMessageFilter(
            message -> {
              message
                  .getManifests()
                  .getManifestsList()
                  .forEach(each -> servedBatches.add(each.getBatch()));
              return message;
            });

    requestManifests(cluster, 3, cluster.history.getState().getOrder().getNextBatch());
    requestManifests(cluster, 1, 2);
    requestManifests(cluster, 0, 1);
    requestManifests(cluster, 2, 3);
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(servedBatches).contains(0L, 3L).doesNotContain(1L, 2L);
  }

  @Test
  void sourcesCountTheEventsOfARepeatedRequestOnce() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    run.finishInput();
    long startOffset = getEndOffset(run.cluster);
    long[] eventCount = {0};
    SourceListener listener =
        new SourceListener() {
          @Override
          public void handleAcknowledgement(ProducerRange range, long admissionNanos) {
            eventCount[0] += range.getEventCount();
          }
        };
    for (SimulatedNode source : run.cluster.getNodes(NodeRole.SOURCE)) {
      ((SourceRole) source.findInstance().orElseThrow().role()).setListener(listener);
    }
    List<ModelProducer> producers = startProducers(run.cluster, 2);
    run.runForMillis(500);

    // Producers repeat their unanswered requests at the other source.
    Runnable heal =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.startsWith("source") && receiverId.startsWith("controller"));
    run.runForMillis(1000);
    heal.run();
    producers.forEach(ModelProducer::stopGenerating);
    run.runForMillis(3000);

    assertThat(eventCount[0]).isEqualTo(getEndOffset(run.cluster) - startOffset);
  }

  @Test
  void aSourceWithoutProcessorsLeavesItsRunsToTheOtherHolder() {
    SimulatedCluster cluster = startCluster(1 << 30, 8);
    cluster.network.closeBlockedConnections();
    var _ =
        cluster.network.addPartition(
            (senderId, receiverId) ->
                (senderId.equals("source-0") && receiverId.startsWith("processor"))
                    || (receiverId.equals("source-0") && senderId.startsWith("processor")));
    cluster.scheduler.runFor(Duration.ofSeconds(12));
    double hedgedCount = CongestionTest.countBatches(cluster, "hedged");

    assertCommitsContinue(cluster);

    assertThat(CongestionTest.countBatches(cluster, "hedged")).isEqualTo(hedgedCount);
  }

  private static void restartWithIndexCapacity(SimulatedNode node, int batchCount) {
    node.setMaxResultIndexBytes(batchCount * 256L);
    node.restart();
  }

  private static void assertCommitsContinue(SimulatedCluster cluster) {
    for (int step = 0; step < 10; step++) {
      long startOffset = getEndOffset(cluster);
      cluster.scheduler.runFor(Duration.ofMillis(300));
      assertThat(getEndOffset(cluster))
          .as("end offset in step %d", step)
          .isGreaterThan(startOffset);
    }
  }

  private static long getEndOffset(SimulatedCluster cluster) {
    return cluster.history.getExpectedResults().getEndOffset();
  }

  private static Runnable isolateFromControllers(SimulatedCluster cluster, String nodeId) {
    return cluster.network.addPartition(
        (senderId, receiverId) ->
            (senderId.equals(nodeId) && receiverId.startsWith("controller"))
                || (receiverId.equals(nodeId) && senderId.startsWith("controller")));
  }

  private static void requestManifests(SimulatedCluster cluster, long firstBatch, long endBatch) {
    BatchOrder order = cluster.history.getState().getOrder();
    DispatchRequest.Builder request = DispatchRequest.newBuilder().setTrainer(Trainer.TRAINER_SINK);
    for (long batch = firstBatch; batch < endBatch; batch++) {
      request.addBatches(order.getBatch(batch));
    }
    NodeMessage message = NodeMessage.newBuilder().setDispatchRequest(request).build();
    cluster
        .getNode("source-0")
        .findInstance()
        .orElseThrow()
        .role()
        .handleMessage("sink-0", message);
  }

  private static void createZeroFile(SimulatedDisk disk, String fileName, int byteCount)
      throws IOException {
    disk.createFile(fileName);
    disk.write(fileName, 0, List.of(ByteString.copyFrom(new byte[byteCount])));
  }

  private static SimulatedCluster createCluster(long maxBacklogBytes, long maxQueueBytes) {
    return new SimulatedCluster(
        new SplittableRandom(1),
        CongestionTest.createScenario().withLimits(maxBacklogBytes, maxQueueBytes));
  }

  private static SimulatedCluster startCluster(long maxBacklogBytes, int producerCount) {
    SimulatedCluster cluster = createCluster(maxBacklogBytes, Scenario.UNREACHED_QUEUE_BYTES);
    startProducers(cluster, producerCount);
    var _ = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    return cluster;
  }

  private static List<ModelProducer> startProducers(SimulatedCluster cluster, int count) {
    EventGenerator generator = new EventGenerator(new SplittableRandom(1), cluster.config.job());
    return IntStream.range(0, count)
        .mapToObj(
            index -> new ModelProducer(cluster, "load-" + index, generator, _ -> {}, 20_000_000))
        .toList();
  }
}
