package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.admin.ChangeRequests;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Proposal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three sources dispatch their runs before the commit, to two pairs. The subscriber checks the bits
 * of every result.
 */
final class EarlyDispatchTest implements ModelProducer.Listener {
  private static final int PRODUCER_COUNT = 9;
  private static final long MEAN_REQUEST_GAP_NANOS = 6_000_000;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          CongestionTest.createScenario(Plan.LOOKAHEAD, 3).withSinkPairs(2));
  private final ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
  private final Queue<ModelProducer> producers = new ArrayDeque<>();
  private double featureFactor = 1;

  @BeforeEach
  void startCluster() {
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(1), cluster.config.job(), 0.3) {
          @Override
          double drawFeature() {
            return featureFactor * cluster.random.nextGaussian();
          }
        };
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(
          new ModelProducer(cluster, "producer-" + index, generator, this, MEAN_REQUEST_GAP_NANOS));
    }
    cluster.getAllNodes().forEach(SimulatedNode::start);
    waitUntil("early dispatches", () -> countEarlyBatches("used") > 200);
  }

  @Test
  void noResultWaitsForHoldersThatStopAtTheCommit() {
    List<OrderedBatch> entries = new ArrayList<>();
    cluster.history.addBatchListener(entries::add);
    waitUntil("a commit", () -> !entries.isEmpty());
    long endOffset = getOrder().getNextOffset();

    for (SimulatedNode source : cluster.getNodes(NodeRole.SOURCE)) {
      source.findInstance().orElseThrow().process().setPaused(true);
    }

    waitUntil("the committed results", () -> subscriber.getNextOffset() >= endOffset);
  }

  @Test
  void aRunIsDispatchedAgainIfTheJobChangesBeforeItsCommit() {
    delayCommitsAcross(
        () -> ModelChanges.sendChange(cluster, ChangeKind.CHANGE_KIND_JOB_UPDATE, 1),
        () -> getOrder().getJobEpoch() == 1);
  }

  @Test
  void aRunIsDispatchedAgainIfTrainingStopsOrResumesBeforeItsCommit() {
    delayCommitsAcross(() -> freezeModel(true, 1), () -> getOrder().isFrozen());
    delayCommitsAcross(() -> freezeModel(false, 2), () -> !getOrder().isFrozen());
  }

  @Test
  void aRunGoesToAnActivePairIfItsOwnRetiresBeforeItsCommit() {
    cluster.history.addBatchListener(
        entry ->
            assertThat(Objects.requireNonNull(getPairs().findPair(entry.getSinkPair())))
                .matches(SinkPairTable::isActive, "the pair of a new run is active"));

    delayCommitsAcross(
        () -> new MemberAdministrator(cluster).removeNodes(List.of("sink-2", "sink-3")),
        () -> getPairs().countActivePairs() == 1);
  }

  @Test
  void aRunIsDispatchedAgainIfItsCommitRejectsSomeRowsOfAMicroBatch() {
    // The commit rejects the requests in flight of a producer that has been fenced.
    for (int round = 0; round < 5 * PRODUCER_COUNT; round++) {
      producers.add(producers.remove().startSuccessor());
      runForMillis(10);
    }

    verifyCommittedResults();
    assertThat(countEarlyBatches("repeated")).as("repeated dispatches").isPositive();
  }

  /** The requests that wait at a source were validated under the earlier job. */
  @Test
  void valuesThatOverflowUnderAnUpdatedJobAreNotEncoded() {
    featureFactor = 1e200;
    runForMillis(50);
    Job first = cluster.config.job();
    Job job =
        new Job(
            first.features().stream().map(old -> new Feature(old.name(), 0, 1e-140)).toList(),
            first.initialWeights(),
            0,
            first.loss(),
            first.optimizer(),
            first.maxBatchEvents());
    UpdateJobRequest request =
        UpdateJobRequest.newBuilder().setJobFile(JobFile.format(job)).setChangeToken(1).build();

    sendChange((changes, responder) -> changes.updateJob(request, responder));

    waitUntil("the update", () -> getOrder().getJobEpoch() == 1);
    runForMillis(100);
    verifyCommittedResults();
  }

  /** A source that has run through a restore uses the restored source's record ids. */
  @Test
  void theManifestsOfAnotherRecordWithTheSameIdAreIgnored() {
    filterMessages(NodeRole.SINK, EarlyDispatchTest::replaceRecordContent);
    runForMillis(30);
    filterMessages(NodeRole.SINK, UnaryOperator.identity());

    verifyCommittedResults();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBacklogTakesTheRunsOfAnOutageUndispatched(boolean areSinksCutOff) {
    NodeRole role = areSinksCutOff ? NodeRole.SINK : NodeRole.PROCESSOR;
    filterMessages(
        role,
        message ->
            areSinksCutOff || message.hasPieces() ? NodeMessage.getDefaultInstance() : message);
    runForMillis(2500);
    double earlyCount = countEarlyBatches("used");
    long startBatch = getOrder().getNextBatch();

    runForMillis(300);

    assertThat(getOrder().getNextBatch()).isGreaterThan(startBatch + 100);
    assertThat(countEarlyBatches("used")).as("early dispatches in an outage").isEqualTo(earlyCount);
    filterMessages(role, UnaryOperator.identity());
    waitUntil("early dispatches", () -> countEarlyBatches("used") > earlyCount);
    verifyCommittedResults();
  }

  @Test
  void aSmallCongestionWindowDoesNotStopEarlyDispatchesWithoutABacklog() {
    filterMessages(
        NodeRole.SOURCE,
        message ->
            message.hasSinkProgress()
                ? message.toBuilder()
                    .setSinkProgress(message.getSinkProgress().toBuilder().setWindowBatches(1))
                    .build()
                : message);
    runForMillis(50);
    double earlyCount = countEarlyBatches("used");
    long startBatch = getOrder().getNextBatch();

    runForMillis(600);

    assertThat(countEarlyBatches("used") - earlyCount)
        .isGreaterThan(0.95 * (double) (getOrder().getNextBatch() - startBatch));
    verifyCommittedResults();
  }

  @Test
  void aSourceBeyondItsShareOfTheWindowDispatchesNoFurtherUncommittedRun() {
    filterMessages(NodeRole.CONTROLLER, EarlyDispatchTest::dropSourceProposals);
    filterMessages(
        NodeRole.SOURCE,
        message ->
            message.hasSinkProgress()
                ? message.toBuilder()
                    .setSinkProgress(message.getSinkProgress().toBuilder().setWindowBytes(1))
                    .build()
                : message);
    runForMillis(30);
    cluster.network.takeSentKinds();

    runForMillis(50);

    Multiset<NodeMessage.KindCase> kinds = cluster.network.takeSentKinds();
    assertThat(kinds.count(NodeMessage.KindCase.STORE_RECORD)).isGreaterThan(6);
    assertThat(kinds.count(NodeMessage.KindCase.PIECES))
        .as("the pieces beyond the bound, which allows one run per source")
        .isLessThanOrEqualTo(3 * cluster.config.getGroupSize());
  }

  @Override
  public void recordLatency(long latencyNanos) {}

  @Override
  public void recordInvalidRequest(ProduceResponse response) {
    assertThat(featureFactor).as("the factor of an invalid request's values").isGreaterThan(1);
    assertThat(response.getMessage()).contains("infinite");
  }

  /** Commits a change between the early dispatch of some runs and their commit. */
  private void delayCommitsAcross(Runnable startChange, BooleanSupplier isChangeCommitted) {
    double repeatedCount = countEarlyBatches("repeated");
    filterMessages(NodeRole.CONTROLLER, EarlyDispatchTest::dropSourceProposals);
    runForMillis(30);
    startChange.run();
    waitUntil("the change", isChangeCommitted);
    filterMessages(NodeRole.CONTROLLER, UnaryOperator.identity());

    runForMillis(200);

    verifyCommittedResults();
    assertThat(countEarlyBatches("repeated"))
        .as("repeated dispatches")
        .isGreaterThan(repeatedCount);
  }

  private void verifyCommittedResults() {
    long endOffset = getOrder().getNextOffset();
    waitUntil("the committed results", () -> subscriber.getNextOffset() >= endOffset);
  }

  private void freezeModel(boolean isFrozen, int token) {
    FreezeModelRequest request =
        FreezeModelRequest.newBuilder().setIsFrozen(isFrozen).setChangeToken(token).build();
    sendChange((changes, responder) -> changes.freezeModel(request, responder));
  }

  private void sendChange(BiConsumer<ChangeRequests, Responder<ChangeResponse>> change) {
    ClientCall<ChangeResponse> call =
        new ClientCall<>(cluster, cluster.getNode("sink-0"), _ -> {}, _ -> {});
    call.sendToServer(SinkRole.class, role -> change.accept(role.getChangeRequests(), call));
  }

  private static NodeMessage dropSourceProposals(NodeMessage message) {
    Proposal proposal =
        Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal());
    return proposal.getNodeId().startsWith("source") ? NodeMessage.getDefaultInstance() : message;
  }

  private static NodeMessage replaceRecordContent(NodeMessage message) {
    if (!message.getManifests().hasEarlyBinding()) {
      return message;
    }
    Manifests.Builder manifests = message.getManifests().toBuilder();
    manifests.getEarlyBindingBuilder().setChecksum(~manifests.getEarlyBinding().getChecksum());
    manifests
        .getManifestsBuilderList()
        .forEach(manifest -> manifest.getEventsBuilder().clearLabels());
    return message.toBuilder().setManifests(manifests).build();
  }

  private void filterMessages(NodeRole receiverRole, UnaryOperator<NodeMessage> filter) {
    cluster.getNodes(receiverRole).forEach(node -> node.setMessageFilter(filter));
  }

  private double countEarlyBatches(String outcome) {
    return cluster.getNodes(NodeRole.SOURCE).stream()
        .map(source -> source.findInstance().orElseThrow().process().getMeterRegistry())
        .mapToDouble(
            registry ->
                registry.counter("ecstream.holder.early.batches", "outcome", outcome).count())
        .sum();
  }

  private BatchOrder getOrder() {
    return cluster.history.getState().getOrder();
  }

  private SinkPairTable getPairs() {
    return cluster.history.getState().getSinkPairs();
  }

  private void runForMillis(long durationMillis) {
    cluster.scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, Duration.ofSeconds(10)))
        .as(description)
        .isTrue();
  }
}
