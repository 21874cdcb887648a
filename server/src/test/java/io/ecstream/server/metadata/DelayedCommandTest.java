package io.ecstream.server.metadata;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.createRange;
import static io.ecstream.server.metadata.MetadataDriver.getResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.OrderedBatch;
import io.grpc.Status;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Attempts that arrive after their client has had an answer, and has made further calls. */
class DelayedCommandTest {
  private final MetadataDriver driver = new MetadataDriver();

  @Test
  void commitDoesNotMoveASubscriptionThatWasCreatedAgain() {
    replaceSubscriptionAndCommitEvent();

    assertFailure(commitPosition(1), Status.Code.NOT_FOUND, "created again");
    assertThat(driver.state.getSubscriptions().getRetainedOffset()).isZero();
    assertThat(getResponse(commitPosition(2), Subscription.class).getPosition()).isEqualTo(1);
  }

  @Test
  void creationDoesNotRestoreADeletedSubscription() {
    Outcome created = createSubscription("north", 1);
    assertThat(createSubscription("north", 1)).isEqualTo(created);
    assertThat(createSubscription("north", 2)).isEqualTo(created);
    deleteSubscription("north");
    driver.restoreFromSnapshot();

    assertFailure(createSubscription("north", 1), Status.Code.NOT_FOUND, "earlier attempt");
    assertFailure(createSubscription("north", 2), Status.Code.NOT_FOUND, "earlier attempt");
    assertThat(listSubscriptions()).isEmpty();
  }

  @Test
  void refusedCreationStaysRefused() {
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().setMaxSubscriptions(1).build();
    createSubscription("north", 1);
    assertFailure(createSubscription("south", 2), Status.Code.OUT_OF_RANGE, "limit of 1");
    assertFailure(createSubscription("south", 2), Status.Code.OUT_OF_RANGE, "limit of 1");
    deleteSubscription("north");

    assertFailure(createSubscription("south", 2), Status.Code.NOT_FOUND, "earlier attempt");
  }

