package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.LostInput;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The test destroys data, so it shares its cluster with no other. */
class ExportLostEventsTest extends KafkaFixture {
  @Test
  void anExportNamesSkippedEventsAndContinuesAfterThem() throws Exception {
    Path clusterDirectory =
        Objects.requireNonNull(cluster.getCluster().getConfigFile().getParent());
    sendToCluster(0);
    runSuccessfully(listExportArguments("--count=1"));
    consumeResults("default");
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", "shared");
    runSuccessfully("subscription", "create", cluster.getConfigOption(), "--at-end", "stopped");
    runSuccessfully(
        "subscription", "create", cluster.getConfigOption(), "--at-end", "--shards=2", "files");
    LostInput.loseEvents(cluster, "producer", List.of(createEvent(1), createEvent(2)));
    runForFailure("cluster", "start", clusterDirectory);
    assertThat(runForFailure(listExportArguments("--count=3"))).contains("DATA_LOSS", "is lost");

    runSuccessfully("cluster", "skip-lost", clusterDirectory);

    // Only one of two exports gets the next result, but the shards of both must pass the lost
    // events.
    Object[] shared = listArguments("export", inputTopic, "--subscription=shared", "--count=4");
    try (var first = MonitoredProcess.startCommand(shared);
        var second = MonitoredProcess.startCommand(shared)) {
      first.waitForMetric("shards", "4");
      second.waitForMetric("shards", "4");
      sendToCluster(3);
      assertThat(first.process().process().waitFor()).isZero();
      assertThat(second.process().process().waitFor()).isZero();
    }
    assertThat(listEventIds(readValues(listPartitions(inputTopic)))).containsExactly(3L);
    assertThat(cluster.getPosition("shared")).isEqualTo(4);
    continueAfterUncommittedSkip();
    assertThat(runSuccessfully(listExportArguments("--count=4")).errors())
        .contains("offsets 1-2 are skipped");
    assertThat(countRowsOfShards()).containsExactlyInAnyOrder(0, 1);
    await().atMost(TIMEOUT).until(() -> cluster.getPosition("files") == 4);
    sendToCluster(4);
    assertThat(countRowsOfShards()).containsExactlyInAnyOrder(0, 2);
    assertThat(runSuccessfully(listExportArguments("--count=5")).errors())
        .doesNotContain("are skipped");
    assertThat(readEventIds()).containsExactly(0L, 3L, 4L);
  }

  /**
   * A run that has read no result has no history token. It ends here between the position that
   * passes the lost events and its commit, as when a second process takes half of its shards.
   */
  private void continueAfterUncommittedSkip() throws Exception {
    createTopic("stopped");
    NewTopic positionTopic = new NewTopic("stopped.position", 1, (short) 1);
    admin
        .createTopics(List.of(positionTopic.configs(Map.of("cleanup.policy", "compact"))))
        .all()
        .get();
    Object[] arguments = listArguments("export", "stopped", "--subscription=stopped", "--count=4");

    writePosition("stopped", 3);
    assertThat(runForFailure(arguments)).contains("that result differs from the cluster's");

    writePosition("stopped", 2);
    runSuccessfully(arguments);
    assertThat(listEventIds(readValues(listPartitions("stopped")))).containsExactly(3L);
  }

  private static void writePosition(String name, long lastOffset) throws Exception {
    String value = "{\"offset\":%d}".formatted(lastOffset);
    producer
        .send(new ProducerRecord<>(name + ".position", null, name, value, listOwnerHeaders(name)))
        .get();
  }

  /** Continues the file of each shard of "files". */
  private static List<Integer> countRowsOfShards() throws IOException {
    List<Integer> rowCounts = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      Path output = directory.resolve("shard-" + index + ".csv");
      runSuccessfully(
          "consume",
          cluster.getConfigOption(),
          "--subscription=files",
          "--shard=" + index,
          "--output=" + output,
          "--until-end");
      rowCounts.add(Files.readAllLines(output).size() - 1);
    }
    return rowCounts;
  }

  private void sendToCluster(long eventId) throws Exception {
    try (Producer client = cluster.openProducer("producer")) {
      client.send(createEvent(eventId)).get();
    }
  }

  private static Event createEvent(long eventId) {
    return Event.createUnlabelled("stream-0", eventId, 0, 0);
  }
}
