package io.ecstream.server.metadata.subscriptions;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseRequest.Action;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ExpireBackupLease;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.UpdateBackupLease;
import io.grpc.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupLeasesTest {
  /** Above the size at which two results share a span. */
  private static final int RESULT_BYTES = 1 << 20;

  private static final long MAX_RETAINED_BYTES =
      5 * BacklogCharge.computeRecordCharge(RESULT_BYTES);

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void commitEventsAndOpenLease() {
    driver.applyCommand(
        Command.newBuilder()
            .setCreateSubscription(CreateSubscriptionRequest.newBuilder().setName("default")));
    driver.openProducer("producer", 0);
    for (int sequence = 0; sequence < 10; sequence++) {
      driver.commitRanges(
          createRange("producer", 1, sequence, 0).toBuilder().setResultBytes(RESULT_BYTES).build());
    }
    consumeResults(2);
    updateLease(1, Action.ACTION_OPEN, 0);
  }

  @Test
  void retainsConsumedResultsUntilTheBackupHasReadThem() {
    consumeResults(6);
    driver.restoreFromSnapshot();
    consumeResults(7);
    assertThat(getRetainedOffset()).isEqualTo(2);

    updateLease(1, Action.ACTION_RENEW, 4);
    updateLease(1, Action.ACTION_RENEW, 3);
    updateLease(1, Action.ACTION_OPEN, 0);
    assertThat(getRetainedOffset()).isEqualTo(4);

    updateLease(1, Action.ACTION_END, 0);
    updateLease(1, Action.ACTION_RENEW, 4);
    assertThat(getRetainedOffset()).isEqualTo(7);
    assertThat(driver.state.getBackupLeases().listLeases()).isEmpty();
  }

  @Test
  void releasesNoUnconsumedResult() {
    updateLease(1, Action.ACTION_RENEW, 9);

    assertThat(getRetainedOffset()).isEqualTo(2);
  }

  @Test
  void ignoresAnExpiryThatARenewalHasOvertaken() {
    consumeResults(3);
    updateLease(1, Action.ACTION_RENEW, 0);

    expireLease(0);
    assertThat(getRetainedOffset()).isEqualTo(2);

    expireLease(1);
    assertThat(getRetainedOffset()).isEqualTo(3);
  }

  @Test
  void endsALeaseWhoseConsumedResultsExceedItsLimit() {
    consumeResults(7);
    assertThat(getRetainedOffset()).isEqualTo(2);

    consumeResults(8);
    assertThat(getRetainedOffset()).isEqualTo(8);
  }

  @Test
  void refusesALeaseBeyondTheLimit() {
    for (int token = 2; token <= BackupLeases.MAX_LEASE_COUNT; token++) {
      assertThat(updateLease(token, Action.ACTION_OPEN, 0)).isInstanceOf(Outcome.Answered.class);
    }

    assertFailure(updateLease(100, Action.ACTION_OPEN, 0), Status.Code.OUT_OF_RANGE, "8 backups");
  }

  private Outcome updateLease(long token, Action action, long nextOffset) {
    BackupLeaseRequest.Builder request =
        BackupLeaseRequest.newBuilder().setToken(token).setAction(action).setNextOffset(nextOffset);
    return driver.applyCommand(
        Command.newBuilder()
            .setUpdateBackupLease(
                UpdateBackupLease.newBuilder()
                    .setRequest(request)
                    .setMaxRetainedBytes(MAX_RETAINED_BYTES)));
  }

  private void expireLease(long expectedRenewalCount) {
    driver.applyCommand(
        Command.newBuilder()
            .setExpireBackupLease(
                ExpireBackupLease.newBuilder()
                    .setToken(1)
                    .setExpectedRenewalCount(expectedRenewalCount)));
  }

  /** Also reports a sink's progress, at which the log checks the sizes of the leases. */
  private void consumeResults(long nextOffset) {
    driver.applyCommand(
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder()
                    .setSubscription("default")
                    .setNextOffset(nextOffset)));
    driver.applyCommand(
        Command.newBuilder().setReportSinkProgress(ReportSinkProgress.getDefaultInstance()));
  }

  private long getRetainedOffset() {
    return driver.state.getSubscriptions().getRetainedOffset();
  }
}
