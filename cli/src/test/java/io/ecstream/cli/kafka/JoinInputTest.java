package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.config.JobFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** Joins of inputs that are unordered, incomplete or oversized. */
class JoinInputTest extends JoinFixture {
  /** The tasks read the backlog of each partition at unrelated speeds. */
  @Test
  void attachesNothingOfAnotherEventInABacklog() throws Exception {
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 90; id += 3) {
      sendScoredEvent(0, "kiel", id, 0.1);
      sendScoredEvent(1, "ulm", id, 0.2);
      sendRecord(labelsTopic, 0, "ulm", "{'stream':'kiel','event_id':%d,'label':0}".formatted(id));
      sendRecord(labelsTopic, 1, null, "{'stream':'ulm','event_id':%d,'label':1}".formatted(id));
      sendRecord(labelsTopic, 2, null, "{'stream':'ulm','label_id':%d,'label':0}".formatted(id));
      expected.addAll(List.of(id + " 0.1 0 0.1", id + " 0.2 1 0.2"));
      for (int scan = 1; scan <= 2; scan++) {
        String event = "{'event_id':%d,'label_id':%d,'x':%d,'y':0}".formatted(id + scan, id, scan);
        sendRecord(inputTopic, scan, "ulm", event);
        sendResult("ulm", id + scan, scan / 4.0);
        expected.add("%d %d 0 %s".formatted(id + scan, scan, scan / 4.0));
      }
    }
    sendScoredEvent(0, "kiel", -1, 0.5);
    // No offset is ever committed for a partition that has only aborted records.
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(outputTopic, 1, null, "aborted")).get();
      transactional.abortTransaction();
    }

    // The window is shorter than the way of a group's label to its events.
    partitionCount = 3;
    try (var _ = startJoinWithState("state", "1s", "--match-streams")) {
      waitForCounter("expired_events", 1);
      assertThat(waitForOutput(expected.size())).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void servesItsCountersAndWritesDeadLetters() throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    createTopic(deadLetterTopic);
    sendScoredEvent(0, "kiel", 1, 0.5);
    sendRecord(labelsTopic, 0, "kiel", "late");
    sendLabel(0, "kiel", 1, 1);
    sendLabel(0, "kiel", 2, 1);
    sendLabel(0, "kiel", 2, 0);

    try (var join =
        MonitoredProcess.startCommand(
            listStateArguments("state", "1h", "--dead-letter-topic=" + deadLetterTopic))) {
      join.waitForMetric("join_labelled_events", "1");
      join.waitForMetric("invalid_records_total", "[2-9]");
      join.waitForMetric("position_records", "6");
      join.waitForMetric("lag_records", "0");
      assertThat(join.fetchPath("/health").statusCode()).isEqualTo(200);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(readRecords(listPartitions(deadLetterTopic)))
                      .extracting(letter -> letter.value())
                      .containsExactlyInAnyOrder("late", "{\"event_id\":2,\"label\":0}"));
    }
  }

  /** Under group.protocol=streams, Kafka Streams would not use the join's consumer. */
  @Test
  void startsAtTheEarliestRecordsButReportsLaterDeletions() throws Exception {
    Files.writeString(propertiesFile, "group.protocol=streams\n", APPEND);
    sendLabel(0, null, 0, 1);
    deleteRecords(labelsTopic, 0, 1);
    joinEvent(1, 1);
    admin.createPartitions(Map.of(labelsTopic, NewPartitions.increaseTo(4))).all().get();
    sendLabel(3, null, 2, 1);
    deleteRecords(labelsTopic, 3, 1);

    assertJoinFails("partition 3: Kafka deleted offsets 0 to 0", "--skip-deleted");

    // This partition existed at the first start, but the join has read nothing from it.
    sendLabel(2, null, 3, 1);
    deleteRecords(labelsTopic, 2, 1);
    joinEvent(4, 2, "--skip-deleted");
    assertThat(logFile).content().contains("partition 2: Kafka deleted offsets 0 to 0");
  }

  @Test
  void reportsATopicThatWasCreatedAgain() throws Exception {
    sendScoredEvent(0, "kiel", 1, 0.5);
    sendScoredEvent(0, "kiel", 2, 0.5);
    sendScoredEvent(0, "kiel", 3, 0.5);
    sendLabel(0, null, 1, 1);
    try (var join = startJoin();
        var newProducer = createProducer(Map.of("bootstrap.servers", broker.address()))) {
      waitForOutput(1);
      sendSignal(join, "STOP");
      admin.deleteTopics(List.of(labelsTopic)).all().get();
      createTopic(labelsTopic);
      for (int id = 2; id <= 3; id++) {
        String label = "{\"event_id\":%d,\"label\":1}".formatted(id);
        newProducer.send(new ProducerRecord<>(labelsTopic, 0, null, label)).get();
      }
      sendSignal(join, "CONT");
      assertFailure(join, "deleted and created again");
    }
    assertJoinFails("deleted and created again", "--skip-deleted");

    try (var _ = startJoin("--skip-deleted")) {
      assertThat(waitForOutput(3))
          .containsExactlyInAnyOrder("1 0.5 1 0.5", "2 0.5 1 0.5", "3 0.5 1 0.5");
    }
  }

  @Test
  void treatsAnOversizedEventAsInvalid() throws Exception {
    setTopicConfig(inputTopic, Map.of("max.message.bytes", "4000000"));
    try (var largeProducer =
        createProducer(
            Map.of("bootstrap.servers", broker.address(), "max.request.size", 4 << 20))) {
      String event =
          "{\"event_id\":0,\"x\":0,\"y\":0,\"photo\":\"%s\"}".formatted("a".repeat(1 << 20));
      largeProducer.send(new ProducerRecord<>(inputTopic, 0, "kiel", event)).get();
    }

    assertJoinFails("partition 0, offset 0", "max.request.size", "--skip-invalid");
    joinEvent(1, 1, "--skip-invalid");
  }

  @Test
  void followsAJobUpdate() throws Exception {
    sendScoredEvent(0, "kiel", 1, 0.5);
    sendLabel(0, null, 1, 1);
    try (var _ = startJoin()) {
      waitForOutput(1);
      updateColumns("columns: {stream: depot, event_id: parcel, label: late}");
      sendRecord(inputTopic, 0, "kiel", "{'parcel':2,'x':0.25,'y':0}");
      sendResult("kiel", 2, 0.25);
      sendRecord(labelsTopic, 0, null, "{'parcel':2,'late':1}");
      waitForOutput(2);
    } finally {
      updateColumns("");
    }

    assertThat(readValues(listPartitions(labelledTopic)).getLast().toString())
        .isEqualTo("{\"parcel\":2,\"x\":0.25,\"y\":0,\"late\":1,\"served_prediction\":0.25}");
  }

  /**
   * The label has passed its input topic before the update, so the join reads only its own topics
   * afterwards, as a process without an input partition does.
   */
  @Test
  void followsAJobUpdateWithoutAFurtherInputRecord() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "transactional.id",
            inputTopic,
            "transaction.timeout.ms",
            600_000);
    try (var transactional = createProducer(settings);
        var _ = startJoin()) {
      transactional.initTransactions();
      // An open transaction delays the barrier, and its abort gives the join no record.
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(labelsTopic, 1, null, "{}")).get();
      sendScoredEvent(0, "kiel", 1, 0.5);
      sendLabel(0, null, 1, 1);
      sendLabel(0, null, 1, 1);
      sendResult("kiel", 1, 0.5);
      waitForCounter("duplicate_labels", 1);
      waitForCounter("duplicate_results", 1);
      waitForCounter("kept_events", 1);
      updateColumns("columns: {label: late}");
      transactional.abortTransaction();
      waitForOutput(1);
    } finally {
      updateColumns("");
    }

    assertThat(readValues(listPartitions(labelledTopic)).getFirst().has("late")).isTrue();
  }

  @Test
  void writesItsBarriersWithoutTheProducerSettingsOfTheUser() throws Exception {
    Files.writeString(
        propertiesFile, "acks=0\ntransactional.id=other\n", StandardOpenOption.APPEND);

    joinEvent(1, 1);
  }

  @Test
  void refusesATopicThatAnUncleanElectionCanTruncate() throws Exception {
    setTopicConfig(labelsTopic, Map.of("unclean.leader.election.enable", "true"));

    assertJoinFails("'" + labelsTopic + "' has unclean", "--allow-unclean-election");
    joinEvent(1, 1, "--allow-unclean-election");
  }

  @Test
  void createsAndChecksItsOwnTopicsAgainstUncleanElections() throws Exception {
    String setting = "unclean.leader.election.enable";
    joinEvent(1, 1);
    List<String> topics =
        admin.listTopics().names().get().stream()
            .filter(name -> name.startsWith(applicationId + "-"))
            .toList();
    for (String topic : topics) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      assertThat(admin.describeConfigs(List.of(resource)).all().get().values())
          .extracting(config -> config.get(setting))
          .extracting(ConfigEntry::value, ConfigEntry::source)
          .containsExactly(tuple("false", ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG));
      setTopicConfig(topic, Map.of(setting, "true"));
    }

    assertThat(topics).hasSize(6);
    assertJoinFails(topics.toArray(String[]::new));
  }

  private void updateColumns(String line) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("columns.yaml"), JobFile.format(SmallCluster.JOB) + line);
    runSuccessfully("job", "update", cluster.getConfigOption(), file);
  }

  /** Runs the join until it has written {@code outputCount} events in total. */
  private void joinEvent(int id, int outputCount, String... options) throws Exception {
    sendScoredEvent(0, "kiel", id, 0.5);
    sendLabel(0, null, id, 1);
    try (var join = startJoin(options)) {
      assertThat(waitForOutput(outputCount)).hasSize(outputCount).contains(id + " 0.5 1 0.5");
      stopJoin(join);
    }
  }

  private void assertJoinFails(String... expectedTexts) throws Exception {
    try (var join = startJoin()) {
      assertFailure(join, expectedTexts);
    }
  }

  private void assertFailure(JavaProcess join, String... expectedTexts) {
    await().atMost(TIMEOUT).until(() -> !join.process().isAlive());
    assertThat(logFile).content().contains(expectedTexts);
    assertThat(join.process().exitValue()).isOne();
  }
}
