package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports that share the shards of one subscription, and the positions that they store. */
class ExportSharingTest extends KafkaFixture {
  private static final int STREAM_COUNT = 40;

  private long eventCount;

  @Test
  void writesEachResultOnceWhileExportsJoinPauseAndDie() throws Exception {
    AtomicBoolean isLoadStopped = new AtomicBoolean();
    FutureTask<Long> load = startLoad(isLoadStopped);
    try (var first = MonitoredProcess.startCommand(listExportArguments())) {
      waitForCommit(first, "8");
      try (var second = MonitoredProcess.startCommand(listExportArguments());
          var third = MonitoredProcess.startCommand(listExportArguments())) {
        waitForCommit(first, "3");
        second.waitForMetric("records_total", "[1-9][0-9]*");
        third.waitForMetric("records_total", "[1-9][0-9]*");

        for (MonitoredProcess paused : List.of(first, second, third)) {
          sendSignal(paused.process(), "STOP");
          waitForCommit(paused.equals(first) ? second : first, "4");
          sendSignal(paused.process(), "CONT");
          waitForCommit(first, "3");
        }
        first.close();
        waitForCommit(second, "4");
        third.close();
        waitForCommit(second, "8");
      }
    } finally {
      isLoadStopped.set(true);
    }
    load.get();

    assertEachResultOnce(exportRemainingResults());
  }

