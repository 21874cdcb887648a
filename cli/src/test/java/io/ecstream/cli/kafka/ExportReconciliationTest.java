package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reconciliations of a topic, in which an export could lose or repeat results. */
class ExportReconciliationTest extends KafkaFixture {
  @Test
  void reconcilesEventsThatARestoredClusterScoresAgain() throws Exception {
    runSuccessfully(listExportArguments("--count=0")); // Creates the position topic.
    // Before the restore, the cluster scored these events in another order, and event 9 is lost.
    List<Long> exportedIds = List.of(2L, 0L, 9L, 1L);
    for (int index = 0; index < exportedIds.size(); index++) {
      Result result =
          new Result(
              firstOffset + index, 0, 0, "stream-0", exportedIds.get(index), Double.NaN, 0.5);
      sendOwnResult(result);
    }
    produceEvents(3, ByteString.EMPTY);
    assertThat(runForFailure(listExportArguments())).contains("has only", "--reconcile");
    produceEvents(4, ByteString.EMPTY);
    assertThat(runForFailure(listExportArguments())).contains("differs", "--reconcile");

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("has 1 results of events", "--abandon-lost-events");
    assertThat(readEventIds()).isEqualTo(exportedIds);
    assertThat(
            runSuccessfully(listExportArguments("--reconcile", "--abandon-lost-events")).errors())
        .contains("skipped: 3 results", "skipped: 1 lost events");
    runSuccessfully(listExportArguments("--reconcile"));
    produceEvents(1, ByteString.EMPTY);

    assertThat(listEventIds(exportRemainingResults()))
        .containsExactly(2L, 0L, 9L, 1L, 0L, 1L, 2L, 3L, 0L);
  }

  @Test
  void refusesToReconcileUntilALostEventIsSentAgain() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    sendOwnResult(readResults(1).getFirst());
    sendOwnResult(new Result(firstOffset + 1, 0, 0, "stream-1", 1, 1, 0.5));

    assertThat(runForFailure(listExportArguments("--reconcile"))).contains("Send the lost events");
    sendEvent(1, 1);
    runSuccessfully(listImportArguments("--until-end", "--producer-id=" + outputTopic));
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void countsNoResultOutsideItsFilterAsLost() throws Exception {
    String config = cluster.getConfigOption();
    runSuccessfully("subscription", "delete", config, outputTopic);
    runSuccessfully(
        "subscription",
        "create",
        config,
        "--at-end",
        "--unlabelled-only",
        "--stream-prefix=stream-",
        outputTopic);
    sendOwnResult(new Result(firstOffset, 0, 0, "other", 7, Double.NaN, 0.5));
    sendOwnResult(new Result(firstOffset + 1, 0, 0, "stream-0", 8, 1, 0.5));
    sendOwnResult(new Result(firstOffset + 2, 0, 0, "stream-0", 0, Double.NaN, 0.5));

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("has 1 results of events");
    produceEvents(2, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(readEventIds()).containsExactlyInAnyOrder(7L, 8L, 0L, 1L);
  }

  @Test
  void matchesUnmarkedResultsOnlyIfTheyAreStatedToBeItsOwn() throws Exception {
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease(outputTopic, readResults(1).getFirst());

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("--unmarked-results own");
    runSuccessfully(listExportArguments("--reconcile", "--unmarked-results=own"));

    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  /** Two clusters wrote the same offset. Nothing shows which of the two records is whose. */
  @Test
  void refusesToMatchUnmarkedResultsOfTwoClustersAsItsOwn() throws Exception {
    produceEvents(2, ByteString.EMPTY);
    sendResultOfEarlierRelease(
        "other", new Result(firstOffset, 0, 0, "stream-0", 0, Double.NaN, 0.25));
    sendResultOfEarlierRelease(outputTopic, readResults(1).getFirst());

    assertThat(runForFailure(listExportArguments("--reconcile", "--unmarked-results=own")))
        .contains("has written nothing", "pass --unmarked-results foreign instead");
    assertThat(readEventIds()).containsExactly(0L, 0L);
  }

  @Test
  void writesNoSecondResultAfterKafkaHasDeletedTheFirst() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    sendOwnResult(readResults(1).getFirst());
    for (var partition : listPartitions(outputTopic)) {
      deleteRecords(outputTopic, partition.partition(), -1);
    }

    assertThat(runForFailure(listExportArguments("--reconcile")))
        .contains("Kafka has deleted", "--count " + cluster.countEvents());
    assertThat(readEventIds()).isEmpty();

    consumeResults(outputTopic);
    runSuccessfully(listExportArguments("--reconcile"));
    assertThat(readEventIds()).isEmpty();
    produceEvents(2, ByteString.EMPTY);
    assertThat(listEventIds(exportRemainingResults())).containsExactly(0L, 1L);
  }

  @Test
  void writesNoSecondResultAfterKafkaHasDeletedTheFirstAndThePosition() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    sendOwnResult(readResults(1).getFirst());
    deleteFirstResult();
    admin.deleteTopics(List.of(outputTopic + ".position")).all().get();
    await()
        .atMost(TIMEOUT)
        .until(() -> !admin.listTopics().names().get().contains(outputTopic + ".position"));

    assertThat(runForFailure(listExportArguments("--reconcile"))).contains("Kafka has deleted");
    assertThat(readEventIds()).isEmpty();
  }