  @Test
  void creationFailsIfItsTokenMayHaveBeenEvicted() {
    var creation = CreateSubscriptionRequest.newBuilder().setName("north").setCreationToken(1);
    createSubscription(creation.setMinCreationCount(0));
    deleteSubscription("north");
    LongStream.rangeClosed(2, 4097).forEach(token -> createSubscription("south", token));
    driver.restoreFromSnapshot();

    assertFailure(createSubscription(creation), Status.Code.FAILED_PRECONDITION, "too many");
    creation
        .setCreationToken(5000)
        .setMinCreationCount(driver.state.getSubscriptions().getCreationCount());
    assertThat(createSubscription(creation)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void creationWithoutMinCountDoesNotRestoreASubscriptionAfterTheEvictionOfItsToken() {
    createWithoutMinCount("north", 1);
    createWithoutMinCount("north", 2);
    deleteSubscription("north");
    LongStream.rangeClosed(3, 4098).forEach(token -> createSubscription("south", token));
    driver.restoreFromSnapshot();

    assertFailure(createWithoutMinCount("north", 1), Status.Code.NOT_FOUND, "earlier attempt");
    assertFailure(createWithoutMinCount("north", 2), Status.Code.NOT_FOUND, "earlier attempt");
    assertThat(listSubscriptions()).extracting(Subscription::getName).containsExactly("south");
    assertThat(createWithoutMinCount("north", 5000)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void creationWithoutMinCountIsRefusedOnceItsTokenCannotBeKept() {
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().setMaxPermanentTokens(1).build();
    Outcome created = createWithoutMinCount("north", 1);

    assertFailure(
        createWithoutMinCount("south", 2), Status.Code.OUT_OF_RANGE, "set min_creation_count");
    assertThat(createWithoutMinCount("north", 3)).isEqualTo(created);
    assertThat(createSubscription("south", 4)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void creationsBeforeFormatVersion4KeepTheirEffect() {
    createSubscription("north", 1);
    deleteSubscription("north");
    LongStream.rangeClosed(2, 4097).forEach(token -> createSubscription("south", token));

    assertThat(createSubscription("north", 1)).isInstanceOf(Outcome.Answered.class);
    assertThat(driver.state.toSnapshot().hasPermanentCreationTokens()).isFalse();
  }

  @Test
  void openingDoesNotRestoreADeletedProducerId() {
    openProducer(createOpenRequest(7));
    driver.deleteProducer("producer", true);
    driver.restoreFromSnapshot();

    assertFailure(openProducer(createOpenRequest(7)), Status.Code.NOT_FOUND, "earlier attempt");
    assertThat(driver.getRegistry().containsId("producer")).isFalse();
    assertThat(openProducer(createOpenRequest(7).setProducerId("other")))
        .isInstanceOf(Outcome.Answered.class);
    assertThat(openProducer(createOpenRequest(8))).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void cursorUpdateDoesNotRestoreAnEarlierCursor() {
    openProducer(createOpenRequest(7));
    updateCursor(7, 1, "first");
    updateCursor(7, 2, "second");
    driver.restoreFromSnapshot();
    assertThat(updateCursor(7, 1, "first")).isEqualTo("second");

    openProducer(createOpenRequest(8).setExpectedEpoch(1));
    assertThat(updateCursor(8, 0, "unnumbered")).isEqualTo("unnumbered");
    assertThat(updateCursor(8, 0, "later")).isEqualTo("later");
  }

  @Test
  void changeThatWasReportedAsInvalidIsNeverOrdered() {
    assertThat(changeModel(1, true)).isEqualTo(Outcome.APPLIED);
    driver.restoreFromSnapshot();
    assertThat(changeModel(1, true)).isEqualTo(Outcome.APPLIED);
    assertFailure(changeModel(1, false), Status.Code.OUT_OF_RANGE, "earlier attempt");
    assertThat(driver.state.getOrder().getNextBatch()).isZero();
  }

  @Test
  void refusedChangeIsNotOrderedAfterTheEvictionOfItsToken() {
    LongStream.rangeClosed(1, 1025).forEach(token -> changeModel(token, true));
    assertThat(changeModel(2000, false)).isInstanceOf(Outcome.Answered.class);
    driver.applyCommand(createChange(2001, true, 1));
    driver.restoreFromSnapshot();

    assertFailure(changeModel(1, false), Status.Code.FAILED_PRECONDITION, "too many");
    assertThat(driver.applyCommand(createChange(2002, false, 1)))
        .isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void changeWithoutMinBatchIsNotOrderedAgainAfterTheEvictionOfItsReceipt() {
    LongStream.rangeClosed(1, 1025).forEach(token -> changeWithoutMinBatch(token, false));
    driver.restoreFromSnapshot();

    assertFailure(changeWithoutMinBatch(1, false), Status.Code.FAILED_PRECONDITION, "too many");
    assertThat(driver.state.getOrder().getNextBatch()).isEqualTo(1025);
  }

  @Test
  void refusedChangeWithoutMinBatchIsNotOrderedAfterTheEvictionOfItsRefusal() {
    LongStream.rangeClosed(1, 1025).forEach(token -> changeWithoutMinBatch(token, true));
    changeWithoutMinBatch(2000, false);
    changeWithoutMinBatch(2001, true);

    assertFailure(changeWithoutMinBatch(1, false), Status.Code.FAILED_PRECONDITION, "too many");
  }

  @Test
  void changeWithoutMinBatchIsRefusedOnceItsTokenCannotBeKept() {
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().setMaxPermanentTokens(1).build();
    Outcome ordered = changeWithoutMinBatch(1, false);

    assertFailure(changeWithoutMinBatch(2, false), Status.Code.OUT_OF_RANGE, "set min_batch");
    assertThat(changeWithoutMinBatch(1, false)).isEqualTo(ordered);
    assertThat(changeModel(3, false)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void refusedJobUpdateWithoutMinBatchIsNotOrderedOnceNoTokenCanBeKept() {
    driver.setClusterVersion(ClusterVersion.V6);
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().setMaxPermanentTokens(1).build();
    changeWithoutMinBatch(1, false);
    changeWithoutMinBatch(2, true);
    changeModel(3, false);
    LongStream.rangeClosed(4, 1030).forEach(token -> changeModel(token, true));
    Command.Builder delayed = createChange(2, false, driver.state.getOrder().getNextBatch());
    delayed.getChangeModelBuilder().setLacksClientMinBatch(true).getJobBuilder();

    assertFailure(driver.applyCommand(delayed), Status.Code.OUT_OF_RANGE, "set min_batch");
  }

  @Test
  void recordIsRefusedAfterALaterOneOfItsSource() {
    driver.setClusterVersion(ClusterVersion.V6);
    driver.openProducer("producer", 0);
    assertThat(commitRecord(5, 0)).isEqualTo(1);

    assertThat(commitRecord(3, 1)).isEqualTo(1);
    assertThat(commitRecord(4, 1)).isEqualTo(1);
    assertThat(commitRecord(6, 1)).isEqualTo(2);
  }

  /** Returns the number of ordered events. */
  private long commitRecord(long recordIndex, long sequence) {
    CommitRecord.Builder record =
        CommitRecord.newBuilder()
            .addRanges(MetadataDriver.createRange("producer", 1, sequence, 0))
            .setMaxBacklogBytes(Long.MAX_VALUE);
    record.getRecordBuilder().getIdBuilder().setSourceId("node").setIndex(recordIndex);
    driver.applyCommand(Command.newBuilder().setCommitRecord(record));
    return driver.state.getOrder().getNextOffset();
  }

  @Test
  void openingDoesNotRestoreADeletedProducerIdAfterTheEvictionOfItsToken() {
    deleteProducerAndEvictItsToken();

    openProducer(createOpenRequest(7));

    assertThat(driver.getRegistry().containsId("producer")).isFalse();
  }

  @Test
  void openingCreatesAnIdOnceWithTheEpochOfItsFirstResponse() {
    deleteProducerAndEvictItsToken();
    OpenProducerResponse first = getOpenResponse(createOpenRequest(9000));
    assertThat(first.getIsOpened()).isFalse();
    assertThat(getOpenResponse(createOpenRequest(9000))).isEqualTo(first);
    assertThat(getOpenResponse(createOpenRequest(9001).setExpectedEpoch(-1)).getEpoch()).isZero();

    OpenProducerRequest.Builder second = createOpenRequest(9000).setExpectedEpoch(first.getEpoch());
    assertThat(getOpenResponse(second).getIsOpened()).isTrue();
    assertThat(getOpenResponse(second).getIsOpened()).isTrue();
    driver.deleteProducer("producer", true);

    assertThat(getOpenResponse(second).getIsOpened()).isFalse();
    assertThat(driver.getRegistry().containsId("producer")).isFalse();
  }

  @Test
  void openingsBeforeFormatVersion4KeepTheirEffect() {
    driver.limits =
        LimitSets.createCurrent(1 << 30).toBuilder().clearVerifiesDeletionEpoch().build();
    deleteProducerAndEvictItsToken();

    assertThat(getOpenResponse(createOpenRequest(9000)).getIsOpened()).isTrue();
  }

  @Test
  void changeThatWasOrderedIsNeverReportedAsInvalid() {
    Outcome ordered = changeModel(1, false);
    assertThat(changeModel(1, true)).isInstanceOf(Outcome.Answered.class).isEqualTo(ordered);
  }

  @Test
  void proposalsOfFormatVersion2KeepTheirEffect() {
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().clearMaxRecentTokens().build();
    replaceSubscriptionAndCommitEvent();
    assertThat(getResponse(commitPosition(1), Subscription.class).getPosition()).isEqualTo(1);
    deleteSubscription("north");
    createSubscription("north", 1);
    assertThat(listSubscriptions()).hasSize(1);

    openProducer(createOpenRequest(7));
    driver.deleteProducer("producer", true);
    openProducer(createOpenRequest(7));
    updateCursor(7, 2, "second");
    assertThat(updateCursor(7, 1, "first")).isEqualTo("first");
    assertThat(driver.state.toSnapshot().hasCreationTokens()).isFalse();
    assertThat(driver.state.toSnapshot().hasOwnerTokens()).isFalse();
  }

  private void replaceSubscriptionAndCommitEvent() {
    createSubscription("north", 1);
    deleteSubscription("north");
    createSubscription("north", 2);
    driver.openProducer("events", 0);
    driver.commitRanges(createRange("events", 1, 0, 0));
  }

  private void deleteProducerAndEvictItsToken() {
    openProducer(createOpenRequest(7));
    driver.deleteProducer("producer", true);
    LongStream.rangeClosed(8, 4103)
        .forEach(token -> openProducer(createOpenRequest(token).setProducerId("other")));
    driver.restoreFromSnapshot();
  }

  private OpenProducerResponse getOpenResponse(OpenProducerRequest.Builder request) {
    return getResponse(openProducer(request), OpenProducerResponse.class);
  }

  /** Applies the command that a sink proposes for a call without min_batch. */
  private Outcome changeWithoutMinBatch(long token, boolean isInvalid) {
    Command.Builder command =
        createChange(token, isInvalid, driver.state.getOrder().getNextBatch());
    command.getChangeModelBuilder().setLacksClientMinBatch(true);
    return driver.applyCommand(command);
  }

  /** Applies the command that a sink proposes for a call without min_creation_count. */
  private Outcome createWithoutMinCount(String name, long token) {
    return driver.applyCommand(
        Command.newBuilder()
            .setLacksClientMinCreationCount(true)
            .setCreateSubscription(
                CreateSubscriptionRequest.newBuilder()
                    .setName(name)
                    .setCreationToken(token)
                    .setMinCreationCount(driver.state.getSubscriptions().getCreationCount())));
  }

  private List<Subscription> listSubscriptions() {
    return driver.state.getSubscriptions().listSubscriptions();
  }

  private Outcome createSubscription(String name, long token) {
    return createSubscription(
        CreateSubscriptionRequest.newBuilder().setName(name).setCreationToken(token));
  }

  private Outcome createSubscription(CreateSubscriptionRequest.Builder request) {
    return driver.applyCommand(Command.newBuilder().setCreateSubscription(request));
  }

  private void deleteSubscription(String name) {
    driver.applyCommand(
        Command.newBuilder()
            .setDeleteSubscription(DeleteSubscriptionRequest.newBuilder().setName(name)));
  }

  private Outcome commitPosition(long creationToken) {
    return driver.applyCommand(
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder()
                    .setSubscription("north")
                    .setNextOffset(1)
                    .setExpectedCreationToken(creationToken)));
  }

  private Outcome openProducer(OpenProducerRequest.Builder request) {
    return driver.applyCommand(Command.newBuilder().setOpenProducer(request));
  }

  /** Returns the stored cursor. */
  private String updateCursor(long ownerToken, long updateNumber, String cursor) {
    CursorUpdate.Builder update =
        CursorUpdate.newBuilder()
            .setUpdateNumber(updateNumber)
            .setCursor(ByteString.copyFromUtf8(cursor));
    Outcome outcome = openProducer(createOpenRequest(ownerToken).setCursorUpdate(update));
    return getResponse(outcome, OpenProducerResponse.class).getCursor().toStringUtf8();
  }

  private Outcome changeModel(long token, boolean isInvalid) {
    return driver.applyCommand(createChange(token, isInvalid, 0));
  }

  private static Command.Builder createChange(long token, boolean isInvalid, long minBatch) {
    return Command.newBuilder()
        .setChangeModel(
            ChangeModel.newBuilder()
                .setToken(token)
                .setMinBatch(minBatch)
                .setIsInvalid(isInvalid)
                .setChange(OrderedBatch.newBuilder().setChangeKind(ChangeKind.CHANGE_KIND_FREEZE)));
  }

  private static OpenProducerRequest.Builder createOpenRequest(long ownerToken) {
    return OpenProducerRequest.newBuilder().setProducerId("producer").setOwnerToken(ownerToken);
  }
}
