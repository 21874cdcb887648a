package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import org.junit.jupiter.api.Test;

/** Several processes of one import and of one export. */
class SharingTest extends KafkaFixture {
  @Test
  void transfersEachRecordOnceWhileProcessesPauseResumeAndDie() throws Exception {
    EventLoad load = new EventLoad(this);
    try (load;
        var firstImport = MonitoredProcess.startCommand(listImportArguments());
        var firstExport = MonitoredProcess.startCommand(listExportArguments())) {
      firstImport.waitForMetric("shards", "8");
      firstExport.waitForMetric("shards", "8");
      try (var secondImport = MonitoredProcess.startCommand(listImportArguments());
          var secondExport = MonitoredProcess.startCommand(listExportArguments())) {
        secondImport.waitForMetric("shards", "4");
        secondImport.waitForMetric("records_total", "[1-9][0-9]*");
        secondExport.waitForMetric("processes", "2");
        secondExport.waitForMetric("shards", "4");
        firstExport.waitForMetric("records_total", "[1-9][0-9]*");
        assertStages(secondImport, "fetch", "decode", "check", "commit");
        assertStages(firstExport, "write", "commit");

        for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
          sendSignal(firstImport.process(), "STOP");
          sendSignal(firstExport.process(), "STOP");
          waitForFurtherResults(load);
          sendSignal(firstImport.process(), "CONT");
          sendSignal(firstExport.process(), "CONT");
          secondImport.waitForMetric("shards", "4");
          secondExport.waitForMetric("shards", "4");
          waitForFurtherResults(load);
        }
        firstImport.waitForMetric("shards", "4");
        firstExport.waitForMetric("shards", "4");

        firstExport.close();
        secondImport.close();
        waitForFurtherResults(load);
        load.close();

        // These return once the running processes have done their shares.
        runSuccessfully(listImportArguments("--until-end"));
        assertThat(cluster.countEvents()).isEqualTo(firstOffset + load.getRecordCount());
        assertResultsOfLoad(exportRemainingResults(), load);
        firstImport.waitForMetric("lag_records", "0");
        secondExport.waitForMetric("lag_records", "0");
      }
    }
  }

  @Test
  void reportsLagAndAnUnreachableBroker() throws Exception {
    try (var importer = MonitoredProcess.startCommand(listImportArguments());
        var transactional = createTransactionalProducer()) {
      sendEvent(0, 0);
      transactional.beginTransaction();
      transactional.send(createRecord(0, 1)).get();
      sendEvent(0, 2);

      importer.waitForMetric("position_records", "1");
      importer.waitForMetric("lag_records", "2");
      assertThat(importer.fetchPath("/health").statusCode()).isEqualTo(200);
      assertThat(importer.fetchPath("/other").statusCode()).isEqualTo(404);
      transactional.abortTransaction();

      sendSignal(broker.process(), "STOP");
      try {
        importer.waitForMetric("healthy", "0");
        assertThat(importer.fetchPath("/health").statusCode()).isEqualTo(503);
      } finally {
        sendSignal(broker.process(), "CONT");
      }
      importer.waitForMetric("lag_records", "0");
    }
  }

  /** Waits for a result of a new record in each of the three partitions. */
  private void waitForFurtherResults(EventLoad load) {
    long stoppedCount = load.getRecordCount();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                readValues(listPartitions(outputTopic)).stream()
                        .filter(result -> result.get("event_id").asLong() > stoppedCount)
                        .map(result -> result.get("stream"))
                        .distinct()
                        .count()
                    == 3);
  }

  private static void assertStages(MonitoredProcess connector, String... stages) throws Exception {
    String metrics = connector.fetchPath("/metrics").body();
    for (String stage : stages) {
      assertThat(metrics)
          .containsPattern("stage_seconds_count\\{.*stage=\"%s\".*} [1-9]".formatted(stage));
    }
  }
}
