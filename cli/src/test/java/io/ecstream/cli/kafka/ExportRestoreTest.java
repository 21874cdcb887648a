package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.testing.ExpectedFailure;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores of backups from before a reconciliation. */
class ExportRestoreTest extends KafkaFixture {
  @Test
  void refusesAReplacedSubscriptionAfterARestore(@TempDir Path backup) throws Exception {
    String newName = outputTopic + "-new";
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(1);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", newName);
    produceEvents(2, ByteString.EMPTY);
    createBackup(backup);
    runSuccessfully(
        listArguments("export", outputTopic, "--subscription=" + newName, "--reconcile"));

    restoreBackup(backup);

    assertThat(runForFailure(listExportArguments("--count=" + cluster.countEvents())))
        .contains("has replaced", "--reconcile");
    runSuccessfully(listExportArguments("--reconcile"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 0L, 1L);
  }

  @Test
  void refusesANewerBackupAfterAReconciliationWithoutNewEvents(
      @TempDir Path olderBackup, @TempDir Path newerBackup) throws Exception {
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(1);
    createBackup(olderBackup);
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(2);
    createBackup(newerBackup);
    restoreBackup(olderBackup);
    runSuccessfully(listExportArguments("--reconcile", "--abandon-lost-events"));
    sendAndImportEvent(7);
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 0L, 7L);

    restoreBackup(newerBackup);
    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + inputTopic));

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("an earlier reconciliation");
    assertThat(readEventIds()).containsExactly(0L, 0L, 7L);
  }

  @Test
  void comparesAbandonedResultsAgainIfANewerBackupHasTheirEvents(
      @TempDir Path olderBackup, @TempDir Path newerBackup) throws Exception {
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(1);
    createBackup(olderBackup);
    sendAndImportEvent(7);
    createBackup(newerBackup);
    assertThat(exportRemainingResults()).hasSize(2);
    restoreBackup(olderBackup);
    runSuccessfully(listExportArguments("--reconcile", "--abandon-lost-events"));

    restoreBackup(newerBackup);
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 7L);
  }

  @Test
  void reconcilesAfterTheRestoreOfABackupThatFollowsAReconciliation(@TempDir Path backup)
      throws Exception {
    runSuccessfully(listExportArguments("--reconcile"));
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(1);
    createBackup(backup);
    sendAndImportEvent(7);
    assertThat(exportRemainingResults()).hasSize(2);

    restoreBackup(backup);
    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + inputTopic));
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 7L);
  }

  @Test
  @ExpectedFailure("an export that continues after a restore does not commit the marker again")
  void reconcilesAfterARestoreHasDiscardedAReconciliationAndNoResult(
      @TempDir Path firstBackup, @TempDir Path secondBackup) throws Exception {
    produceEvents(1, ByteString.EMPTY);
    exportRemainingResults();
    createBackup(firstBackup);
    runSuccessfully(listExportArguments("--reconcile"));
    restoreBackup(firstBackup);
    sendAndImportEvent(7);
    exportRemainingResults();
    createBackup(secondBackup);
    sendAndImportEvent(8);
    exportRemainingResults();

    restoreBackup(secondBackup);
    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + inputTopic));
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 7L, 8L);
  }

  private void sendAndImportEvent(long eventId) throws Exception {
    sendEvent(0, eventId);
    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + inputTopic));
  }

  private static void createBackup(Path backup) throws Exception {
    cluster.getCluster().stop();
    PathUtils.copyDirectory(getDataDirectory(), backup);
    startCluster();
  }

  private static void restoreBackup(Path backup) throws Exception {
    cluster.getCluster().stop();
    PathUtils.cleanDirectory(getDataDirectory());
    PathUtils.copyDirectory(backup, getDataDirectory());
    startCluster();
  }

  private static Path getDataDirectory() {
    return cluster.getCluster().getConfigFile().resolveSibling("data");
  }

  private static void startCluster() throws Exception {
    cluster.getCluster().startStoppedNodes(_ -> {});
    cluster.getCluster().waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }
}
