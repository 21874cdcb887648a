package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.JavaProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Imports and joins across leader elections, with and without a truncation. */
class ImportTruncationTest extends ImportLossFixture {
  @Test
  void refusesATopicThatAnUncleanElectionCanTruncate() throws Exception {
    Map<String, String> setting = Map.of("unclean.leader.election.enable", "true");
    setTopicConfig(inputTopic, setting);
    sendEvent(0, 0);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("unclean.leader.election.enable=true", "--allow-unclean-election");
    runSuccessfully(listImportArguments("--until-end", "--allow-unclean-election"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L);
    for (String topic : List.of(outputTopic + ".position", outputTopic)) {
      setTopicConfig(topic, setting);
      assertThat(runForFailure(listExportArguments("--count=0")))
          .contains("'" + topic + "' has unclean.leader.election.enable=true");
    }
    runSuccessfully(listExportArguments("--count=0", "--allow-unclean-election"));
  }

  @Test
  void logsNoTruncationAfterACleanChangeOfTheLeader() throws Exception {
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithLog(inputTopic, Files.readAllBytes(findSegmentFile(inputTopic, "log")));
    sendEvent(0, 1);
    Path log = directory.resolve("clean-election.log");

    try (var importer = JavaProcess.startCommand(log, listImportArguments("--until-end"))) {
      assertThat(importer.process().waitFor()).isZero();
    }

    assertThat(log).content().doesNotContain("Truncation detected");
  }

  @Test
  void checksNoLeaderEpochAfterAnEmptyFetch() throws Exception {
    admin.createPartitions(Map.of(inputTopic, NewPartitions.increaseTo(9))).all().get();
    sendEvent(0, 0);
    sendEvent(8, 1);
    runSuccessfully(listImportArguments("--until-end"));
    // One consumer reads the partitions 0 and 8, so its first fetch has no batch of partition 0.
    sendEvent(8, 2);
    Path log = directory.resolve("empty-fetch.log");
    // With this level, Kafka's consumer logs each check as a truncation.
    String logOption =
        "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.SubscriptionState=warn";

    try (var importer =
        JavaProcess.startCommandWithOption(
            log, logOption, listImportArguments("--until-end", "--threads=1"))) {
      assertThat(importer.process().waitFor()).isZero();
    }

    assertThat(log).content().doesNotContain("Truncation detected");
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 1L, 2L);
  }

  @Test
  void acceptsALogThatOmitsALeaderEpochWithoutRecords() throws Exception {
    sendEvent(0, 0);
    byte[] segmentBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    restartWithLog(inputTopic, segmentBytes);
    runSuccessfully(listImportArguments("--until-end", "--from=latest"));
    restartWithLog(inputTopic, segmentBytes);
    sendEvent(0, 1);

    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L);
  }

  /** As after an unclean leader election, a new leader epoch reuses imported offsets. */
  @Test
  void reportsATruncatedLogAndContinuesAtTheDivergence() throws Exception {
    producer.send(createRecord(0, 0)).get();
    byte[] survivingBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    sendEvent(0, 1);
    sendEvent(0, 2);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithLog(inputTopic, survivingBytes);
    sendEvent(0, 3);
    sendEvent(0, 4);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: Kafka truncated the log to offset 1", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    runSuccessfully(listImportArguments("--until-end"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void reportsATruncationBelowItsStartOffset() throws Exception {
    sendEvent(0, 0);
    byte[] survivingBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end", "--from=latest"));
    restartWithLog(inputTopic, survivingBytes);
    sendEvent(0, 2);
    sendEvent(0, 3);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: Kafka truncated the log to offset 1");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(2L, 3L);
  }

  @Test
  void reportsATruncationOfUnreadRecordsButNoCleanElection() throws Exception {
    sendEvent(0, 0);
    producer.send(new ProducerRecord<>(inputTopic, 0, "key", "invalid")).get();
    byte[] survivingBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    sendEvent(0, 1);
    sendEvent(0, 2);
    assertThat(runForFailure(listImportArguments("--until-end"))).contains("--skip-invalid");
    restartWithLog(inputTopic, Files.readAllBytes(findSegmentFile(inputTopic, "log")));
    assertThat(runForFailure(listImportArguments("--until-end"))).contains("--skip-invalid");
    createJoinTopics();
    assertThat(runJoinForFailure()).contains("--skip-invalid");

    restartWithLog(inputTopic, survivingBytes);
    sendEvent(0, 3);
    sendEvent(0, 4);

    assertThat(runForFailure(listImportArguments("--until-end", "--skip-invalid")))
        .contains("truncated the log to offset 2", "through at least offset 3", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-invalid", "--skip-deleted"));
    runSuccessfully(listImportArguments("--until-end"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 3L, 4L);
    assertThat(runJoinForFailure())
        .contains("truncated the log to offset 2", "through at least offset 3", "--skip-deleted");
    assertThat(runJoinForFailure("--skip-deleted")).contains("truncated the log", "--skip-invalid");
  }
}
