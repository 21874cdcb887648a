package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.ecstream.cli.JavaProcess;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.loss.TopicInspector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and joins of a topic from which Kafka has removed records. */
abstract class ImportLossCases extends KafkaFixture {
  @Test
  void reportsDeletedRecordsAndAnotherTopic() throws Exception {
    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    sendEvent(0, 2);
    sendEvent(0, 3);
    deleteRecords(inputTopic, 0, 2);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: Kafka deleted offsets 1 to 1", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L, 3L);
    assertThat(
            runForFailure(
                listArguments("import", outputTopic, "--producer-id=kafka-" + inputTopic)))
        .contains("events of another input");
    assertThat(runForFailure(listArguments("import", "absent"))).contains("does not exist");
  }

  @Test
  void startsAtTheEarliestRecordsButReportsDeletionsInALaterPartition() throws Exception {
    sendEvent(0, 0);
    sendEvent(0, 1);
    deleteRecords(inputTopic, 0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    admin.createPartitions(Map.of(inputTopic, NewPartitions.increaseTo(4))).all().get();
    sendEvent(3, 2);
    sendEvent(3, 3);
    deleteRecords(inputTopic, 3, 1);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 3: Kafka deleted offsets 0 to 0");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void reportsRecordsThatWereCompactedBeforeAChangeOfThePolicy() throws Exception {
    compactUnreadRecord();
    setTopicConfig(inputTopic, Map.of("cleanup.policy", "delete"));

    assertThat(runForFailure(listImportArguments("--until-end"))).contains("offsets 1 to 1");
    createJoinTopics();
    assertThat(runJoinForFailure()).contains("offsets 0 to 1");
  }

  /** The broker's log ends before the polled offsets, as that of a former leader can. */
  @Test
  void retriesAGapAboveTheBrokersLogAndReportsOneBelowIt() throws Exception {
    sendEvent(0, 0);
    deleteRecords(inputTopic, 0, 1);
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    var losses = new LossReporter(inputTopic, false, _ -> {});
    try (var detector = new GroupLossDetector(kafka, admin, inputTopic, inputTopic, losses)) {
      assertThatThrownBy(() -> detector.checkGaps(0, 3, () -> 3, List.of(), 4))
          .isInstanceOf(RetriableException.class);
      assertThatThrownBy(() -> detector.checkGaps(0, 0, () -> 0, List.of(), 1))
          .hasMessageContaining("offsets 0 to 0");
    }
  }

  /** The quota's window of 10 s admits the topic's 8 kB once, but not their check for gaps too. */
  @Test
  void importsTransactionsUnderAFetchQuota() throws Exception {
    try (var transactional = createTransactionalProducer()) {
      for (int eventId = 0; eventId < 40; eventId++) {
        transactional.beginTransaction();
        transactional.send(createRecord(0, eventId)).get();
        transactional.commitTransaction();
      }
    }
    var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, inputTopic));
    var quota = new ClientQuotaAlteration.Op("consumer_byte_rate", 1000.0);
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(quota)))).all().get();
    var properties =
        Files.writeString(directory.resolve("quota.properties"), "client.id=" + inputTopic);

    try (var importer =
        MonitoredProcess.startCommand(listImportArguments("--kafka-config=" + properties))) {
      importer.waitForMetric("records_total", "40");
    }
  }

  /** The batch keeps its last offset, so the gap is as long as a transaction marker. */
  @Test
  void reportsACompactedRecordAtTheEndOfABatchButNoTransactionMarker() throws Exception {
    setTopicConfig(inputTopic, Map.of("cleanup.policy", "compact"));
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(1, 0)).get();
      transactional.abortTransaction();
    }
    runSuccessfully(listImportArguments("--until-end"));
    setTopicConfig(inputTopic, Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0.0"));
    String value = createRecord(0, 1).value();
    try (var batching =
        createProducer(Map.of("bootstrap.servers", broker.address(), "linger.ms", 60_000))) {
      var _ = batching.send(new ProducerRecord<>(inputTopic, 0, "first", value));
      var _ = batching.send(createRecord(0, 2));
    }
    sendEvent(0, 3);
    long timestamp = System.currentTimeMillis() + 1000;
    producer.send(new ProducerRecord<>(inputTopic, 0, timestamp, "last", value)).get();
    await()
        .atMost(TIMEOUT)
        .until(() -> readValues(List.of(new TopicPartition(inputTopic, 0))).size() == 3);
    setTopicConfig(inputTopic, Map.of("cleanup.policy", "delete"));

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: offsets 1 to 1");
  }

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

  /** Imports offset 0 of partition 0, which then has the offsets 2 and 3. */
  private void compactUnreadRecord() throws Exception {
    setTopicConfig(
        inputTopic,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0.0"));
    sendEvent(0, 0);
    runSuccessfully(listImportArguments("--until-end"));
    sendEvent(0, 1);
    sendEvent(0, 2);
    // A later timestamp rolls the active segment, which Kafka does not compact.
    long timestamp = System.currentTimeMillis() + 1000;
    producer
        .send(new ProducerRecord<>(inputTopic, 0, timestamp, "other", createRecord(0, 3).value()))
        .get();
    await()
        .atMost(TIMEOUT)
        .until(() -> readValues(List.of(new TopicPartition(inputTopic, 0))).size() == 2);
  }

  @Test
  void reportsRecordsThatCompactionRemoved() throws Exception {
    compactUnreadRecord();

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 0: offsets 1 to 1", "cleanup.policy", "--skip-deleted");
    runSuccessfully(listImportArguments("--until-end", "--skip-deleted"));
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 2L, 3L);

    createJoinTopics();
    admin
        .alterConsumerGroupOffsets(
            "ecstream-join-" + inputTopic + "-labelled",
            Map.of(new TopicPartition(inputTopic, 0), new OffsetAndMetadata(1)))
        .all()
        .get();
    producer.send(new ProducerRecord<>(inputTopic, 0, "key", "invalid")).get();
    assertThat(runJoinForFailure()).contains("partition 0: offsets 1 to 1", "--skip-deleted");
    assertThat(runJoinForFailure("--skip-deleted")).contains("offsets 1 to 1", "--skip-invalid");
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

  @Test
  void importsNothingFromATopicThatWasCreatedAgain() throws Exception {
    Path log = directory.resolve("recreated.log");
    try (var importer = JavaProcess.startCommand(log, listImportArguments());
        var newProducer = createProducer(Map.of("bootstrap.servers", broker.address()))) {
      sendEvent(0, 1);
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 1);
      sendSignal(importer, "STOP");
      admin.deleteTopics(List.of(inputTopic)).all().get();
      createTopic(inputTopic);
      newProducer.send(createRecord(0, 2)).get();
      newProducer.send(createRecord(0, 3)).get();
      sendSignal(importer, "CONT");
      assertThat(importer.process().waitFor()).isEqualTo(1);
    }

    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 1);
    assertThat(log).content().contains("deleted and created again");
  }

  @Test
  void reportsARecreatedTopicAlthoughABrokerHasOldMetadata() throws Exception {

    var oldDescription = admin.describeTopics(List.of(inputTopic));
    oldDescription.allTopicNames().get();
    admin.deleteTopics(List.of(inputTopic)).all().get();
    createTopic(inputTopic);
    Admin outdatedAdmin =
        Reflection.newProxy(
            Admin.class,
            (_, method, arguments) ->
                method.getName().equals("describeTopics")
                    ? oldDescription
                    : method.invoke(admin, arguments));

    try (var poller =
        new BrokerPoller(new KafkaClients(Map.of("bootstrap.servers", broker.address())))) {
      assertThatThrownBy(() -> TopicInspector.openVerified(outdatedAdmin, poller, inputTopic))
          .hasMessageContaining("--producer-id");
    }
  }

  private void createJoinTopics() throws Exception {
    createTopic(inputTopic + "-labels");
    createTopic(inputTopic + "-labelled");
  }

  /** A join ends only by a failure, so the input must have an invalid record. */
  private String runJoinForFailure(String... options) throws Exception {
    Object[] arguments =
        listJoinArguments(inputTopic + "-labels", inputTopic + "-labelled", inputTopic + "-state");
    return runForFailure(Stream.concat(Stream.of(arguments), Stream.of(options)).toArray());
  }
}
