package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.util.ZstdVersion;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.AdminClient;
import io.ecstream.config.JobFile;
import io.ecstream.launcher.ClientConfigs;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.OSInfo;

/** Imports of a topic that has lost no record. */
class ImportTest extends KafkaFixture {
  @Test
  void namesAnInvalidRecordAndSkipsItOnlyOnRequest() throws Exception {
    sendEvent(1, 10);
    producer
        .send(
            new ProducerRecord<>(
                inputTopic, 1, "a", "{\"event_id\":11,\"label\":2,\"x\":0,\"y\":0}"))
        .get();
    sendEvent(1, 12);

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("partition 1, offset 1: label is 2.0", "--skip-invalid");
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 1);
    assertThat(runSuccessfully(listImportArguments("--until-end", "--skip-invalid")).errors())
        .contains("skipped: topic '" + inputTopic + "', partition 1, offset 1");
    assertThat(listEventIds(exportRemainingResults())).containsExactly(10L, 12L);
  }

  @Test
  void importsOnlyCommittedTransactions() throws Exception {
    try (KafkaProducer<String, String> transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 1)).get();
      transactional.commitTransaction();
      transactional.beginTransaction();
      transactional.send(createRecord(0, 2)).get();
      transactional.send(createRecord(1, 3)).get();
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
  void waitsForAnOpenTransactionBeforeTheEnd() throws Exception {
    Path log = directory.resolve("open-transaction.log");
    try (KafkaProducer<String, String> transactional = createTransactionalProducer()) {
      sendEvent(0, 1);
      transactional.beginTransaction();
      transactional.send(createRecord(0, 2)).get();
      sendEvent(0, 3);
      try (var importer = JavaProcess.startCommand(log, listImportArguments("--until-end"))) {
        await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 1);
        transactional.abortTransaction();
        assertThat(importer.process().waitFor()).isZero();
      }
    }

    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L, 3L);
    assertThat(log).content().contains("partition 0 has an open transaction at offset 1");
  }

  @Test
  void reportsNoLossAfterTheDeletionOfAnAbortedTransaction() throws Exception {
    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end"));
    try (KafkaProducer<String, String> transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 2)).get();
      transactional.abortTransaction();
    }
    // Waits for the abort marker, which the broker writes after its response.
    readValues(listPartitions(inputTopic));
    runSuccessfully(listImportArguments("--until-end"));
    deleteRecords(inputTopic, 0, -1);
    sendEvent(0, 3);

    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(1L, 3L);
  }

  @Test
  void continuesAtACursorOfFormat2() throws Exception {
    sendEvent(0, 0);
    sendEvent(0, 1);
    Uuid topicId = fetchTopicId(inputTopic);
    ByteBuffer cursor = ByteBuffer.allocate(17 + 3 * Long.BYTES).put((byte) 2);
    cursor.putLong(topicId.getMostSignificantBits()).putLong(topicId.getLeastSignificantBits());
    produceEvents(1, ByteString.copyFrom(cursor.putLong(1).array()));

    runSuccessfully(listImportArguments("--until-end"));
    sendEvent(0, 2);
    runSuccessfully(listImportArguments("--until-end"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L, 2L);
    String outputOption = "--output-directory=" + directory.resolve(inputTopic);
    assertThat(runSuccessfully(listArguments("events", inputTopic, outputOption)).errors())
        .contains("3 events written");
  }

  @Test
  void usesTheFieldNamesOfTheCurrentJob() throws Exception {
    producer
        .send(
            new ProducerRecord<>(
                inputTopic, "{\"depot\":\"a\",\"parcel\":\"007\",\"late\":1,\"x\":0,\"y\":0}"))
        .get();
    updateJob("columns: {stream: depot, event_id: parcel, label: late}");
    try {
      runSuccessfully(listImportArguments("--until-end"));
    } finally {
      updateJob("");
    }

    assertThat(exportRemainingResults().toString())
        .contains("\"stream\":\"a\",\"event_id\":\"007\",\"label\":1");
  }

  @Test
  void readsEveryFormOfARecord() throws Exception {
    sendValue(null, "{'event_id': 1, 'x': 1, 'y': 1}");
    sendValue("kiel", "{'event_id': 2.0, 'Label': 1, 'x': 1, 'y': 1}");
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", null)).get();
    sendValue("kiel", "{'schema': {'type': 'struct'}, 'payload': {'event_id': 4, 'x': 1, 'y': 1}}");

    assertThat(runSuccessfully(listImportArguments("--until-end")).errors())
        .contains("offset 2, and any further tombstone");

    assertThat(exportRemainingResults())
        .extracting(
            result ->
                "%s %s %s"
                    .formatted(
                        result.get("stream").asText(), result.get("event_id"), result.get("label")))
        .containsExactlyInAnyOrder("default 1 null", "kiel 2 1", "kiel 4 null");
  }

  @Test
  void followsAJobUpdateWhileRunning() throws Exception {
    Path log = directory.resolve("job-update.log");
    try (var _ = JavaProcess.startCommand(log, listImportArguments())) {
      sendValue("kiel", "{'event_id': 1, 'x': 0, 'y': 5, 'stop_count': 3}");
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 1);
      replaceJob(
          """
          features: [{name: x}, {name: y, offset: 5, scale: 2}, {name: stop_count}]
          initial_model: {weights: [0, 0, 1]}
          """);
      sendValue("kiel", "{'event_id': 2, 'x': 0, 'y': 5, 'stop_count': 3}");
      sendValue("kiel", "{'event_id': 3, 'x': 0, 'y': 5}");
      await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + 3);
    } finally {
      updateJob("");
    }

    List<JsonNode> results = exportRemainingResults();
    assertThat(listEventIds(results)).containsExactly(1L, 2L, 3L);
    double[] margins =
        results.stream()
            .mapToDouble(result -> result.get("probability").asDouble())
            .map(probability -> Math.log(probability / (1 - probability)))
            .toArray();
    assertThat(margins)
        .containsExactly(new double[] {margins[0], margins[0] + 3, margins[0]}, within(1e-9));
    assertThat(log).content().containsOnlyOnce("lacks 'stop_count'");
  }

  @Test
  void importsEveryCodecWithoutAUsableTemporaryDirectory() throws Exception {
    List<String> codecs = List.of("zstd", "snappy", "lz4");
    for (String codec : codecs) {
      try (var compressing =
          createProducer(
              Map.of("bootstrap.servers", broker.address(), "compression.type", codec))) {
        compressing.send(createRecord(0, codecs.indexOf(codec))).get();
      }
    }
    Path libraryDirectory = directory.resolve("lib");
    for (String name :
        List.of(
            "linux/%s/libzstd-jni-%s.so"
                .formatted(System.getProperty("os.arch"), ZstdVersion.VERSION),
            "org/xerial/snappy/native/%s/libsnappyjava.so"
                .formatted(OSInfo.getNativeLibFolderPathForCurrentOS()))) {
      Path file = libraryDirectory.resolve("codecs").resolve(name);
      Files.createDirectories(file.getParent());
      try (InputStream library = getClass().getResourceAsStream("/" + name)) {
        Files.copy(library, file);
      }
    }
    // No library can be extracted below a regular file.
    Path log = Files.createFile(directory.resolve("codecs.log"));
    List<String> jvmOptions =
        List.of(
            "-Djava.io.tmpdir=" + log.resolve("tmp"),
            "-Decstream.library.directory=" + libraryDirectory);

    try (var importer =
        new JavaProcess(
            JavaProcess.createProcessBuilder(
                    jvmOptions, Main.class.getName(), List.of(listImportArguments("--until-end")))
                .redirectError(log.toFile())
                .start())) {
      assertThat(importer.process().waitFor()).as(Files.readString(log)).isZero();
    }

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L, 2L);
  }

  private void sendValue(@Nullable String key, String value) throws Exception {
    producer.send(new ProducerRecord<>(inputTopic, 0, key, value.replace('\'', '"'))).get();
  }

  private static void updateJob(String addedLine) throws Exception {
    replaceJob(JobFile.format(SmallCluster.JOB) + addedLine);
  }

  private static void replaceJob(String jobFile) throws Exception {
    try (AdminClient client =
        new AdminClient(ClientConfigs.createAdmin(cluster.getCluster().getConfig()))) {
      client.updateJob(jobFile, client.fetchLatestJobFile().getJobEpoch());
    }
  }
}
