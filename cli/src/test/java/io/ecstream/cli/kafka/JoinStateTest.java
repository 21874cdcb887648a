package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import java.io.InputStream;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Joins that start with the state of an earlier run. */
class JoinStateTest extends JoinFixture {
  private static final Map<String, String> PROMPT_COMPACTION =
      Map.of("segment.ms", "100", "delete.retention.ms", "0", "min.cleanable.dirty.ratio", "0.0");

  @Test
  void discardsAStateDirectoryThatMissedTombstones() throws Exception {
    sendScoredEvent(0, "kiel", 1, 0.5);
    try (var join = startJoinWithState("stale", "1h")) {
      waitForCounter("kept_events", 1);
      stopJoin(join);
    }
    setTopicConfig(applicationId + "-entries-changelog", PROMPT_COMPACTION);
    AtomicInteger nextId = new AtomicInteger(100);
    try (var join = startJoinWithState("current", "1s")) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                // Kafka compacts a segment only after a later record has started the next one.
                sendResult("kiel", nextId.incrementAndGet(), 0.5);
                return !hasChangelogRecord("1");
              });
      stopJoin(join);
    }
    sendLabel(0, null, 1, 1);
    sendScoredEvent(0, "kiel", 2, 0.5);
    sendLabel(0, null, 2, 1);

    try (var _ = startJoinWithState("stale", "1h")) {
      assertThat(waitForOutput(1)).containsExactly("2 0.5 1 0.5");
    }
  }

  /** As after a restore of Kafka, another process has reused the offsets of the changelogs. */
  @Test
  void discardsAStateDirectoryOfReplacedChangelogs() throws Exception {
    try (var join = startJoinWithState("stale", "1h")) {
      sendScoredEvents(0, 10);
      waitForCounter("kept_events", 10);
      stopJoin(join);
    }
    deleteApplication();
    deleteRecords(inputTopic, 0, 10);
    deleteRecords(outputTopic, 0, 10);
    try (var join = startJoinWithState("current", "1h")) {
      sendScoredEvents(10, 11);
      waitForCounter("kept_events", 1);
      sendScoredEvents(11, 200);
      waitForCounter("kept_events", 190);
      sendScoredEvents(200, 201);
      waitForCounter("kept_events", 191);
      stopJoin(join);
    }
    sendLabel(0, null, 10, 1);

    try (var _ = startJoinWithState("stale", "1h")) {
      assertThat(waitForOutput(1)).containsExactly("10 0.5 1 0.5");
    }
  }

  /** The other history has as many changes, so its sentinels precede the store's offsets. */
  @Test
  void discardsAStateDirectoryWhoseOffsetsAreAtTheEndOfReplacedChangelogs() throws Exception {
    sendScoredEvents(0, 1);
    try (var join = startJoinWithState("stale", "1h")) {
      waitForCounter("kept_events", 1);
      stopJoin(join);
    }
    deleteApplication();
    deleteRecords(inputTopic, 0, 1);
    deleteRecords(outputTopic, 0, 1);
    sendScoredEvents(1, 2);
    try (var join = startJoinWithState("current", "1h")) {
      waitForCounter("kept_events", 1);
      stopJoin(join);
    }
    sendLabel(0, null, 0, 1);
    sendLabel(0, null, 1, 1);

    try (var _ = startJoinWithState("stale", "1h")) {
      assertThat(waitForOutput(1)).containsExactly("1 0.5 1 0.5");
    }
  }

  /**
   * The resource has the changelogs that release 0.3.0 wrote for the stream kiel. Id 1 is a scored
   * event, 2 an unscored event, 3 a result, 4 a label, 5 an unscored event with its label, and 6
   * the label of a written event.
   */
  @Test
  void continuesWithTheStateOfRelease030() throws Exception {
    try (InputStream resource = JoinStateTest.class.getResourceAsStream("join-state-0.3.0.json");
        var byteProducer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      for (Map.Entry<String, JsonNode> store : new ObjectMapper().readTree(resource).properties()) {
        String topic = "%s-%s-changelog".formatted(applicationId, store.getKey());
        NewTopic definition =
            new NewTopic(topic, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
        admin.createTopics(List.of(definition)).all().get();
        for (Map.Entry<String, JsonNode> pair : store.getValue().properties()) {
          byte[] key = HexFormat.of().parseHex(pair.getKey());
          byte[] value = HexFormat.of().parseHex(pair.getValue().asText());
          byteProducer.send(new ProducerRecord<>(topic, key, value)).get();
        }
      }
    }
    sendLabel(0, null, 1, 1);
    sendResult("kiel", 2, 0.2);
    sendLabel(0, null, 2, 0);
    sendRecord(inputTopic, 0, "kiel", "{'event_id':3,'x':0.3,'y':0}");
    sendLabel(0, null, 3, 1);
    sendScoredEvent(0, "kiel", 4, 0.4);
    sendResult("kiel", 5, 0.5);
    sendLabel(0, null, 6, 1);

    try (var _ = startJoin()) {
      assertThat(waitForOutput(5))
          .containsExactlyInAnyOrder(
              "1 0.1 1 0.1", "2 0.2 0 0.2", "3 0.3 1 0.3", "4 0.4 0 0.4", "5 0.5 1 0.5");
      waitForCounter("labelled_events", 6);
      waitForCounter("duplicate_labels", 1);
    }
  }

  /** {@link FormerLeaderTest} shows that only this write gives a current end offset. */
  @Test
  void writesATombstoneBeforeItRestoresAStore() throws Exception {
    sendScoredEvent(0, "kiel", 1, 0.5);
    try (var _ = startJoin()) {
      waitForCounter("kept_events", 1);
      var records =
          readRecords(List.of(new TopicPartition(applicationId + "-entries-changelog", 0)));
      assertThat(records).first().extracting(ConsumerRecord::value).isNull();
    }
  }

  /** Without Kafka's controller, a creation times out even if the topic exists. */
  @Test
  void loadsItsStoredInputsWithoutCreatingATopic() throws Exception {
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    new GroupInputsTopic(kafka, admin, applicationId, false, _ -> {})
        .loadInputs(List.of(inputTopic), true, (short) 1, Map.of());
    Admin adminWithoutController =
        Reflection.newProxy(
            Admin.class,
            (_, method, arguments) -> {
              assertThat(method.getName()).isNotEqualTo("createTopics");
              return method.invoke(admin, arguments);
            });

    var inputs =
        new GroupInputsTopic(kafka, adminWithoutController, applicationId, false, _ -> {})
            .loadInputs(List.of(inputTopic), false, (short) 1, Map.of());

    assertThat(inputs.containsTopic(inputTopic)).isTrue();
  }

  private void sendScoredEvents(int firstId, int endId) throws Exception {
    for (int id = firstId; id < endId; id++) {
      sendScoredEvent(0, "kiel", id, 0.5);
    }
  }

  private void deleteApplication() throws Exception {
    // A stopped member stays in its group until its session times out.
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> admin.deleteConsumerGroups(List.of(applicationId)).all().get());
    List<String> topics =
        admin.listTopics().names().get().stream()
            .filter(name -> name.startsWith(applicationId + "-"))
            .toList();
    admin.deleteTopics(topics).all().get();
  }

  private boolean hasChangelogRecord(String id) {
    TopicPartition partition = new TopicPartition(applicationId + "-entries-changelog", 0);
    try (var consumer = createConsumer("read_uncommitted")) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).values().iterator().next();
      while (consumer.position(partition) < endOffset) {
        if (consumer.poll(Duration.ofMillis(100)).records(partition).stream()
            .anyMatch(record -> id.equals(record.key()))) {
          return true;
        }
      }
      return false;
    }
  }
}
