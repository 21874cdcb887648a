package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the connector between a real broker and a real cluster. */
@Timeout(600)
@SuppressWarnings("FutureReturnValueIgnored") // A lost record fails the assertions.
class KafkaCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KILL_COUNT = 4;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static SmallCluster cluster;
  private static Admin admin;
  private static KafkaProducer<String, String> producer;

  // The subscription has the name of the output topic.
  private String inputTopic;
  private String outputTopic;
  private long firstOffset;

  @BeforeAll
  static void startServers() throws Exception {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    broker = KafkaBroker.start(directory);
    cluster = new SmallCluster(directory);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
    producer = createProducer(Map.of("bootstrap.servers", broker.address()));
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (var _ = broker;
        var _ = cluster;
        var _ = admin) {
      producer.close(Duration.ZERO);
    }
  }

  @BeforeEach
  void createTopics(TestInfo test) throws Exception {
    inputTopic = test.getTestMethod().orElseThrow().getName() + "-events";
    outputTopic = test.getTestMethod().orElseThrow().getName() + "-results";
    createTopic(inputTopic);
    createTopic(outputTopic);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", outputTopic);
    firstOffset = cluster.getPosition(outputTopic);
  }

  @Test
  void transfersEachRecordOnceAcrossKillsOfBothDirections() throws Exception {
    AtomicLong recordCount = new AtomicLong();
    try (ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
      load.scheduleWithFixedDelay(
          () -> {
            long id = recordCount.getAndIncrement();
            sendEvent((int) (id % 3), id);
          },
          0,
          500,
          TimeUnit.MICROSECONDS);
      Path log = directory.resolve("connector.log");
      for (int killCount = 0; killCount < KILL_COUNT; killCount++) {
        long targetOffset = firstOffset + recordCount.get() + 1000;
        try (var _ = JavaProcess.startCommand(log, listImportArguments());
            var _ = JavaProcess.startCommand(log, listExportArguments())) {
          await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) > targetOffset);
        }
      }
    }
    producer.flush();
    runSuccessfully(listImportArguments("--until-end"));

    List<JsonNode> results = exportRemainingResults();

    assertThat(results.stream().map(result -> result.get("offset").asLong()).sorted().toList())
        .isEqualTo(LongStream.range(firstOffset, firstOffset + recordCount.get()).boxed().toList());
    for (int partition = 0; partition < 3; partition++) {
      String stream = "stream-" + partition;
      assertThat(
              listEventIds(
                  results.stream().filter(r -> r.get("stream").asText().equals(stream)).toList()))
          .isEqualTo(
              LongStream.iterate(partition, id -> id < recordCount.get(), id -> id + 3)
                  .boxed()
                  .toList());
    }
  }

  @Test
  void namesAnInvalidRecordAndSkipsItOnlyOnRequest() throws Exception {
    sendEvent(1, 10);
    producer.send(
        new ProducerRecord<>(inputTopic, 1, "a", "{\"event_id\":11,\"label\":2,\"x\":0,\"y\":0}"));
    sendEvent(1, 12);
    producer.flush();

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 1, offset 1: label is 2.0", "--skip-invalid");
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 1);
    assertThat(runSuccessfully(listImportArguments("--until-end", "--skip-invalid")).errors())
        .contains("skipped: topic '" + inputTopic + "', partition 1, offset 1");
    assertThat(listEventIds(exportRemainingResults())).containsExactly(10L, 12L);
  }

  @Test
  void importsOnlyCommittedTransactions() throws Exception {
    try (KafkaProducer<String, String> transactional =
        createProducer(Map.of("bootstrap.servers", broker.address(), "transactional.id", "test"))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(createRecord(0, 1));
      transactional.commitTransaction();
      transactional.beginTransaction();
      transactional.send(createRecord(0, 2));
      transactional.send(createRecord(1, 3));
      transactional.flush();
      transactional.abortTransaction();
      // A further transaction starts only after the markers of the previous one are written.
      transactional.beginTransaction();
      transactional.send(createRecord(2, 4)).get();
      transactional.abortTransaction();
    }

    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L);
  }

  @Test
  void discoversANewPartitionWhileRunning() throws Exception {
    try (var _ = JavaProcess.startCommand(directory.resolve("import.log"), listImportArguments())) {
      sendEvent(0, 1);
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 1);
      admin.createPartitions(Map.of(inputTopic, NewPartitions.increaseTo(4))).all().get();
      sendEvent(3, 2);
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 2);
    }
    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void reportsDeletedRecordsAndAnotherTopic() throws Exception {
    sendEvent(0, 1);
    producer.flush();
    runSuccessfully(listImportArguments("--until-end"));
    sendEvent(0, 2);
    sendEvent(0, 3);
    producer.flush();
    admin
        .deleteRecords(Map.of(new TopicPartition(inputTopic, 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();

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
  void trustsThePositionInKafkaOverTheSubscription() throws Exception {
    sendEvent(0, 1);
    sendEvent(0, 2);
    sendEvent(0, 3);
    producer.flush();
    runSuccessfully(listImportArguments("--until-end"));
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 1)));
    String config = cluster.getConfigOption();

    // The subscription falls behind Kafka, as after a kill between the two commits.
    runSuccessfully("subscription", "delete", config, outputTopic);
    runSuccessfully("subscription", "create", config, outputTopic);
    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L, 2L, 3L);

    sendEvent(0, 4);
    producer.flush();
    runSuccessfully(listImportArguments("--until-end"));
    runSuccessfully("consume", config, "--subscription", outputTopic, "--count", firstOffset + 4);
    assertThat(runForFailure(listExportArguments())).contains("another consumer has advanced");
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static void createTopic(String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 3, (short) 1))).all().get();
  }

  private void sendEvent(int partition, long eventId) {
    producer.send(createRecord(partition, eventId));
  }

  private ProducerRecord<String, String> createRecord(int partition, long eventId) {
    String value =
        "{\"event_id\": %s, \"label\": %s, \"x\": %s, \"y\": null}"
            .formatted(eventId, eventId % 2, Math.sin((double) eventId));
    return new ProducerRecord<>(inputTopic, partition, "stream-" + partition, value);
  }

  private Object[] listImportArguments(String... options) {
    return listArguments("import", inputTopic, options);
  }

  private Object[] listExportArguments(String... options) {
    return Stream.concat(
            Stream.of(listArguments("export", outputTopic, options)),
            Stream.of("--subscription", outputTopic))
        .toArray();
  }

  private static Object[] listArguments(String direction, String topic, String... options) {
    return Stream.concat(
            Stream.of(
                "kafka",
                direction,
                cluster.getConfigOption(),
                "--bootstrap-server=" + broker.address(),
                "--topic=" + topic),
            Stream.of(options))
        .toArray();
  }

  /** Finishes the export, and returns every committed record of the output topic. */
  private List<JsonNode> exportRemainingResults() throws Exception {
    runSuccessfully(listExportArguments("--count=" + cluster.countEvents()));
    List<TopicPartition> partitions =
        Stream.of(0, 1, 2).map(index -> new TopicPartition(outputTopic, index)).toList();
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<String, String> uncommitted = createConsumer("read_uncommitted");
        KafkaConsumer<String, String> consumer = createConsumer("read_committed")) {
      Map<TopicPartition, Long> endOffsets = uncommitted.endOffsets(partitions);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
    }
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(String.join("\n", values))
        .readAll();
  }

  private static KafkaConsumer<String, String> createConsumer(String isolationLevel) {
    return new KafkaConsumer<>(
        Map.of("bootstrap.servers", broker.address(), "isolation.level", isolationLevel),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static List<Long> listEventIds(List<JsonNode> results) {
    return results.stream().map(result -> result.get("event_id").asLong()).toList();
  }
}
