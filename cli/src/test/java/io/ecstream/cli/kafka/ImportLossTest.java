package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Range;
import com.google.common.reflect.Reflection;
import io.ecstream.cli.JavaProcess;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.GapInspector;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.loss.TopicInspector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;

/** Imports and joins of a topic from which Kafka has removed records. */
class ImportLossTest extends ImportLossFixture {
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

  /** The consumer has read another replica, which had compacted the committed records. */
  @Test
  void reportsAGapAtACommittedRecordButNoneAtAnAbortedOne() throws Exception {
    sendEvent(0, 0);
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 1)).get();
      transactional.abortTransaction();
      transactional.beginTransaction();
      transactional.send(createRecord(0, 3)).get();
      transactional.commitTransaction();
    }
    SecondBrokerFixture.waitForTransactionMarkers(listPartitions(inputTopic));
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    var topic = new TopicInspector(admin, inputTopic, fetchTopicId(inputTopic));
    List<Range<Long>> gaps =
        LongStream.range(0, 5).mapToObj(offset -> Range.closedOpen(offset, offset + 1)).toList();

    try (var inspector = new GapInspector(kafka, topic)) {
      assertThat(inspector.findCompactedGaps(0, gaps)).containsExactly(gaps.get(0), gaps.get(3));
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
}
