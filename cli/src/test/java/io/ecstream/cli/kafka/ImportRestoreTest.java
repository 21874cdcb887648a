package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.launcher.LocalCluster;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports and exports that keep running while the cluster is restored from a backup. */
class ImportRestoreTest extends KafkaFixture {
  @Test
  void sendsTheLostEventsAgainOrExitsWithoutItsOffsets(@TempDir Path backupDirectory)
      throws Exception {
    Path dataDirectory = cluster.getCluster().getConfigFile().resolveSibling("data");
    try (var earlier = MonitoredProcess.startCommand(listImportArguments())) {
      sendEvent(0, 0);
      earlier.waitForMetric("records_total", "1");
      cluster.getCluster().stop();
      PathUtils.copyDirectory(dataDirectory, backupDirectory);
      startCluster();
      sendEvent(0, 1);
      earlier.waitForMetric("position_records", "2");

      try (var later = MonitoredProcess.startCommand(listImportArguments("--producer-id=later"))) {
        later.waitForMetric("position_records", "2");
        cluster.getCluster().stop();
        PathUtils.cleanDirectory(dataDirectory);
        PathUtils.copyDirectory(backupDirectory, dataDirectory);
        startCluster();

        assertThat(later.process().process().waitFor(TIMEOUT)).isTrue();
        assertThat(later.logFile()).content().contains("no longer has the offsets", "restored");
      }
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.countEvents() == firstOffset + 2);
      sendEvent(0, 2);
      earlier.waitForMetric("position_records", "3");
    }
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L, 2L);
  }

  @Test
  void asksForAReconciliationOfARunningExport(@TempDir Path backupDirectory) throws Exception {
    Path dataDirectory = cluster.getCluster().getConfigFile().resolveSibling("data");
    try (var export = MonitoredProcess.startCommand(listExportArguments())) {
      sendEvent(0, 0);
      runSuccessfully(listImportArguments("--until-end"));
      export.waitForMetric("position_records", String.valueOf(firstOffset + 1));
      cluster.getCluster().stop();
      PathUtils.copyDirectory(dataDirectory, backupDirectory);
      startCluster();
      sendEvent(0, 1);
      runSuccessfully(listImportArguments("--until-end"));
      export.waitForMetric("position_records", String.valueOf(firstOffset + 2));
      cluster.getCluster().stop();
      PathUtils.cleanDirectory(dataDirectory);
      PathUtils.copyDirectory(backupDirectory, dataDirectory);
      startCluster();

      assertThat(export.process().process().waitFor(TIMEOUT)).isTrue();
      assertThat(export.logFile())
          .content()
          .contains("--reconcile")
          .doesNotContain("history_token");
    }
    runSuccessfully(listImportArguments("--until-end"));
    runSuccessfully(listExportArguments("--reconcile"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  private static void startCluster() throws Exception {
    cluster.getCluster().startStoppedNodes(_ -> {});
    cluster.getCluster().waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }
}
