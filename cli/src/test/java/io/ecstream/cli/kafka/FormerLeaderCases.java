package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.join.ChangelogAdmin;
import io.ecstream.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka replaces a leader that cannot reach the controller, but still answers clients. */
abstract class FormerLeaderCases extends KafkaFixture {
  @Test
  void refusesThePositionOfAFormerLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers =
          PartitionedBrokers.startBrokers(
              closer, brokerDirectory, outputTopic + ".position", "compact");
      try (Admin client = brokers.createAdmin()) {
        client.createTopics(List.of(new NewTopic(outputTopic, Map.of(0, List.of(1))))).all().get();
      }
      // A periodic refresh of the metadata can reach either broker, and so avoid the former leader.
      Path settings =
          Files.writeString(
              brokerDirectory.resolve("client.properties"), "metadata.max.age.ms=300000");
      var export =
          MonitoredProcess.startConnector(
              brokers.first(), listExportArguments("--kafka-config=" + settings));
      closer.register(export::close);
      produceEvents(1, ByteString.EMPTY);
      export.waitForMetric("records_total", "1");
      Thread.sleep(Duration.ofSeconds(3)); // The export stores its last sample of end offsets.
      brokers.replaceLeader();

      brokers.fenceProducer("ecstream-export:" + outputTopic + ":" + outputTopic);
      produceEvents(1, ByteString.EMPTY);

      boolean hasExited = export.process().process().waitFor(TIMEOUT);
      assertThat(export.logFile()).content().contains("stop or reconnect that broker");
      assertThat(hasExited).isTrue();
    }
  }

  @Test
  @ExpectedFailure(
      value = "Kafka's producer can keep the metadata of a former leader",
      isDeterministic = false)
  void restoresAChangelogUpToTheEndOfTheNewLeader(@TempDir Path brokerDirectory) throws Exception {
    assertThat(fetchRestoredEndOffset(brokerDirectory)).isPositive();
  }

  @Test
  void restoresNoChangelogUpToTheEndOfAFormerLeader(@TempDir Path brokerDirectory)
      throws Exception {
    assertThat(fetchRestoredEndOffset(brokerDirectory)).isNotZero();
  }

  /** Returns -1 after a timeout, which Kafka Streams retries. The former leader's log ends at 0. */
  private long fetchRestoredEndOffset(Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "compact");
      Map<String, Object> settings = Map.of("bootstrap.servers", brokers.first().address());
      TopicPartition changelog = new TopicPartition(inputTopic, 0);
      var request = Map.of(changelog, OffsetSpec.latest());
      try (Admin client = new ChangelogAdmin(settings, new KafkaClients(settings))) {
        client.listOffsets(request).all().get(); // Caches the leader.
        brokers.replaceLeader();
        sendWithNewProducer(brokers.first(), 0);

        var listedEnd = client.listOffsets(request).partitionResult(changelog);
        var restoredEnd =
            client.listOffsets(request, new ListOffsetsOptions()).partitionResult(changelog);

        assertThat(listedEnd.get().offset()).isZero();
        try {
          return restoredEnd.get().offset();
        } catch (ExecutionException e) {
          assertThat(e).hasRootCauseInstanceOf(TimeoutException.class);
          return -1;
        }
      }
    }
  }

  @Test
  void reportsNoTruncationIfTheLeaderEpochIsBelowThatOfTheCursor() throws Exception {
    sendEvent(0, 0);
    Uuid topicId = fetchTopicId(inputTopic);
    // Format 5, with one partition at offset 2 and leader epoch 9.
    ByteBuffer cursor = ByteBuffer.allocate(20).put((byte) 5);
    cursor.putLong(topicId.getMostSignificantBits()).putLong(topicId.getLeastSignificantBits());
    produceEvents(2, ByteString.copyFrom(cursor.put(new byte[] {1, 2, 10}).flip()));

    assertThat(runForFailure(listImportArguments("--until-end")))
        .contains("lacks leader epoch 9", "stop or reconnect that broker")
        .doesNotContain("--producer-id");
  }

  @Test
  @ExpectedFailure(
      value = "Kafka's consumer gets no error from a former leader",
      isDeterministic = false)
  void importsTheRecordsOfTheNewLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      var importer = MonitoredProcess.startConnector(brokers.first(), listImportArguments());
      closer.register(importer::close);
      sendWithNewProducer(brokers.first(), 0);
      importer.waitForMetric("records_total", "1");
      brokers.replaceLeader();

      sendWithNewProducer(brokers.first(), 1);

      Thread.sleep(Duration.ofSeconds(15));
      assertThat(importer.fetchMetric("records_total")).isEqualTo(2);
    }
  }

  private void sendWithNewProducer(KafkaBroker target, long eventId) throws Exception {
    try (var writer = createProducer(Map.of("bootstrap.servers", target.address()))) {
      writer.send(createRecord(0, eventId)).get();
    }
  }
}
