package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and joins of a topic whose offsets Kafka has reused for other records. */
class ImportReplacementTest extends ImportLossFixture {
  @Test
  void reportsALongerLogThatLacksTheEpochOfItsLastRecord() throws Exception {
    sendEvent(0, 0);
    byte[] commonBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    sendEvent(0, 1);
    sendEvent(0, 2);
    byte[] firstLeaderBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    restartWithLog(inputTopic, commonBytes);
    sendEvent(0, 3);
    runSuccessfully(listImportArguments("--until-end"));
    createJoinTopics();
    Object[] joinArguments =
        listJoinArguments(inputTopic + "-labels", inputTopic + "-labelled", inputTopic + "-state");
    try (var join = MonitoredProcess.startCommand(joinArguments)) {
      join.waitForMetric("position_records", "2");
    }
    // The broker derives the epochs from the segment again.
    Files.delete(findSegmentFile(inputTopic, "log").resolveSibling("leader-epoch-checkpoint"));
    restartWithLog(inputTopic, firstLeaderBytes);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("Kafka replaced records below offset 2", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 3L, 2L);
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "invalid")).get();
    assertThat(runJoinForFailure()).contains("Kafka replaced records below offset 2");
  }

  /**
   * As after a restore of Kafka, other records have the offsets and the leader epoch of read ones.
   */
  @Test
  void reportsReplacedRecordsOfTheSameLeaderEpoch() throws Exception {
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithLog(inputTopic, createLogOfOtherEvents(1, 2));

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: Kafka replaced records below offset 1", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    sendEvent(0, 3);
    runSuccessfully(listImportArguments("--until-end"));
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 2L, 3L);
  }

  @Test
  void reportsRecordsThatAreReplacedWhileItRuns() throws Exception {
    byte[] otherBytes = createLogOfOtherEvents(1, 2);
    Path log = directory.resolve("replaced.log");
    try (var importer = JavaProcess.startCommand(log, listImportArguments())) {
      sendEvent(0, 0);
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 1);
      restartWithLog(inputTopic, otherBytes);
      await()
          .atMost(TIMEOUT)
          .until(() -> !importer.process().isAlive() || cluster.countEvents() > firstOffset + 1);
    }

    assertThat(log).content().contains("partition 0: Kafka replaced records below offset 1");
  }

  /** With group.protocol=consumer, the consumer reconnects while it holds the fetched records. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void readsTheRecordsThatReplacePrefetchedOnes(int maxPollRecordCount) throws Exception {
    byte[] otherBytes = createLogOfOtherEvents(2, 3, 4);
    sendEvent(0, 0);
    sendEvent(0, 1);
    Path pauseFile = Files.createFile(directory.resolve(inputTopic + ".pause"));
    Path resumeFile = directory.resolve(inputTopic + ".resume");
    Path properties =
        Files.write(
            directory.resolve(inputTopic + ".properties"),
            List.of(
                "group.protocol=consumer",
                "max.poll.records=" + maxPollRecordCount,
                "reconnect.backoff.max.ms=100",
                "metadata.recovery.strategy=none", // One connection serves metadata and fetches.
                "interceptor.classes=" + PausingInterceptor.class.getName(),
                "pause.file=" + pauseFile,
                "resume.file=" + resumeFile));
    try (var importer =
        JavaProcess.startCommand(
            directory.resolve(inputTopic + ".log"),
            listImportArguments("--kafka-config=" + properties))) {
      await().atMost(TIMEOUT).until(() -> Files.notExists(pauseFile));
      restartWithLog(inputTopic, otherBytes);
      Thread.sleep(Duration.ofSeconds(2)); // The consumer reconnects.
      Files.createFile(resumeFile);

      await()
          .atMost(TIMEOUT)
          .until(() -> !importer.process().isAlive() || cluster.countEvents() == firstOffset + 3);
    }

    assertThat(listEventIds(exportRemainingResults())).containsExactly(2L, 3L, 4L);
  }

  @Test
  void continuesIfKafkaHasDeletedItsLastRecordButNotThatRecordsMarker() throws Exception {
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 0)).get();
      transactional.commitTransaction();
    }
    // This waits for the marker.
    assertThat(readRecords(listPartitions(inputTopic))).hasSize(1);
    runSuccessfully(listImportArguments("--until-end"));
    deleteRecords(inputTopic, 0, 1);
    sendEvent(0, 1);

    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  /** Event 2 has an offset that the first producer id has passed. */
  @Test
  void readsARestoredTopicUnderANewProducerId() throws Exception {
    sendEvent(0, 0);
    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithLog(inputTopic, createLogOfOtherEvents(0, 2, 3));
    deleteRecords(inputTopic, 0, 1);

    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + inputTopic));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L, 2L, 3L);
  }

  /** A cursor of an earlier release has no hash either. */
  @Test
  void reportsAReplacedRecordBelowItsStartOffset() throws Exception {
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end", "--from=latest"));
    restartWithLog(inputTopic, createLogOfOtherEvents(1, 2));

    assertThat(runForFailure(listImportArguments("--until-end"))).contains("--skip-deleted");
  }

  /** The backup precedes the deletion, so the restored log has a record below the start offset. */
  @Test
  void reportsARecordInPlaceOfADeletedOneBelowItsStartOffset() throws Exception {
    byte[] otherBytes = createLogOfOtherEvents(1, 2);
    sendEvent(0, 0);
    deleteRecords(inputTopic, 0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithUndeletedLog(otherBytes);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("Kafka replaced records below offset 1");
  }

  /** A broker that is killed before it stores the new start of a log has the same files. */
  @Test
  @ExpectedFailure("the log equals a restored one that has an unread record below the start offset")
  void continuesIfADeletedRecordBelowItsStartOffsetReturns() throws Exception {
    sendEvent(0, 0);
    byte[] originalBytes = Files.readAllBytes(findSegmentFile(inputTopic, "log"));
    deleteRecords(inputTopic, 0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithUndeletedLog(originalBytes);
    sendEvent(0, 1);

    runSuccessfully(listImportArguments("--until-end"));
  }

  /** Event 2 has an offset that the import has passed, and event 3 was at the compared offset. */
  @Test
  void refusesToContinueIfKafkaHasCompactedTheComparedRecord() throws Exception {
    sendEvent(0, 0);
    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    ByteArrayOutputStream compacted = new ByteArrayOutputStream();
    for (var batch :
        MemoryRecords.readableRecords(ByteBuffer.wrap(createLogOfOtherEvents(2, 3, 4))).batches()) {
      if (batch.baseOffset() != 1) {
        ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
        batch.writeTo(bytes);
        compacted.write(bytes.array());
      }
    }
    restartWithLog(inputTopic, compacted.toByteArray());

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("has removed the last record that was read", "--producer-id");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 1L, 4L);
  }

  @Test
  @ExpectedFailure("the log equals that of a partition whose imported records have expired")
  void reportsUnreadRecordsOfARestoredLogThatStartsAtItsOffset() throws Exception {
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end"));
    restartWithLog(inputTopic, createLogOfOtherEvents(1, 2));
    deleteRecords(inputTopic, 0, 1);

    assertThat(runForFailure(listImportArguments("--until-end"))).contains("--skip-deleted");
  }

  private void restartWithUndeletedLog(byte[] logBytes) throws Exception {
    broker.shutDown();
    Path segment = findSegmentFile(inputTopic, "log");
    try (Stream<Path> files = Files.list(segment.getParent())) {
      for (Path file : files.filter(path -> !path.endsWith("partition.metadata")).toList()) {
        Files.delete(file);
      }
    }
    Files.write(segment, logBytes);
    Files.delete(directory.resolve("data", "log-start-offset-checkpoint"));
    broker = broker.restart();
    waitForPartitions(inputTopic);
  }

  /** Returns a segment of the first leader epoch. */
  private byte[] createLogOfOtherEvents(int... eventIds) throws Exception {
    String topic = inputTopic + "-other";
    createTopic(topic);
    // With the id of the shared producer, the broker would take its next record for a retry.
    try (var other = createProducer(Map.of("bootstrap.servers", broker.address()))) {
      for (int eventId : eventIds) {
        other.send(new ProducerRecord<>(topic, 0, "key", createRecord(0, eventId).value())).get();
      }
    }
    return Files.readAllBytes(findSegmentFile(topic, "log"));
  }
}