  @Test
  void countsEachResultAndLogsNoInterruptWhileExportsJoin() throws Exception {
    AtomicBoolean isLoadStopped = new AtomicBoolean();
    FutureTask<Long> load = startLoad(isLoadStopped);
    List<MonitoredProcess> exports = new ArrayList<>();
    try {
      for (int index = 0; index < 4; index++) {
        exports.add(MonitoredProcess.startCommand(listExportArguments()));
        exports.getLast().waitForMetric("records_total", "[1-9][0-9]*");
      }
      isLoadStopped.set(true);
      long sentCount = load.get();
      waitForCommit(exports.getFirst(), "2");

      assertEachResultOnce(readValues(listPartitions(outputTopic)));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                double recordCount = 0;
                for (MonitoredProcess export : exports) {
                  recordCount += export.fetchMetric("records_total");
                }
                assertThat(recordCount).isEqualTo((double) sentCount);
              });
      for (MonitoredProcess export : exports) {
        assertThat(export.logFile()).content().doesNotContain("InterruptedException");
      }
    } finally {
      isLoadStopped.set(true);
      exports.forEach(MonitoredProcess::close);
    }
  }

  @Test
  void commitsTheSubscriptionOnlyAsFarAsTheSlowestWriter() throws Exception {
    try (var first = MonitoredProcess.startCommand(listExportArguments());
        var second = MonitoredProcess.startCommand(listExportArguments())) {
      first.waitForMetric("shards", "4");
      second.waitForMetric("shards", "4");
      sendEvents(200);
      waitForCommit(first, "4");
      assertThat(runForFailure("consume", cluster.getConfigOption(), "--subscription", outputTopic))
          .contains("has 8 shards");

      sendSignal(second.process(), "STOP");
      sendEvents(200);
      waitForCommit(first, "8");

      assertEachResultOnce(readValues(listPartitions(outputTopic)));
    }
  }

  @Test
  void fencesAnEarlierReleaseAndHidesItsOutdatedPosition() throws Exception {
    runSuccessfully(listExportArguments("--count=0")); // Creates the position topic.
    sendEvents(100);
    List<Result> results = readResults(eventCount);
    try (var earlier = createWriter("")) {
      earlier.beginTransaction();
      writeResults(earlier, results.subList(0, 30), "", 0xff, List.of());
      earlier.commitTransaction();
      earlier.beginTransaction();
      writeResults(earlier, results.subList(30, 60), "", 0xff, List.of());
      runSuccessfully(listExportArguments("--migrate"));

      try (var first = MonitoredProcess.startCommand(listExportArguments());
          var second = MonitoredProcess.startCommand(listExportArguments())) {
        waitForCommit(first, "4");
        sendEvents(100);
        waitForCommit(second, "4");
        assertThatThrownBy(earlier::commitTransaction).isInstanceOf(KafkaException.class);
        assertThatThrownBy(this::readEarlierReleaseOffset).isInstanceOf(UncheckedIOException.class);
      }
    }

    sendEvents(10);
    assertEachResultOnce(exportRemainingResults());
    assertThat(readEarlierReleaseOffset()).isEqualTo(firstOffset + eventCount - 1);
  }

  @Test
  void finishesACountAlthoughOneExportHasNoStream() throws Exception {
    Object[] arguments = listExportArguments("--count=" + (firstOffset + 50));
    try (var first = MonitoredProcess.startCommand(arguments);
        var second = MonitoredProcess.startCommand(arguments)) {
      first.waitForMetric("shards", "4");
      second.waitForMetric("shards", "4");
      produceEvents(50, ByteString.EMPTY);

      for (MonitoredProcess export : List.of(first, second)) {
        assertThat(export.process().process().waitFor()).isZero();
      }
    }
    assertThat(cluster.getPosition(outputTopic)).isEqualTo(firstOffset + 50);
    assertThat(listEventIds(exportRemainingResults()))
        .isEqualTo(LongStream.range(0, 50).boxed().toList());
  }

  @Test
  void refusesAShardThatAnotherConsumerHasAdvancedAndAnotherShardCount() throws Exception {
    divideSubscription(outputTopic, 8);
    sendEvents(100);
    exportRemainingResults();
    sendEvents(100);
    runSuccessfully(
        "consume",
        cluster.getConfigOption(),
        "--subscription",
        outputTopic,
        "--shard=3",
        "--until-end");

    assertThat(runForFailure(listExportArguments())).contains("another consumer has advanced");
    runSuccessfully(listExportArguments("--reconcile"));
    assertEachResultOnce(exportRemainingResults());
    runSuccessfully(
        "subscription", "create", cluster.getConfigOption(), "--at-end", "--shards=3", inputTopic);
    assertThat(runForFailure(listArguments("export", inputTopic, "--subscription=" + inputTopic)))
        .contains("has 3 shards, but an export needs 8");
  }

  @Test
  void startsEachShardAtItsLastCommit() throws Exception {
    divideSubscription(outputTopic, 8);
    sendEvents(100);
    long consumedCount =
        runSuccessfully(
                "consume",
                cluster.getConfigOption(),
                "--subscription",
                outputTopic,
                "--shard=3",
                "--until-end")
            .output()
            .lines()
            .skip(1)
            .count();
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 10)));

    assertThat(consumedCount).isPositive();
    assertThat(listEventIds(exportRemainingResults()))
        .doesNotHaveDuplicates()
        .hasSize((int) (100 - consumedCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesEachShardAtItsOwnPosition(boolean isDivided) throws Exception {
    runSuccessfully(listExportArguments("--count=0"));
    sendEvents(300);
    List<Result> results = readResults(eventCount);
    try (var even = createWriter("/0-of-2");
        var odd = createWriter("/1-of-2")) {
      commitResults(even, results.subList(0, 50), 0x55);
      commitResults(odd, results.subList(0, 200), 0xaa);
      if (isDivided) {
        divideSubscription(outputTopic, 8);
      }
      even.beginTransaction();
      writeResults(even, results.subList(50, 250), formatKeySuffix(0x55), 0x55);

      runSuccessfully(listExportArguments("--count=" + (firstOffset + 100)));

      assertThat(cluster.getPosition(outputTopic)).isEqualTo(firstOffset + 100);
      assertThatThrownBy(even::commitTransaction).isInstanceOf(KafkaException.class);
    }
    assertEachResultOnce(exportRemainingResults());
  }

  /** With one backoff for each of the 35 other ids, the fencing would time out after 60 s. */
  @Test
  void fencesTheIdsOfEightWritersWithoutABackoffBetweenThem() throws Exception {
    runSuccessfully(listExportArguments("--count=0"));
    sendEvents(100);
    var properties =
        Files.writeString(
            directory.resolve("backoff.properties"),
            "retry.backoff.ms=2000\nretry.backoff.max.ms=2000");
    try (var writer = createWriter("/7-of-8")) {
      writer.beginTransaction();
      writeResults(writer, readResults(eventCount).subList(0, 50), "\0\1\10\377", 0xff);
      writer.commitTransaction();

      runSuccessfully(
          listExportArguments(
              "--count=" + (firstOffset + eventCount), "--kafka-config=" + properties));

      writer.beginTransaction();
      assertThatThrownBy(() -> writer.send(new ProducerRecord<>(outputTopic, new byte[0])).get())
          .hasCauseInstanceOf(KafkaException.class);
    }
    assertEachResultOnce(exportRemainingResults());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconcilesShardsOfWhichOneIsAheadOfARestoredCluster(boolean isDivided) throws Exception {
    runSuccessfully(listExportArguments("--count=0"));
    sendEvents(300);
    List<Result> results = readResults(eventCount);
    List<Result> lostResults = new ArrayList<>(results.subList(0, 200));
    Result last = results.get(199);
    lostResults.set(
        199, new Result(last.offset(), 0, 0, last.stream(), last.eventId(), Double.NaN, 0.125));
    try (var even = createWriter("/0-of-2");
        var odd = createWriter("/1-of-2")) {
      commitResults(even, results.subList(0, 50), 0x55);
      commitResults(odd, lostResults, 0xaa);
    }
    if (isDivided) {
      divideSubscription(outputTopic, 8);
    }

    assertThat(runForFailure(listExportArguments())).contains("differs", "--reconcile");
    runSuccessfully(listExportArguments("--reconcile"));
    sendEvents(10);

    assertEachResultOnce(exportRemainingResults());
  }

  private static void divideSubscription(String name, int shardCount) {
    runSuccessfully(
        "subscription", "divide", cluster.getConfigOption(), "--shards", shardCount, name);
  }

  private FutureTask<Long> startLoad(AtomicBoolean isLoadStopped) {
    FutureTask<Long> load =
        new FutureTask<>(
            () -> {
              try (Producer client = cluster.openProducer(inputTopic)) {
                while (!isLoadStopped.get()) {
                  sendEvents(client, 30);
                }
              }
              return eventCount;
            });
    Thread.ofPlatform().start(load);
    return load;
  }

  /** Waits until {@code export} has that many shards, and all current results are committed. */
  private void waitForCommit(MonitoredProcess export, String shardCount) throws Exception {
    export.waitForMetric("shards", shardCount);
    long endOffset = cluster.countEvents();
    await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) >= endOffset);
  }

  private void sendEvents(int count) throws Exception {
    try (Producer client = cluster.openProducer(inputTopic)) {
      sendEvents(client, count);
    }
    await().atMost(TIMEOUT).until(() -> cluster.countEvents() == firstOffset + eventCount);
  }

  private void sendEvents(Producer client, int count) throws Exception {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int index = 0; index < count; index++, eventCount++) {
      events.addEvent(Event.createUnlabelled("s" + eventCount % STREAM_COUNT, eventCount, 0, 0));
    }
    client.send(events.takeColumns()).get();
  }

  private void assertEachResultOnce(List<JsonNode> results) {
    assertThat(
            results.stream()
                .collect(
                    Collectors.groupingBy(
                        result -> result.get("stream").asText(),
                        Collectors.mapping(
                            result -> result.get("event_id").asLong(), Collectors.toList()))))
        .isEqualTo(
            LongStream.range(0, eventCount)
                .boxed()
                .collect(Collectors.groupingBy(id -> "s" + id % STREAM_COUNT)));
  }

  /** Reads the position as releases 0.2.0 and 0.3.0 do. */
  private long readEarlierReleaseOffset() {
    String value =
        readRecords(List.of(new TopicPartition(outputTopic + ".position", 0))).stream()
            .filter(record -> record.key().equals(outputTopic))
            .toList()
            .getLast()
            .value();
    return ResultJson.decodeOffset(value.getBytes(UTF_8));
  }

  private KafkaProducer<byte[], byte[]> createWriter(String idSuffix) {
    return createInitializedProducer(
        "ecstream-export:" + outputTopic + ":" + outputTopic + idSuffix);
  }

  /**
   * Returns the end of a position's key for a limit of two writers, as docs/internals/formats.md
   * has it.
   */
  private static String formatKeySuffix(int shardMask) {
    return "\0\1\2" + (char) shardMask;
  }

  private void commitResults(KafkaProducer<byte[], byte[]> writer, List<Result> results, int mask)
      throws Exception {
    writer.beginTransaction();
    writeResults(writer, results, formatKeySuffix(mask), mask);
    writer.commitTransaction();
  }

  private void writeResults(
      KafkaProducer<byte[], byte[]> writer, List<Result> results, String keySuffix, int shardMask)
      throws Exception {
    writeResults(writer, results, keySuffix, shardMask, listOwnerHeaders(outputTopic));
  }

  private void writeResults(
      KafkaProducer<byte[], byte[]> writer,
      List<Result> results,
      String keySuffix,
      int shardMask,
      List<Header> headers)
      throws Exception {
    for (Result result : results) {
      byte[] key = result.stream().getBytes(UTF_8);
      if ((shardMask >> (Utils.toPositive(Utils.murmur2(key)) % 8) & 1) == 1) {
        writer
            .send(
                new ProducerRecord<>(
                    outputTopic, null, key, ResultJson.encodeResult(result), headers))
            .get();
      }
    }
    byte[] key = (outputTopic + keySuffix).getBytes(ISO_8859_1);
    byte[] value = ResultJson.encodeResult(results.getLast());
    writer.send(new ProducerRecord<>(outputTopic + ".position", null, key, value, headers)).get();
  }
}