  /** A lagging export has written a consumed result after another export's unconsumed one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void needsEvidenceOfADeletionForEachShardThatItWrites(boolean isSameShard) throws Exception {
    String laggingStream = findStream(0);
    String leadingStream = findStream(isSameShard ? 0 : 1);
    try (Producer client = cluster.openProducer(outputTopic)) {
      client.send(Event.createUnlabelled(laggingStream, 0, 0, 0)).get();
      Result consumed = readResults(1).getFirst();
      consumeResults(outputTopic);
      runSuccessfully(
          "subscription", "divide", cluster.getConfigOption(), outputTopic, "--shards=8");
      client.send(Event.createUnlabelled(leadingStream, 1, 0, 0)).get();
      // Within one shard, the deleted result is an earlier one.
      long deletedOffset = isSameShard ? firstOffset : firstOffset + 1;
      sendOwnResult(
          new Result(deletedOffset, 0, 0, leadingStream, isSameShard ? 9 : 1, Double.NaN, 0.5));
      sendOwnResult(consumed);
    }
    // The position has no result, as after a skipped offset.
    var position =
        new ProducerRecord<>(
            outputTopic + ".position",
            null,
            outputTopic,
            new String(ResultJson.encodeOffset(firstOffset + 1), UTF_8),
            listOwnerHeaders(outputTopic));
    producer.send(position).get();
    deleteFirstResult();

    if (isSameShard) {
      runSuccessfully(listExportArguments("--reconcile"));
      assertThat(readEventIds()).containsExactly(0L, 1L);
    } else {
      assertThat(runForFailure(listExportArguments("--reconcile"))).contains("Kafka has deleted");
      assertThat(readEventIds()).containsExactly(0L);
    }
  }

  /** Returns a stream of partition 0 and {@code shard}. */
  private static String findStream(int shard) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "stream-" + index)
        .filter(
            name -> {
              int hash = Utils.toPositive(Utils.murmur2(name.getBytes(UTF_8)));
              return hash % 3 == 0 && hash % 8 == shard;
            })
        .findFirst()
        .orElseThrow();
  }

  @Test
  void reconcilesAfterADeletionIfTheTopicHasEveryUnconsumedOffset() throws Exception {
    sendConsumedResults(1);
    deleteFirstResult();

    assertReconciliation(firstOffset + 1);
  }

  @Test
  void reconcilesAfterADeletionBeforeAConsumedResult() throws Exception {
    sendConsumedResults(2);
    deleteFirstResult();

    assertReconciliation(firstOffset + 100);
  }

  @Test
  void reconcilesAfterADeletionBelowTheEndOffsetsOfAConsumedPosition() throws Exception {
    produceEvents(1, ByteString.EMPTY);
    exportRemainingResults();
    deleteFirstResult();

    assertReconciliation(firstOffset + 100);
  }

  /** The positions of these results have no end offsets. */
  private void sendConsumedResults(int resultCount) throws Exception {
    produceEvents(resultCount, ByteString.EMPTY);
    for (Result result : readResults(resultCount)) {
      sendOwnResult(result);
    }
    consumeResults(outputTopic);
  }

  private void deleteFirstResult() throws Exception {
    var record = readRecords(listPartitions(outputTopic)).getFirst();
    deleteRecords(outputTopic, record.partition(), record.offset() + 1);
  }

  /** Of two events, the first has a result at {@code exportedOffset} from before a restore. */
  private void assertReconciliation(long exportedOffset) throws Exception {
    int retainedCount = readEventIds().size();
    Result result = new Result(exportedOffset, 0, 0, "stream-0", 0, Double.NaN, 0.5);
    var position = readRecords(List.of(new TopicPartition(outputTopic + ".position", 0))).getLast();
    var record =
        new ProducerRecord<>(
            outputTopic, "stream-0", new String(ResultJson.encodeResult(result), UTF_8));
    position.headers().headers("ecstream.cluster").forEach(record.headers()::add);
    producer.send(record).get();
    produceEvents(2, ByteString.EMPTY);

    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(readEventIds()).hasSize(retainedCount + 2).endsWith(0L, 1L);
  }

  @Test
  void refusesToContinueAfterAnInterruptedReconciliation() throws Exception {
    produceEvents(5000, ByteString.EMPTY);
    // The topic refuses this result, which follows the first transaction.
    try (Producer client = cluster.openProducer(outputTopic)) {
      client.send(Event.createUnlabelled("s".repeat(1000), 5000, 0, 0)).get();
    }
    setTopicConfig(outputTopic, Map.of("max.message.bytes", "1100"));
    Path properties =
        Files.writeString(
            directory.resolve("small.properties"), "batch.size=1000\ncompression.type=none");
    runForFailure(listExportArguments("--reconcile", "--kafka-config=" + properties));
    setTopicConfig(outputTopic, Map.of("max.message.bytes", "1000000"));
    assertThat(readEventIds()).isNotEmpty();

    assertThat(runForFailure(listExportArguments("--count=" + cluster.countEvents())))
        .contains("is incomplete", "--reconcile");
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(listEventIds(exportRemainingResults())).hasSize(5001).doesNotHaveDuplicates();
  }

  @Test
  void countsARecordInOnlyOneReconciliation() throws Exception {
    // A restore has discarded these results, and the offsets before them.
    for (long id = 0; id < 3; id++) {
      sendOwnResult(new Result(firstOffset + 100 + id, 0, 0, "stream-0", id, Double.NaN, 0.5));
    }
    produceEvents(2, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile", "--abandon-lost-events"));

    // New events reuse the matched ids 0 and 1, and the abandoned id 2.
    produceEvents(3, ByteString.EMPTY);
    runSuccessfully(listExportArguments("--reconcile"));

    assertThat(readEventIds()).containsExactly(0L, 1L, 2L, 0L, 1L, 2L);
  }

  @Test
  void refusesToReconcileOnlySomeResults() throws Exception {
    produceEvents(3, ByteString.EMPTY);

    assertThat(
            runCommand(listExportArguments("--reconcile", "--count=" + (firstOffset + 1))).errors())
        .contains("cannot be combined with --count");
    assertThat(cluster.getPosition(outputTopic)).isEqualTo(firstOffset);
  }
}
