package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.launcher.ClientConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A real broker and a real cluster for one test class, and the topics of one test. */
@Tag("process")
@Timeout(600)
@SuppressWarnings("NullAway.Init") // startServers sets the static fields.
abstract class KafkaFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  static Path directory;
  static KafkaBroker broker;
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();
  static Admin admin;
  static KafkaProducer<String, String> producer;

  // The subscription has the name of the output topic.
  String inputTopic;
  String outputTopic;
  long firstOffset;

  @BeforeAll
  static void startServers(@TempDir Path serverDirectory) throws Exception {
    directory = serverDirectory;
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    broker = KafkaBroker.start(directory);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
    producer = createProducer(Map.of("bootstrap.servers", broker.address()));
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = admin) {
      producer.close(Duration.ZERO);
    }
  }

  @BeforeEach
  void createTopics(TestInfo test) throws Exception {
    // The display name of a parameterized test starts with its index in brackets.
    String name =
        test.getTestMethod().orElseThrow().getName()
            + test.getDisplayName().replaceFirst("(?s)^(?:\\[(\\d+)])?.*", "$1");
    inputTopic = name + "-events";
    outputTopic = name + "-results";
    createTopic(inputTopic);
    createTopic(outputTopic);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", outputTopic);
    firstOffset = cluster.getPosition(outputTopic);
  }

  static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  KafkaProducer<String, String> createTransactionalProducer() {
    KafkaProducer<String, String> transactional =
        createProducer(
            Map.of("bootstrap.servers", broker.address(), "transactional.id", inputTopic));
    transactional.initTransactions();
    return transactional;
  }

  static KafkaProducer<byte[], byte[]> createInitializedProducer(String transactionalId) {
    var writer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.address(), "transactional.id", transactionalId),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    writer.initTransactions();
    return writer;
  }

  static void createTopic(String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 3, (short) 1))).all().get();
    // The controller answers before the broker serves the partitions.
    waitForPartitions(name);
  }

  /** Returns when the broker answers for every partition of {@code topic}. */
  static void waitForPartitions(String topic) {
    try (KafkaConsumer<String, String> consumer = createConsumer("read_uncommitted")) {
      consumer.endOffsets(listPartitions(topic), TIMEOUT);
    }
  }

  static Uuid fetchTopicId(String topic) throws InterruptedException {
    return KafkaClients.describeTopic(admin, topic).topicId();
  }

  static List<TopicPartition> listPartitions(String topic) {
    return Stream.of(0, 1, 2).map(index -> new TopicPartition(topic, index)).toList();
  }

  static void setTopicConfig(String topic, Map<String, String> settings) throws Exception {
    List<AlterConfigOp> operations =
        settings.entrySet().stream()
            .map(entry -> new ConfigEntry(entry.getKey(), entry.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    admin.incrementalAlterConfigs(Map.of(resource, operations)).all().get();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              var config =
                  admin.describeConfigs(List.of(resource)).all().get().values().iterator().next();
              return settings.entrySet().stream()
                  .allMatch(entry -> entry.getValue().equals(config.get(entry.getKey()).value()));
            });
  }

  /** An {@code endOffset} of -1 is the high watermark. */
  static void deleteRecords(String topic, int partition, long endOffset) throws Exception {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(endOffset)))
        .all()
        .get();
  }

  static Path findSegmentFile(String topic, String extension) {
    return directory.resolve("data", topic + "-0", "%020d.%s".formatted(0, extension));
  }

  /** Starts a new leader epoch, in which partition 0 consists of {@code segmentBytes}. */
  static void restartWithLog(String topic, byte[] segmentBytes) throws Exception {
    broker.shutDown();
    Files.write(findSegmentFile(topic, "log"), segmentBytes);
    // The broker recovers a segment that has no index.
    Files.delete(findSegmentFile(topic, "index"));
    broker = broker.restart();
    waitForPartitions(topic);
  }

  static void sendSignal(JavaProcess target, String signal) throws Exception {
    String command = "kill -%s %d".formatted(signal, target.process().pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /**
   * Commits the events 0 to {@code eventCount - 1} under the import's producer id, without Kafka.
   */
  void produceEvents(int eventCount, ByteString cursor) throws Exception {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int eventId = 0; eventId < eventCount; eventId++) {
      events.addEvent(Event.createUnlabelled("stream-0", eventId, 0, 0));
    }
    try (Producer client = cluster.openProducer("kafka-" + inputTopic)) {
      client.send(events.takeColumns(), cursor).get();
    }
  }

  /** Writes {@code result} and the position {@code positionName}, both without headers. */
  void sendResultOfEarlierRelease(String positionName, Result result) throws Exception {
    sendResultAndPosition(positionName, result, List.of());
  }

  /** Writes {@code result} as this test's export does, without a transaction or a history token. */
  void sendOwnResult(Result result) throws Exception {
    sendResultAndPosition(outputTopic, result, listOwnerHeaders(outputTopic));
  }

  /** Returns the owner of a position, with the further header that release 0.4.0 wrote. */
  static List<Header> listOwnerHeaders(String subscription) {
    String clusterId =
        Objects.requireNonNull(ClientConfigs.create(cluster.getCluster().getConfig()).clusterId());
    return List.of(
        new RecordHeader("ecstream.cluster", clusterId.getBytes(UTF_8)),
        new RecordHeader("ecstream.subscription", subscription.getBytes(UTF_8)),
        new RecordHeader("ecstream.unmarked-end", "0".getBytes(UTF_8)));
  }

  private void sendResultAndPosition(String positionName, Result result, List<Header> headers)
      throws Exception {
    String positionTopic = outputTopic + ".position";
    if (!admin.listTopics().names().get().contains(positionTopic)) {
      NewTopic definition =
          new NewTopic(positionTopic, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(definition)).all().get();
    }
    String value = new String(ResultJson.encodeResult(result), UTF_8);
    producer.send(new ProducerRecord<>(outputTopic, null, result.stream(), value, headers)).get();
    producer.send(new ProducerRecord<>(positionTopic, null, positionName, value, headers)).get();
  }

  /** Returns the next {@code resultCount} results of this test's subscription. */
  List<Result> readResults(long resultCount) throws InterruptedException {
    List<Result> results = new ArrayList<>();
    try (Subscriber subscriber =
        Subscriber.open(ClientConfigs.create(cluster.getCluster().getConfig()), outputTopic)) {
      while (results.size() < resultCount) {
        subscriber.poll(Duration.ofSeconds(1)).forEach(batch -> batch.forEach(results::add));
      }
    }
    return results;
  }

  /**
   * Waits for the acknowledgement. Of two concurrent requests, a broker that starts to serve the
   * partition can refuse the first and accept the second.
   */
  void sendEvent(int partition, long eventId) throws Exception {
    producer.send(createRecord(partition, eventId)).get();
  }

  ProducerRecord<String, String> createRecord(int partition, long eventId) {
    String value =
        "{\"event_id\": %s, \"label\": %s, \"x\": %s, \"y\": null}"
            .formatted(eventId, eventId % 2, Math.sin((double) eventId));
    return new ProducerRecord<>(inputTopic, partition, "stream-" + partition, value);
  }

  Object[] listImportArguments(String... options) {
    return listArguments("import", inputTopic, options);
  }

  Object[] listExportArguments(String... options) {
    return Stream.concat(
            Stream.of(listArguments("export", outputTopic, options)),
            Stream.of("--subscription", outputTopic))
        .toArray();
  }

  Object[] listJoinArguments(String labelsTopic, String labelledTopic, String stateDirectory)
      throws IOException {
    Path properties =
        Files.writeString(
            directory.resolve("join.properties"),
            "session.timeout.ms=2000\nheartbeat.interval.ms=200\ntransaction.timeout.ms=4000");
    return listArguments(
        "join",
        labelledTopic,
        "--events-topic=" + inputTopic,
        "--results-topic=" + outputTopic,
        "--labels-topic=" + labelsTopic,
        "--window=1h",
        "--partitions=2",
        "--threads=2",
        "--state-directory=" + directory.resolve(stateDirectory),
        "--kafka-config=" + properties);
  }

  static Object[] listArguments(String direction, String topic, String... options) {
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
  List<JsonNode> exportRemainingResults() throws Exception {
    runSuccessfully(listExportArguments("--count=" + cluster.countEvents()));
    return readValues(listPartitions(outputTopic));
  }

  /** Returns the standard error. */
  String exportWithoutSubscription() throws Exception {
    return runSuccessfully(listArguments("export", outputTopic, "--count=" + cluster.countEvents()))
        .errors();
  }

  /** An earlier test can have bound "default" to its own topic. */
  static void recreateDefaultSubscription() throws Exception {
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), "default");
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", "default");
  }

  static void consumeResults(String subscription) throws Exception {
    runSuccessfully(
        "consume",
        cluster.getConfigOption(),
        "--subscription",
        subscription,
        "--count",
        cluster.countEvents());
  }

  /** Returns the ids of the exported results of this test's events. */
  List<Long> readEventIds() throws Exception {
    return listEventIds(
        readValues(listPartitions(outputTopic)).stream()
            .filter(result -> result.get("offset").asLong() >= firstOffset)
            .toList());
  }

  static List<JsonNode> readValues(List<TopicPartition> partitions) throws IOException {
    List<String> values =
        readRecords(partitions).stream()
            .map(ConsumerRecord::value)
            .filter(Objects::nonNull)
            .toList();
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(String.join("\n", values))
        .readAll();
  }

  static List<ConsumerRecord<String, String>> readRecords(List<TopicPartition> partitions) {
    return readRecords(broker, partitions);
  }

  static List<ConsumerRecord<String, String>> readRecords(
      KafkaBroker source, List<TopicPartition> partitions) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (KafkaConsumer<String, String> uncommitted = createConsumer(source, "read_uncommitted");
        KafkaConsumer<String, String> consumer = createConsumer(source, "read_committed")) {
      Map<TopicPartition, Long> endOffsets = uncommitted.endOffsets(partitions);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }

  /** Asserts one result for each record of {@code load}, in the order of its partition. */
  void assertResultsOfLoad(List<JsonNode> results, EventLoad load) {
    long recordCount = load.getRecordCount();
    assertThat(results.stream().map(result -> result.get("offset").asLong()).sorted().toList())
        .isEqualTo(LongStream.range(firstOffset, firstOffset + recordCount).boxed().toList());
    for (int partition = 0; partition < 3; partition++) {
      String stream = "stream-" + partition;
      assertThat(
              listEventIds(
                  results.stream().filter(r -> r.get("stream").asText().equals(stream)).toList()))
          .isEqualTo(
              LongStream.iterate(partition, id -> id < recordCount, id -> id + 3).boxed().toList());
    }
  }

  static KafkaConsumer<String, String> createConsumer(String isolationLevel) {
    return createConsumer(broker, isolationLevel);
  }

  private static KafkaConsumer<String, String> createConsumer(
      KafkaBroker source, String isolationLevel) {
    return new KafkaConsumer<>(
        Map.of("bootstrap.servers", source.address(), "isolation.level", isolationLevel),
        new StringDeserializer(),
        new StringDeserializer());
  }

  static List<Long> listEventIds(List<JsonNode> results) {
    return results.stream().map(result -> result.get("event_id").asLong()).toList();
  }
}
