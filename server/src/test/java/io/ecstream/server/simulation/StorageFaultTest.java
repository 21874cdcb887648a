package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.simulation.Scenario.Kind;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted storage faults. The checkers of the simulation verify every release and result. */
final class StorageFaultTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(1);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(random, Scenario.drawScenario(random, Kind.STORAGE_FAULTS));
  private final Workload workload =
      new Workload(
          cluster, Kind.STORAGE_FAULTS, new TimingChecker(cluster.scheduler, Kind.STORAGE_FAULTS));
  private final RetentionChecker retention =
      new RetentionChecker(cluster, workload::getConsumedOffset);
  private final StorageFaults faults = new StorageFaults(cluster);
  private final List<SimulatedNode> holders = cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
  private final List<SimulatedNode> sinks = cluster.getNodes(NodeRole.SINK);

  @BeforeEach
  void startWithoutProcessorsAndSubscribers() {
    workload.setSubscribersReading(false);
    cluster.getNodes(NodeRole.CONTROLLER).forEach(SimulatedNode::start);
    holders.forEach(SimulatedNode::start);
  }

  @Test
  void retainsPayloadThroughReadErrorsOnEveryHolder() {
    storePayload();
    holders.forEach(SimulatedNode::restart);
    Fault fault = faults.failReads(holders, 1);
    startProcessors();
    runAndRepair(fault);
    consumeAllResults();
  }

  @Test
  void retainsResultsThroughReadErrorsOnEveryHolder() {
    storeResults();
    Fault fault = faults.failReads(holders, 1);
    workload.setSubscribersReading(true);
    runAndRepair(fault);
    assertThat(workload.getConsumedOffset()).isZero();
    consumeAllResults();
  }

  @Test
  void acknowledgesNothingWhileEveryPayloadCopyIsCorrupted() {
    Fault fault = faults.corruptCopies(holders, 1);
    waitUntil(() -> sinks.stream().allMatch(StorageFaultTest::isHealthy));
    runAndRepair(fault);
    assertThat(getEndOffset()).isZero();
    storeResults();
    consumeAllResults();
  }

  @Test
  void storesNoCorruptedShipment() {
    storePayload();
    Fault fault = faults.corruptCopies(sinks, 1);
    startProcessors();
    runAndRepair(fault);
    waitUntil(retention::hasTwoResultCopies);
    sinks.forEach(sink -> assertThat(readResults(sink, 0)).isEqualTo(Status.OK));
  }

  @Test
  void storesNoCorruptedFetchedResults() {
    storeResults();
    SimulatedNode sink = sinks.getFirst();
    sink.crash();
    sink.replaceDisk(new SimulatedDisk(random, SimulatedNode.DISK_BYTES));
    sink.start();
    runAndRepair(faults.corruptCopies(sinks, 1));
    waitUntil(retention::hasTwoResultCopies);
    assertThat(readResults(sink, 0)).isEqualTo(Status.OK);
  }

  @Test
  void restoresADeletedDataDirectoryBeforeTheNextIsDeleted() {
    waitUntil(() -> getEndOffset() > 0);
    for (SimulatedNode node : holders) {
      faults.deleteDataDirectory(node).repair().run();
      waitUntil(retention::isDamageRepaired);
    }
    storeResults();
    consumeAllResults();
  }

  @Test
  void reportsResultsThatAreDamagedOnBothSinksUntilTheyAreSkipped() throws IOException {
    storeResults();
    for (SimulatedNode node : holders) {
      damageFirstResults(node.getDisk());
    }
    List<Status> errors = sinks.stream().map(sink -> readResults(sink, 0)).toList();
    assertThat(errors).map(Status::getCode).containsOnly(Status.Code.DATA_LOSS);
    assertThat(sinks).noneMatch(StorageFaultTest::isHealthy);

    Matcher matcher =
        Pattern.compile("offsets 0 to .* committing position (\\d+)")
            .matcher(errors.getFirst().getDescription());
    assertThat(matcher.find()).isTrue();
    long position = Long.parseLong(matcher.group(1));
    assertThat(position).isLessThan(getEndOffset());
    sinks.forEach(sink -> assertThat(readResults(sink, position)).isEqualTo(Status.OK));

    // The operator releases unconsumed results on purpose.
    holders.forEach(node -> node.resultTracker.setReleaseListener(_ -> {}));
    cluster.config.subscriptions().forEach(name -> commitPosition(name, position));
    waitUntil(() -> sinks.stream().allMatch(StorageFaultTest::isHealthy));
  }

  @Test
  void withdrawsAReportedLossWhenADiskIsReadableAgain() {
    storeResults();
    Fault fault = faults.failReads(holders, 1);
    assertThat(readResults(sinks.getFirst(), 0).getCode()).isEqualTo(Status.Code.DATA_LOSS);
    fault.repair().run();
    cluster.scheduler.runFor(FAULT_DURATION);
    assertThat(sinks).allMatch(StorageFaultTest::isHealthy);
    consumeAllResults();
  }

  @Test
  void reportsNoLossWhileTheSourceWithTheOnlyCopyIsDown() {
    sinks.getLast().crash();
    storeResultsOnRunningNodes();
    List<SimulatedNode> sources = cluster.getNodes(NodeRole.SOURCE);
    sources.forEach(SimulatedNode::crash);
    sinks.getFirst().crash();
    sinks.getFirst().replaceDisk(new SimulatedDisk(random, SimulatedNode.DISK_BYTES));
    sinks.forEach(SimulatedNode::start);
    waitUntil(() -> hasLostResults(sinks.getFirst()));

    cluster.scheduler.schedule(
        FAULT_DURATION.toNanos(), () -> sources.forEach(SimulatedNode::start));
    assertThat(readResults(sinks.getFirst(), 0)).isEqualTo(Status.OK);
  }

  @Test
  void reportsALossWhileAJoiningSourceHasNeverStarted() throws IOException {
    storeResults();
    String sourceId =
        new MemberAdministrator(cluster)
            .addNodes(NodeRole.SOURCE, 1, Long.MAX_VALUE / 2)
            .getFirst();
    waitUntil(() -> cluster.history.getState().getMembers().findMember(sourceId) != null);
    for (SimulatedNode node : holders) {
      damageFirstResults(node.getDisk());
    }

    assertThat(readResults(sinks.getFirst(), 0).getCode()).isEqualTo(Status.Code.DATA_LOSS);
    assertThat(cluster.getNode(sourceId).findInstance()).isEmpty();
  }

  @Test
  void reportsTheLossOfEveryCopyOfAnInputRecord() {
    storePayload();
    holders.forEach(SimulatedNode::crash);
    holders.forEach(node -> node.replaceDisk(new SimulatedDisk(random, SimulatedNode.DISK_BYTES)));
    holders.forEach(SimulatedNode::start);
    startProcessors();
    cluster.scheduler.runFor(FAULT_DURATION);

    assertThat(readResults(sinks.getFirst(), 0).getCode()).isEqualTo(Status.Code.DATA_LOSS);
  }

  private void storeResultsOnRunningNodes() {
    storePayload();
    startProcessors();
    waitUntil(
        () ->
            cluster.history.getState().getOrder().getCheckpoint().getNextOffset() == getEndOffset()
                && getEndOffset() == cluster.history.getState().getOrder().getNextOffset());
  }

  private static boolean hasLostResults(SimulatedNode sink) {
    return ((SinkRole) sink.findInstance().orElseThrow().role()).hasLostResults();
  }

  private void storePayload() {
    waitUntil(() -> cluster.history.getState().getOrder().getNextBatch() >= 100);
    workload.stopInput();
    waitUntil(() -> workload.producers.stream().allMatch(ModelProducer::isFinished));
  }

  /** Leaves the results on the disks of the sinks, and no input from which to recompute them. */
  private void storeResults() {
    storePayload();
    startProcessors();
    waitUntil(() -> holders.stream().allMatch(node -> node.payloadTracker.isEmpty()));
  }

  /** Searches for the key, because a sink stores shipments in their order of arrival. */
  private void damageFirstResults(SimulatedDisk disk) throws IOException {
    long endOffset = ResultStore.getEndOffset(cluster.history.getExpectedResults().getBatchAt(0));
    byte[] key = ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(endOffset).array();
    for (String fileName : disk.listFiles()) {
      byte[] content = disk.read(fileName, 0, (int) disk.getFileBytes(fileName)).toByteArray();
      int position = Bytes.indexOf(content, key);
      if (fileName.startsWith("result-") && position >= 0) {
        disk.markSectorUnreadable(fileName, position);
      }
    }
  }

  private void startProcessors() {
    cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
  }

  private void consumeAllResults() {
    workload.setSubscribersReading(true);
    waitUntil(() -> workload.getConsumedOffset() == getEndOffset());
    waitUntil(retention::isAllSpaceReleased);
  }

  /** Verifies the results of one sink up to the end, and returns OK or the error of the call. */
  private Status readResults(SimulatedNode sink, long firstOffset) {
    AtomicLong nextOffset = new AtomicLong(firstOffset);
    List<Status> errors = new ArrayList<>();
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            cluster,
            sink,
            response -> {
              response
                  .getBatchesList()
                  .forEach(cluster.history.getExpectedResults()::verifyResults);
              nextOffset.set(response.getNextOffset());
            },
            errors::add);
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscription(cluster.config.subscriptions().getFirst())
            .setFirstOffset(firstOffset)
            .build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(request, new ClientConnection(), call));
    waitUntil(() -> !errors.isEmpty() || nextOffset.get() == getEndOffset());
    call.cancel();
    return errors.isEmpty() ? Status.OK : errors.getFirst();
  }

  private void commitPosition(String subscription, long position) {
    CommitPositionRequest request =
        CommitPositionRequest.newBuilder()
            .setSubscription(subscription)
            .setNextOffset(position)
            .build();
    ClientCall<Subscription> call = new ClientCall<>(cluster, sinks.getFirst(), _ -> {}, _ -> {});
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().commitPosition(request, new ClientConnection(), call));
  }

  private void runAndRepair(Fault fault) {
    cluster.scheduler.runFor(FAULT_DURATION);
    fault.repair().run();
  }

  private long getEndOffset() {
    return cluster.history.getExpectedResults().getEndOffset();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, TIMEOUT))
        .as("met within the timeout")
        .isTrue();
  }

  private static boolean isHealthy(SimulatedNode node) {
    return node.findInstance().orElseThrow().role().isHealthy();
  }
}
