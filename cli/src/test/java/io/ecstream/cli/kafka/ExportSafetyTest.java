package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Topics, subscriptions and restores under which an export could lose or repeat results. */
class ExportSafetyTest extends KafkaFixture {
  @Test
  void refusesACompactedResultTopic() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    Path log = directory.resolve("compacted-results.log");
    try (var exporter = JavaProcess.startCommand(log, listExportArguments())) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      setTopicConfig(outputTopic, Map.of("cleanup.policy", "compact,delete"));
      await().atMost(TIMEOUT).until(() -> !exporter.process().isAlive());
    }

    assertThat(log).content().contains("has cleanup.policy=compact,delete");
    assertThat(runForFailure(listExportArguments("--count=0")))
        .contains("set cleanup.policy=delete");
  }

  @Test
  void keepsItsResultsWhenConsumeReadsTheDefaultSubscription() throws Exception {
    exportWithoutSubscription();
    produceEvents(3, ByteString.EMPTY);
    consumeResults("default");

    exportWithoutSubscription();

    assertThat(readEventIds()).containsExactly(0L, 1L, 2L);
    assertThat(cluster.getPosition("export:" + outputTopic)).isEqualTo(firstOffset + 3);
  }

  @Test
  void omitsLabelledResultsOnlyFromASubscriptionWithThatOption() throws Exception {
    try (Producer client = cluster.openProducer("kafka-" + inputTopic)) {
      client.send(Event.createLabelled("stream-0", 7, 1, new double[] {0, 0})).get();
    }
    produceEvents(2, ByteString.EMPTY);
    String count = "--count=" + cluster.countEvents();

    runSuccessfully(listArguments("export", outputTopic, "--unlabelled-only", count));

    assertThat(readEventIds()).containsExactly(0L, 1L);
    assertThat(
            runForFailure(
                listArguments(
                    "export", outputTopic, "--unlabelled-only", "--subscription=default", count)))
        .contains("subscription 'default' has the results of labelled events");
    runSuccessfully(
        "subscription", "create", cluster.getConfigOption(), "--unlabelled-only", "second");
    assertThat(runForFailure(listArguments("export", outputTopic, "--subscription=second", count)))
        .contains("--reconcile");
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), "second");
  }

  @Test
  void leavesTheDefaultSubscriptionOnlyByAReconciliation() throws Exception {
    recreateDefaultSubscription();
    produceEvents(2, ByteString.EMPTY);
    runSuccessfully(
        listArguments(
            "export", outputTopic, "--subscription=default", "--count=" + (firstOffset + 1)));
    runSuccessfully(
        "subscription", "create", cluster.getConfigOption(), "--at-end", "export:" + outputTopic);

    assertThat(runForFailure(listArguments("export", outputTopic)))
        .contains("belongs to subscription 'default'", "--reconcile");
    runSuccessfully(
        listArguments(
            "export", outputTopic, "--subscription=default", "--count=" + (firstOffset + 2)));
    produceEvents(1, ByteString.EMPTY);
    runSuccessfully(listArguments("export", outputTopic, "--reconcile"));
    exportWithoutSubscription();

    assertThat(readEventIds()).containsExactly(0L, 1L, 0L);
  }

  @Test
  void refusesAnotherHistoryThatHasTheSameLastResult() throws Exception {
    produceEvents(2, ByteString.EMPTY);
    exportRemainingResults();
    var position = readRecords(List.of(new TopicPartition(outputTopic + ".position", 0))).getLast();
    // Each history that continues a backup has its own random token after the colon.
    String token = new String(position.headers().lastHeader("ecstream.history").value(), UTF_8);
    String otherToken = token.replaceFirst(":.*", ":0123456789abcdef");
    var copy = new ProducerRecord<>(position.topic(), position.key(), position.value());
    position.headers().forEach(copy.headers()::add);
    copy.headers().add("ecstream.history", otherToken.getBytes(UTF_8));
    producer.send(copy).get();

    assertThat(runForFailure(listExportArguments("--count=" + cluster.countEvents())))
        .contains("the cluster's history differs", "--reconcile");
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  @Test
  void reportsResultsThatKafkaTruncated() throws Exception {
    String stream =
        IntStream.range(0, 100)
            .mapToObj(index -> "stream-" + index)
            .filter(name -> Utils.toPositive(Utils.murmur2(name.getBytes(UTF_8))) % 3 == 0)
            .findFirst()
            .orElseThrow();
    try (Producer client = cluster.openProducer(outputTopic)) {
      client.send(Event.createUnlabelled(stream, 0, 0, 0)).get();
      exportRemainingResults();
      byte[] survivingBytes = Files.readAllBytes(findSegmentFile(outputTopic, "log"));
      restartWithLog(outputTopic, survivingBytes); // A new leader epoch alone is no loss.
      client.send(Event.createUnlabelled(stream, 1, 0, 0)).get();
      exportRemainingResults();
      restartWithLog(outputTopic, survivingBytes);
      client.send(Event.createUnlabelled(stream, 2, 0, 0)).get();
    }

    for (int run = 0; run < 2; run++) {
      assertThat(runForFailure(listExportArguments("--count=" + cluster.countEvents())))
          .contains("partition 0: Kafka truncated the log to offset 2", "--reconcile");
    }
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 2L);
  }

  @Test
  void checksMoreCommittedResultsThanFitIntoItsHeap() throws Exception {
    produceEvents(1000, ByteString.EMPTY);
    exportRemainingResults();
    // These copies follow the position's stable offsets. Each takes 200 kB once it is decompressed.
    try (var copier =
        createProducer(
            Map.of(
                "bootstrap.servers",
                broker.address(),
                "compression.type",
                "gzip",
                "linger.ms",
                0))) {
      for (var record : readRecords(listPartitions(outputTopic))) {
        var copy =
            new ProducerRecord<>(
                outputTopic, 0, record.key(), record.value(), List.of(record.headers().toArray()));
        copy.headers().add("padding", new byte[200_000]);
        copier.send(copy).get();
      }
    }
    restartWithLog(outputTopic, Files.readAllBytes(findSegmentFile(outputTopic, "log")));
    Path properties =
        Files.writeString(directory.resolve("small-polls.properties"), "max.poll.records=10");
    Path log = directory.resolve("small-heap.log");

    try (var exporter =
        JavaProcess.startCommandWithOption(
            log,
            "-Xmx128m",
            listExportArguments(
                "--count=" + cluster.countEvents(), "--kafka-config=" + properties))) {
      assertThat(exporter.process().waitFor()).as(Files.readString(log)).isZero();
    }

    assertThat(log).content().doesNotContain("written them again");
  }

  @Test
  void failsIfItsSubscriptionHasExpired() throws Exception {
    String config = cluster.getConfigOption();
    runSuccessfully("subscription", "delete", config, outputTopic);
    runSuccessfully("subscription", "create", config, "--at-end", "--max-lag=10", outputTopic);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              produceEvents(100, ByteString.EMPTY);
              return runSuccessfully("subscription", "list", config).output().contains("expired");
            });
    Path log = directory.resolve("expired.log");

    try (var exporter = JavaProcess.startCommand(log, listExportArguments())) {
      await().atMost(TIMEOUT).until(() -> !exporter.process().isAlive());
      assertThat(exporter.process().exitValue()).isEqualTo(1);
    } finally {
      runSuccessfully("subscription", "delete", config, outputTopic);
    }

    assertThat(log).content().contains("has expired", "--reconcile").doesNotContain("fenced");
  }

  @Test
  void stopsTheExportOfASubscriptionThatAReconciliationReplaces() throws Exception {
    String option = "--subscription=" + outputTopic + "-new";
    runSuccessfully(
        "subscription", "create", cluster.getConfigOption(), "--at-end", outputTopic + "-new");
    produceEvents(1, ByteString.EMPTY);
    Path log = directory.resolve("replaced.log");
    try (var exporter = JavaProcess.startCommand(log, listExportArguments())) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) == firstOffset + 1);
      runSuccessfully(listArguments("export", outputTopic, option, "--reconcile"));
      produceEvents(2, ByteString.EMPTY);
      await()
          .atMost(TIMEOUT)
          .until(() -> !exporter.process().isAlive() || readEventIds().size() > 1);
    }
    String count = "--count=" + cluster.countEvents();
    runSuccessfully(listArguments("export", outputTopic, option, count));

    assertThat(readEventIds()).containsExactly(0L, 0L, 1L);
    assertThat(runForFailure(listExportArguments(count))).contains("has replaced", "--reconcile");
    runSuccessfully(listExportArguments("--reconcile"));
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 0L, 1L);
    assertThat(runForFailure(listArguments("export", outputTopic, option, count)))
        .contains("has replaced");
  }

  @Test
  void refusesAReplacedSubscriptionThatIsCreatedAgain() throws Exception {
    String newName = outputTopic + "-new";
    produceEvents(1, ByteString.EMPTY);
    var _ = exportRemainingResults();
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", newName);
    runSuccessfully(
        listArguments("export", outputTopic, "--subscription=" + newName, "--reconcile"));
    runSuccessfully("subscription", "delete", cluster.getConfigOption(), outputTopic);
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", outputTopic);

    assertThat(runForFailure(listExportArguments("--count=" + cluster.countEvents())))
        .contains("--reconcile");
  }

  @Test
  void aRefusedReconciliationReplacesNoSubscription() throws Exception {
    String otherName = outputTopic + "-other";
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", otherName);
    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(1);
    // The cluster lacks the event of this result.
    var exported = readRecords(listPartitions(outputTopic)).getFirst();
    String lostResult = exported.value().replace("stream-0", "lost");
    producer
        .send(new ProducerRecord<>(outputTopic, null, "lost", lostResult, exported.headers()))
        .get();

    assertThat(
            runForFailure(
                listArguments("export", outputTopic, "--subscription=mistyped", "--reconcile")))
        .contains("does not exist")
        .doesNotContain("delete it");
    assertThat(
            runForFailure(
                listArguments("export", outputTopic, "--subscription=" + otherName, "--reconcile")))
        .contains("has written nothing")
        .doesNotContain("delete it");

    produceEvents(1, ByteString.EMPTY);
    assertThat(exportRemainingResults()).hasSize(3);
  }

  @Test
  void refusesToReconcileAboveTheStartOfAnotherHistory() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile"));
    produceEvents(1, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile"));
    var stored =
        readRecords(List.of(new TopicPartition(outputTopic + ".position", 0))).stream()
            .filter(record -> record.key().startsWith("\0reconciled/"))
            .findFirst()
            .orElseThrow();
    // Each history that continues a backup has its own random token after the colon.
    String otherToken = stored.value().replaceFirst(":.*", ":0123456789abcdef");
    producer.send(new ProducerRecord<>(stored.topic(), stored.key(), otherToken)).get();
    produceEvents(1, ByteString.EMPTY);

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("an earlier reconciliation");
    assertThat(readEventIds()).hasSize(2);
    runSuccessfully(listExportArguments("--reconcile", "--abandon-lost-events"));
    produceEvents(1, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile"));
    assertThat(readEventIds()).hasSize(4);
  }

  @Test
  void refusesACompactedDeadLetterTopic() throws Exception {
    setTopicConfig(outputTopic, Map.of("cleanup.policy", "compact"));

    assertThat(
            runForFailure(listImportArguments("--until-end", "--dead-letter-topic=" + outputTopic)))
        .contains("--dead-letter-topic", "set cleanup.policy=delete");
  }

  @Test
  void writesNoResultAgainFromANewSubscription() throws Exception {
    String subscription = outputTopic + "-new";
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", subscription);
    produceEvents(3, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--count=" + (firstOffset + 2)));
    Object[] arguments =
        listArguments(
            "export",
            outputTopic,
            "--subscription=" + subscription,
            "--count=" + (firstOffset + 3));

    assertThat(runForFailure(arguments)).contains("another subscription", "--reconcile");
    runSuccessfully(
        listArguments("export", outputTopic, "--subscription=" + subscription, "--reconcile"));
    runSuccessfully(arguments);

    assertThat(readEventIds()).containsExactly(0L, 1L, 2L);
  }
}
