package io.ecstream.server.metadata.models;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.ReportTables;
import io.ecstream.server.wire.RetainBackupTables;
import io.ecstream.server.wire.TableState;
import io.ecstream.server.wire.UpdateBackupLease;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TableRegistryTest {
  private static final Learner LEARNER =
      new Learner(
          Job.withDefaults(List.of(Feature.createHashed("a", 0)))
              .withHashing(new HashSettings(List.of(), 4)));

  private final MetadataDriver driver = new MetadataDriver();

  @Test
  void acceptsAModelOnlyWhileTwoRunningIncarnationsHaveItsTable() {
    ByteString model = createModel(1);
    reportTable("sink-0", model);
    assertFailure(exportModel(model, 1), Status.Code.UNAVAILABLE, "two zones");
    reportTable("sink-1", model);
    driver.state.getTables().recordStart("sink-1");
    driver.restoreFromSnapshot();
    assertFailure(importModel(model), Status.Code.UNAVAILABLE, "two zones");

    reportTable("sink-1", model);

    assertThat(exportModel(model, 1)).isEqualTo(Outcome.APPLIED);
    assertThat(importModel(model)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void keepsAnImportedTableUntilACheckpointWithAnotherSafeOneHasPassedIt() {
    ByteString imported = storeModel(1);
    var _ = importModel(imported);
    ByteString later = createModel(2);
    withdrawRequests();
    reportTable("sink-0", later);

    proposeCheckpoint(later);
    assertThat(driver.state.getOrder().getCheckpoint().getNextBatch()).isZero();
    assertThat(listIds()).containsExactlyInAnyOrder(getId(imported), getId(later));

    reportTable("sink-1", later);
    proposeCheckpoint(later);
    withdrawRequests();
    assertThat(listIds()).containsExactly(getId(later));
  }

  @Test
  void aBackupRetainsTheTablesThatTheHistoryEvicts() {
    driver.limits = LimitSets.createCurrent(1).toBuilder().setMaxHistoryTableBytes(4 << 20).build();
    var _ = exportModel(storeModel(1), 1);
    updateLease(BackupLeaseRequest.Action.ACTION_OPEN);
    var _ =
        driver.applyCommand(
            Command.newBuilder()
                .setRetainBackupTables(RetainBackupTables.newBuilder().setToken(7)));
    for (int index = 2; index <= 4; index++) {
      var _ = exportModel(storeModel(index), index);
    }
    withdrawRequests();
    assertThat(listIds())
        .containsExactlyInAnyOrder(
            getId(createModel(1)), getId(createModel(3)), getId(createModel(4)));

    updateLease(BackupLeaseRequest.Action.ACTION_END);

    assertThat(listIds()).containsExactlyInAnyOrder(getId(createModel(3)), getId(createModel(4)));
  }

  @Test
  void aTableIsLostOnlyOnceEveryHolderHasReportedItMissing() {
    ByteString model = storeModel(1);
    var _ = exportModel(model, 1);
    applyReport("sink-0", ReportTables.newBuilder().addMissingIds(getId(model)));
    applyReport("sink-1", ReportTables.newBuilder().addUnreadableIds(getId(model)));
    TableRegistry tables = driver.state.getTables();
    assertThat(tables.isLost(model)).isFalse();
    assertThat(tables.dependsOn(List.of("sink-1"))).isTrue();

    applyReport("sink-1", ReportTables.newBuilder().addMissingIds(getId(model)));

    assertThat(tables.isLost(model)).isTrue();
    assertThat(tables.dependsOn(List.of("sink-1"))).isFalse();
  }

  private static ByteString createModel(double weight) {
    double[] weights = new double[16];
    weights[3] = weight;
    return ByteString.copyFrom(
        LEARNER.importModel(0, new double[2], weights, new double[0], new double[0]).toBytes());
  }

  private static long getId(ByteString model) {
    return Objects.requireNonNull(TableRegistry.findReference(model)).id();
  }

  private List<Long> listIds() {
    return driver.state.getTables().listTables().stream().map(TableState::getId).toList();
  }

  private ByteString storeModel(double weight) {
    ByteString model = createModel(weight);
    reportTable("sink-0", model);
    reportTable("sink-1", model);
    return model;
  }

  private void reportTable(String nodeId, ByteString model) {
    applyReport(
        nodeId, ReportTables.newBuilder().addRequestedIds(getId(model)).addSyncedIds(getId(model)));
  }

  private void withdrawRequests() {
    applyReport("sink-0", ReportTables.newBuilder());
    applyReport("sink-1", ReportTables.newBuilder());
  }

  private void applyReport(String nodeId, ReportTables.Builder report) {
    var _ = driver.applyCommand(nodeId, Command.newBuilder().setReportTables(report));
  }

  private Outcome exportModel(ByteString model, long nextBatch) {
    return driver.applyCommand(
        Command.newBuilder()
            .setSaveExport(Checkpoint.newBuilder().setModel(model).setNextBatch(nextBatch)));
  }

  private Outcome importModel(ByteString model) {
    OrderedBatch.Builder change =
        OrderedBatch.newBuilder()
            .setChangeKind(ChangeKind.CHANGE_KIND_IMPORT)
            .setRestoredModel(model);
    return driver.applyCommand(
        Command.newBuilder()
            .setChangeModel(ChangeModel.newBuilder().setToken(1).setChange(change)));
  }

  private void proposeCheckpoint(ByteString model) {
    ReportSinkProgress.Builder report =
        ReportSinkProgress.newBuilder()
            .setCheckpoint(Checkpoint.newBuilder().setNextBatch(1).setModel(model));
    var _ = driver.applyCommand(Command.newBuilder().setReportSinkProgress(report));
  }

  private void updateLease(BackupLeaseRequest.Action action) {
    UpdateBackupLease.Builder update =
        UpdateBackupLease.newBuilder()
            .setRequest(BackupLeaseRequest.newBuilder().setToken(7).setAction(action));
    var _ = driver.applyCommand(Command.newBuilder().setUpdateBackupLease(update));
  }
}
