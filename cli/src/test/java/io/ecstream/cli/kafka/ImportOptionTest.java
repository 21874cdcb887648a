package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Where an import starts, and where its invalid records go. */
class ImportOptionTest extends KafkaFixture {
  @Test
  void readsTheFirstKafkaSettingAfterAByteOrderMark() throws Exception {
    Path properties =
        Files.writeString(directory.resolve("marked.properties"), "\ufeffsecurity.protocol=TLS\n");

    assertThat(runForFailure(listImportArguments("--until-end", "--kafka-config=" + properties)))
        .contains("security.protocol");
  }

  /** A running import of the first topic would commit offsets that no restart finds. */
  @Test
  void refusesTheProducerIdOfAnotherTopicWithoutEvents() throws Exception {
    runSuccessfully(listImportArguments("--until-end", "--from=latest"));

    assertThat(
            runForFailure(
                listArguments(
                    "import", outputTopic, "--until-end", "--producer-id=kafka-" + inputTopic)))
        .contains("pass an unused --producer-id");

    sendEvent(0, 1);
    runSuccessfully(listImportArguments("--until-end", "--from=latest"));
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 1);
  }

  @Test
  void startsAnUnusedProducerIdAtTheGivenPosition() throws Exception {
    Instant time = Instant.now().minusSeconds(60);
    for (int id = 0; id < 4; id++) {
      long timestamp = time.toEpochMilli() + id - 2;
      producer
          .send(
              new ProducerRecord<>(inputTopic, id % 2, timestamp, "a", createRecord(0, id).value()))
          .get();
    }

    importFrom("by-offsets", "0:2, 1:1, 2:0");
    importFrom("by-time", time.toString());
    importFrom("by-end", "Latest");
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(3L, 2L, 3L);

    sendEvent(2, 4);
    assertThat(importFrom("by-end", "latest")).contains("continues at its offsets");
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(3L, 2L, 3L, 4L);
  }

  @Test
  void startsAtTheFirstCommittedRecordOfATimeDespiteLaterMarkers() throws Exception {
    Instant time = Instant.now().minusSeconds(60);
    try (var transactional = createTransactionalProducer()) {
      // Event 1 is aborted, and partition 1 has only an earlier record and its marker.
      int[] delays = {-2, 5, -1, 0, -3, -4};
      for (int id = 0; id < delays.length; id++) {
        transactional.beginTransaction();
        long timestamp = time.toEpochMilli() + delays[id];
        String value = createRecord(0, id).value();
        transactional.send(new ProducerRecord<>(inputTopic, id / 5, timestamp, "a", value)).get();
        if (id == 1) {
          transactional.abortTransaction();
        } else {
          transactional.commitTransaction();
        }
      }
    }

    importFrom("by-commit-time", time.toString());

    assertThat(listEventIds(exportRemainingResults())).containsExactly(3L, 4L);
  }

  @Test
  void startsAtTheNextRecordWhileATransactionIsOpen() throws Exception {
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 0)).get();
      sendEvent(0, 1);
      try (var importer = MonitoredProcess.startCommand(listImportArguments("--from=latest"))) {
        importer.waitForMetric("shards", "8");
        sendEvent(0, 2);
        transactional.commitTransaction();
        importer.waitForMetric("records_total", "[1-9]");
        importer.waitForMetric("lag_records", "0");
      }
    }

    assertThat(listEventIds(exportRemainingResults())).containsExactly(2L);
  }

  @Test
  void writesAReferenceToARecordThatExceedsTheLimitOfTheDeadLetterTopic() throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    createTopic(deadLetterTopic);
    setTopicConfig(deadLetterTopic, Map.of("max.message.bytes", "10000"));
    for (String value : List.of("x".repeat(12_000), "{\"event_id\":1,\"x\":-INF,\"y\":2}")) {
      producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", value)).get();
    }
    sendEvent(0, 2);

    runSuccessfully(listImportArguments("--until-end", "--dead-letter-topic=" + deadLetterTopic));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(2L);
    assertThat(readRecords(listPartitions(deadLetterTopic)))
        .extracting(
            letter ->
                "offset %s, %s, omitted: %b"
                    .formatted(
                        new String(letter.headers().lastHeader("ecstream.offset").value(), UTF_8),
                        letter.value().length(),
                        letter.headers().lastHeader("ecstream.omitted") != null))
        .containsExactlyInAnyOrder("offset 0, 0, omitted: true", "offset 1, 29, omitted: false");
  }

  @Test
  void writesADeadLetterOnceAcrossARestart() throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    createTopic(deadLetterTopic);
    // The import stops after the first letter, since a compacted topic needs a key.
    setTopicConfig(deadLetterTopic, Map.of("cleanup.policy", "compact"));
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "first")).get();
    producer.send(new ProducerRecord<>(inputTopic, 0, null, "second")).get();
    Path properties = Files.writeString(directory.resolve("unbatched.properties"), "batch.size=0");
    Object[] arguments =
        listImportArguments(
            "--until-end",
            "--dead-letter-topic=" + deadLetterTopic,
            "--kafka-config=" + properties);
    runForFailure(arguments);
    setTopicConfig(deadLetterTopic, Map.of("cleanup.policy", "delete"));

    runSuccessfully(arguments);

    assertThat(readRecords(listPartitions(deadLetterTopic)))
        .extracting(ConsumerRecord::value)
        .containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void writesNoDeadLetterAgainThatIsAheadOfTheCommittedPosition() throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    createTopic(deadLetterTopic);
    Object[] arguments =
        listImportArguments("--until-end", "--dead-letter-topic=" + deadLetterTopic);
    runSuccessfully(arguments);
    String shardProducerId =
        Pattern.compile(Pattern.quote(("kafka-" + inputTopic).substring(0, 55)) + "/\\w+/shard-0")
            .matcher(runSuccessfully("producer", "list", cluster.getConfigOption()).output())
            .results()
            .findFirst()
            .orElseThrow()
            .group();
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "first")).get();
    runSuccessfully(arguments);
    // A kill after the letter's transaction leaves the shard at its earlier position.
    try (var shard = cluster.openProducer(shardProducerId)) {
      shard.commitCursor(ByteString.EMPTY);
    }
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", "second")).get();

    assertThat(runSuccessfully(arguments).errors()).contains("offset 0", "offset 1");

    assertThat(readRecords(listPartitions(deadLetterTopic)))
        .extracting(ConsumerRecord::value)
        .containsExactly("first", "second");
  }

  @Test
  void refusesAnAmbiguousOrUnreachableStart() throws Exception {
    Map.of(
            "0:0", "each of the partitions 0 to 2",
            "0:0,1:5,2:0", "offset 5 for partition 1, which ends at offset 0",
            "0:0,0:0,2:0", "once for each partition",
            "15", "PARTITION:OFFSET",
            "2027-01-08T13:00", "with its UTC offset",
            "2999-01-01 00:00+01:00", "between 1970 and now")
        .forEach(
            (start, message) ->
                assertThat(
                        runCommand(listImportArguments("--until-end", "--from=" + start)).errors())
                    .contains(message));
    assertThat(runForFailure(listArguments("offsets", inputTopic))).contains("has no offsets");
  }

  @Test
  void printsAndContinuesACursorOfFormat5() throws Exception {
    for (int id = 0; id < 6; id++) {
      sendEvent(id % 3, id);
    }
    Uuid id = fetchTopicId(inputTopic);
    // Two partitions, at the offsets 1 and 2 with leader epoch 0.
    produceEvents(
        1,
        ByteString.fromHex(
            "05%016x%016x0201010201"
                .formatted(id.getMostSignificantBits(), id.getLeastSignificantBits())));
    assertThat(printOffsets()).isEqualTo("0:1,1:2,2:0");

    runSuccessfully(listImportArguments("--until-end", "--from=latest"));

    assertThat(printOffsets()).isEqualTo("0:2,1:2,2:2");
    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 2L, 3L, 5L);
  }

  @Test
  void passesAnInvalidRecordOnlyOnceTheDeadLetterTopicHasIt() throws Exception {
    String deadLetterTopic = inputTopic + "-invalid";
    Object[] arguments =
        listImportArguments("--until-end", "--dead-letter-topic=" + deadLetterTopic);
    sendEvent(1, 10);
    ProducerRecord<String, String> invalid = new ProducerRecord<>(inputTopic, 1, "kiel", "{'a");
    invalid.headers().add("trace", new byte[] {7});
    producer.send(invalid).get();
    sendEvent(1, 12);
    assertThat(runForFailure(listImportArguments("--dead-letter-topic=" + inputTopic)))
        .contains("must differ");
    assertThat(runForFailure(arguments)).contains("does not exist");
    createTopic(deadLetterTopic);
    setTopicConfig(deadLetterTopic, Map.of("max.message.bytes", "70"));
    assertThat(runForFailure(arguments))
        .contains("cannot write to --dead-letter-topic", "offset 1");
    setTopicConfig(deadLetterTopic, Map.of("max.message.bytes", "10000"));

    runSuccessfully(arguments);
    runSuccessfully(arguments);

    assertThat(listEventIds(exportRemainingResults())).containsExactly(10L, 12L);
    List<ConsumerRecord<String, String>> letters = readRecords(listPartitions(deadLetterTopic));
    assertThat(letters)
        .extracting(letter -> letter.key() + " " + letter.value())
        .containsExactly("kiel {'a");
    assertThat(letters.getFirst().headers())
        .extracting(header -> header.key() + "=" + new String(header.value(), UTF_8))
        .startsWith(
            "trace=\7", "ecstream.topic=" + inputTopic, "ecstream.partition=1", "ecstream.offset=1")
        .last()
        .asString()
        .startsWith("ecstream.error=topic");
  }

  @Test
  void startsTwoProcessesWhoseLookupsOfATimeOverlap() throws Exception {
    sendEvent(0, 0);
    // Each lookup takes 3 s, as it does if it reads many records.
    Path properties =
        Files.writeString(
            directory.resolve("slow-fetch.properties"),
            "fetch.min.bytes=1000000\nfetch.max.wait.ms=3000");
    Object[] arguments =
        listImportArguments("--from=2020-01-01T00:00:00Z", "--kafka-config=" + properties);

    try (var first = MonitoredProcess.startCommand(arguments)) {
      Thread.sleep(1500);
      try (var second = MonitoredProcess.startCommand(arguments)) {
        second.waitForMetric("shards", "4");
        first.waitForMetric("position_records", "1");
      }
    }

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L);
  }

  /** Returns the standard error. */
  private String importFrom(String producerId, String start) {
    return runSuccessfully(
            listImportArguments("--until-end", "--producer-id=" + producerId, "--from=" + start))
        .errors();
  }

  private String printOffsets() {
    return runSuccessfully(listArguments("offsets", inputTopic)).output().strip();
  }
}
