package io.ecstream.server.metadata;

import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_COMMITTED;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_REFUSED;
import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.createRange;
import static io.ecstream.server.metadata.MetadataDriver.getResponse;
import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.OUT_OF_RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.ResultSpan;
import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetadataLimitsTest {
  private static final Coefficients WIDE_MODEL =
      Coefficients.newBuilder().addAllWeights(Collections.nCopies(16_384, 0.5)).build();

  private final MetadataDriver driver = new MetadataDriver();

  @Test
  void refusesImportsAtTheirLimitUntilACheckpointReleasesThem() {
    LongStream.rangeClosed(1, 100).forEach(token -> importModel(WIDE_MODEL, token));
    driver.restoreFromSnapshot();

    assertThat(driver.state.toSnapshot().getSerializedSize()).isBetween(7 << 20, 8 << 20);
    assertFailure(importModel(WIDE_MODEL, 101), OUT_OF_RANGE, "8388608 bytes", "both sinks");
    assertThat(getResponse(importModel(WIDE_MODEL, 63), ChangeResponse.class).getBatch())
        .isEqualTo(62);

    releaseAllBatches();
    assertThat(importModel(WIDE_MODEL, 102)).isInstanceOf(Outcome.Answered.class);
    assertFailure(importModel(WIDE_MODEL, 100), OUT_OF_RANGE, "earlier attempt");
  }

  @Test
  void neverAppliesADelayedAttemptOfAChangeAgain() {
    Outcome firstOutcome = freezeModel(1, 0);
    LongStream.rangeClosed(2, 1024).forEach(token -> freezeModel(token, token - 1));
    driver.restoreFromSnapshot();
    assertThat(freezeModel(1, 0)).isEqualTo(firstOutcome);

    assertThat(freezeModel(1025, 1024)).isInstanceOf(Outcome.Answered.class);
    assertFailure(freezeModel(1, 0), FAILED_PRECONDITION, "model list");
    assertThat(driver.state.getOrder().getNextBatch()).isEqualTo(1025);
    assertThat(freezeModel(1026, 1)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void keepsSixteenReceiptsForProposalsWithoutLimits() {
    driver.limits = null;
    LongStream.rangeClosed(1, 17)
        .forEach(token -> importModel(Coefficients.getDefaultInstance(), token));

    assertThat(driver.state.getChanges().findReceipt(1)).isEmpty();
    assertThat(driver.state.getChanges().findReceipt(2)).isPresent();
  }

  @Test
  void refusesImportsAtTheBacklogBound() {
    driver.limits = LimitSets.createCurrent(2 * 4096);
    importModel(WIDE_MODEL, 1);
    importModel(WIDE_MODEL, 2);

    assertFailure(importModel(WIDE_MODEL, 3), OUT_OF_RANGE, "backlog.max_bytes");
    assertThat(driver.state.getBacklogBytes()).isEqualTo(2 * 4096);
  }

  @Test
  void refusesImportsAtTheLimitOfRetainedBatches() {
    LongStream.rangeClosed(1, LimitSets.MAX_RETAINED_SPANS + 1)
        .forEach(token -> importModel(Coefficients.getDefaultInstance(), token));

    assertThat(driver.state.getOrder().getNextBatch()).isEqualTo(LimitSets.MAX_RETAINED_SPANS);
  }

  @Test
  void refusesNewProducerIdsAtTheirLimitWhileExistingOnesContinue() {
    driver.openProducer("idle", 0);
    createProducersWithFullCursors(5000);
    driver.restoreFromSnapshot();

    assertThat(driver.state.toSnapshot().getSerializedSize()).isBetween(15 << 20, 16 << 20);
    assertFailure(driver.openProducer("new", 0), OUT_OF_RANGE, "'new'", "producer list|delete");
    assertThat(driver.openProducer("idle", 1)).isInstanceOf(Outcome.Answered.class);
    assertThat(driver.commitRanges(createRange("idle", 2, 0, 4096)).getStatus())
        .isEqualTo(STATUS_COMMITTED);

    IntStream.range(0, 3).forEach(index -> driver.deleteProducer("id-" + index, false));
    assertThat(driver.openProducer("new", 0)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void refusesOnlyGrowingCursorsAtTheirLimit() {
    driver.openProducer("idle", 0);
    IntStream.range(0, 6000).forEach(index -> driver.openProducer("id-" + index, 0));
    createProducersWithFullCursors(6000);

    assertThat(driver.state.toSnapshot().getSerializedSize()).isBetween(18 << 20, 20 << 20);
    ProduceResponse response = driver.commitRanges(createRange("idle", 1, 0, 4096));
    assertThat(response.getStatus()).isEqualTo(STATUS_REFUSED);
    assertThat(response.getMessage()).contains("cursor of 4096 bytes", "producer list|delete");
    OpenProducerRequest.Builder update =
        OpenProducerRequest.newBuilder()
            .setProducerId("idle")
            .setOwnerToken(1)
            .setCursorUpdate(
                CursorUpdate.newBuilder().setCursor(ByteString.copyFrom(new byte[4096])));
    assertFailure(
        driver.applyCommand(Command.newBuilder().setOpenProducer(update)), OUT_OF_RANGE, "cursor");
    assertThat(driver.commitRanges(createRange("id-0", 1, 1, 4096)).getStatus())
        .isEqualTo(STATUS_COMMITTED);
  }

  @Test
  void refusesNewSubscriptionsAtTheirLimit() {
    IntStream.range(0, 4096).forEach(index -> createSubscription("name-" + index));

    assertFailure(createSubscription("new"), OUT_OF_RANGE, "4096", "subscription delete");
    assertThat(createSubscription("name-0")).isInstanceOf(Outcome.Answered.class);
    driver.applyCommand(
        Command.newBuilder()
            .setDeleteSubscription(DeleteSubscriptionRequest.newBuilder().setName("name-0")));
    assertThat(createSubscription("new")).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void refusesEventsAtTheLimitOfRowRangesUntilACheckpointReleasesThem() {
    driver.limits = LimitSets.createCurrent(8L << 30).toBuilder().setMaxRowRanges(1).build();
    driver.openProducer("id", 0);
    driver.commitRanges(createRange("id", 1, 0, 0), createRange("id", 1, 0, 0));

    ProducerRange next = createRange("id", 1, 1, 0);
    assertThat(driver.commitRanges(next).getStatus()).isEqualTo(STATUS_REFUSED);
    releaseAllBatches();
    assertThat(driver.commitRanges(next).getStatus()).isEqualTo(STATUS_COMMITTED);
  }

  @Test
  void scalesResultSpansWithTheBacklogBound() {
    driver.limits = LimitSets.createCurrent(1L << 40);
    createSubscription("idle");
    driver.openProducer("id", 0);
    for (int sequence = 0; sequence < 80; sequence++) {
      driver.commitRanges(
          createRange("id", 1, sequence, 0).toBuilder().setResultBytes(1 << 20).build());
    }

    assertThat(driver.state.toSnapshot().getResultSpansList()).hasSize(10);
  }

  @Test
  void countsTheRetainedMicroBatchesOfASnapshotWithoutTheirCount() {
    createSubscription("idle");
    driver.openProducer("id", 0);
    for (int sequence = 0; sequence < 80; sequence++) {
      driver.commitRanges(createRange("id", 1, sequence, 0).toBuilder().setResultBytes(30).build());
    }
    MetadataSnapshot.Builder snapshot = driver.state.toSnapshot().toBuilder();
    snapshot.getResultSpansBuilderList().forEach(ResultSpan.Builder::clearBatchCount);

    assertThat(driver.state.getSubscriptions().getBatchCount()).isEqualTo(80);
    assertThat(MetadataState.fromSnapshot(snapshot.build()).getSubscriptions().getBatchCount())
        .isEqualTo(80);
  }

  @Test
  void appliesProposalsOfFormat1WithoutLimitsAndKeepsTheirState() {
    driver.limits = null;
    createProducersWithFullCursors(6000);
    IntStream.range(0, 1100).forEach(index -> createSubscription("name-" + index));
    LongStream.rangeClosed(1, 100).forEach(token -> importModel(WIDE_MODEL, token));
    driver.restoreFromSnapshot();
    driver.limits = LimitSets.createCurrent(8L << 30);

    assertThat(driver.state.getOrder().getNextBatch()).isEqualTo(6000 + 100);
    assertThat(driver.state.getSubscriptions().listSubscriptions()).hasSize(1100);
    assertThat(driver.commitRanges(createRange("id-5999", 1, 1, 4096)).getStatus())
        .isEqualTo(STATUS_COMMITTED);
  }

  @Test
  void raisesTheFormatVersionWhenAnUpgradedNodeOpensItsSession() {
    for (int version = 1; version <= 2; version++) {
      OpenSession.Builder request =
          OpenSession.newBuilder()
              .setExpectedIncarnation(version - 1)
              .setDefinition(ClusterDefinition.newBuilder().setFormatVersion(version));
      driver.state.applyProposal(
          Proposal.newBuilder().setNodeId("sink").setOpenSession(request).build().toByteString());

      assertThat(driver.state.toSnapshot().getDefinition().getFormatVersion()).isEqualTo(version);
    }
  }

  private void createProducersWithFullCursors(int producerCount) {
    for (int index = 0; index < producerCount; index++) {
      driver.openProducer("id-" + index, 0);
      driver.commitRanges(createRange("id-" + index, 1, 0, 4096));
    }
  }

  private Outcome freezeModel(long token, long minBatch) {
    ChangeModel.Builder change = ChangeModel.newBuilder().setToken(token).setMinBatch(minBatch);
    change.getChangeBuilder().setChangeKind(ChangeKind.CHANGE_KIND_FREEZE);
    return driver.applyCommand(Command.newBuilder().setChangeModel(change));
  }

  private Outcome importModel(Coefficients coefficients, long token) {
    return driver.applyCommand(
        Command.newBuilder()
            .setImportModel(
                ImportModelRequest.newBuilder()
                    .setCoefficients(coefficients)
                    .setImportToken(token)));
  }

  private Outcome createSubscription(String name) {
    return driver.applyCommand(
        Command.newBuilder()
            .setCreateSubscription(CreateSubscriptionRequest.newBuilder().setName(name)));
  }

  private void releaseAllBatches() {
    BatchOrder order = driver.state.getOrder();
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setNextBatch(order.getNextBatch())
            .setNextOffset(order.getNextOffset());
    driver.applyCommand(
        Command.newBuilder()
            .setReportSinkProgress(ReportSinkProgress.newBuilder().setCheckpoint(checkpoint)));
  }
}
