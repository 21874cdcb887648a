package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.ecstream.kafka.KafkaClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The connectors continue without a broker that answers clients but not Kafka's controller. */
class IsolatedBrokerTest extends JoinFixture {
  /** The topics have two replicas, and remain writable with one. */
  private static final String UNCLEAN_OPTION = "--allow-unclean-election";

  /** A periodic refresh of a client's metadata can reach the other broker by chance. */
  @BeforeEach
  void disableMetadataRefresh() throws IOException {
    Files.writeString(propertiesFile, "metadata.max.age.ms=300000\n", StandardOpenOption.APPEND);
  }

  @Test
  void importsUntilTheEndOfTheNewLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      String isolatedAddress = brokers.fetchSecondAddress();
      brokers.sendRecord(createRecord(0, 0));
      brokers.replaceLeader();
      brokers.sendRecord(createRecord(0, 1));

      runSuccessfully(replaceAddress(listImportArguments("--until-end"), isolatedAddress));

      assertThat(cluster.countEvents() - firstOffset).isEqualTo(2);
    }
  }

  /** A controller that is isolated with the broker refuses an unauthorized request as any other. */
  @Test
  void importsWithoutAFormerLeaderThatForwardsRequests(@TempDir Path brokerDirectory)
      throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      var importer = MonitoredProcess.startConnector(brokers.first(), listImportArguments());
      closer.register(importer::close);
      brokers.sendRecord(createRecord(0, 0));
      importer.waitForMetric("records_total", "1");
      brokers.replaceForwardingLeader();

      brokers.sendRecord(createRecord(0, 1));

      importer.waitForMetric("records_total", "2");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(importer.logFile()).content().contains("Kafka has fenced broker"));
    }
  }

  @Test
  void listsNoEndOffsetOfAFormerLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      // Without a refresh of its metadata, the client keeps the cached leader.
      var kafka =
          new KafkaClients(
              Map.of(
                  "bootstrap.servers", brokers.fetchSecondAddress(),
                  "metadata.max.age.ms", 300_000,
                  "default.api.timeout.ms", 10_000));
      var request = Map.of(new TopicPartition(inputTopic, 0), OffsetSpec.latest());
      try (Admin client = kafka.createAdmin()) {
        client.listOffsets(request).all().get();
        brokers.replaceLeader();
        brokers.sendRecord(createRecord(0, 0));

        assertThatThrownBy(() -> client.listOffsets(request).all().get())
            .hasCauseInstanceOf(TimeoutException.class)
            .hasMessageContaining("cannot verify the end offset of " + inputTopic + "-0");
      }
    }
  }

  /** With the results on broker 1, a fenced export reads its position at the former leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void exportsEachResultOnceToTheNewLeader(int resultLeaderId, @TempDir Path brokerDirectory)
      throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers =
          PartitionedBrokers.startBrokers(
              closer, brokerDirectory, outputTopic + ".position", "compact");
      brokers.createTopics(Stream.of(resultLeaderId, 1).distinct().toList(), outputTopic);
      var export =
          MonitoredProcess.startConnector(
              brokers.first(),
              listExportArguments("--kafka-config=" + propertiesFile, UNCLEAN_OPTION));
      closer.register(export::close);
      produceEvents(1, ByteString.EMPTY);
      export.waitForMetric("position_records", Long.toString(firstOffset + 1));
      brokers.replaceLeader();

      if (resultLeaderId == 1) {
        brokers.fenceProducer("ecstream-export:" + outputTopic + ":" + outputTopic);
      }
      produceEvents(1, ByteString.EMPTY);

      export.waitForMetric("position_records", Long.toString(firstOffset + 2));
      assertThat(readFirstPartition(brokers, outputTopic)).hasSize(2).doesNotHaveDuplicates();
    }
  }

  /** Another export has just created that topic. The second broker lags, but is not fenced. */
  @Test
  void exportsAfterEachBrokerListsThePositionTopic(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, outputTopic, "delete");
      brokers.blackholeRequests(Set.of(ApiKeys.FETCH));
      try (Admin client = brokers.createAdmin()) {
        // The first topic completes the second broker's pending fetch.
        for (String topic : List.of(inputTopic, outputTopic + ".position")) {
          NewTopic definition =
              new NewTopic(topic, Map.of(0, List.of(1)))
                  .configs(Map.of("cleanup.policy", "compact"));
          client.createTopics(List.of(definition)).all().get();
        }
      }
      produceEvents(1, ByteString.EMPTY);
      Files.writeString(propertiesFile, "default.api.timeout.ms=10000\n");
      String count = "--count=" + cluster.countEvents();

      String errors =
          runForFailure(
              replaceAddress(
                  listExportArguments(count, UNCLEAN_OPTION, "--kafka-config=" + propertiesFile),
                  brokers.first().address()));
      brokers.blackholeRequests(Set.of());
      runSuccessfully(
          replaceAddress(listExportArguments(count, UNCLEAN_OPTION), brokers.first().address()));

      assertThat(errors).contains("have not listed topic '%s.position'".formatted(outputTopic));
      assertThat(readFirstPartition(brokers, outputTopic)).hasSize(1);
    }
  }

  /** With the state on broker 1, only the end offset of the events is outdated. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void joinsTheEventsOfTheNewLeader(int stateLeaderId, @TempDir Path brokerDirectory)
      throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      brokers.createTopics(List.of(1), outputTopic, labelsTopic, labelledTopic);
      var join =
          MonitoredProcess.startConnector(
              brokers.first(), listStateArguments("state", "5s", UNCLEAN_OPTION));
      closer.register(join::close);
      sendLabelledEvent(brokers, 0);
      join.waitForMetric("join_labelled_events", "1");
      try (Admin client = brokers.createAdmin()) {
        for (String topic : client.listTopics().names().get()) {
          if (topic.startsWith(applicationId)) {
            brokers.reassignPartition(topic, List.of(stateLeaderId));
            brokers.reassignPartition(topic, Stream.of(stateLeaderId, 1).distinct().toList());
          }
        }
      }
      brokers.replaceLeader();

      sendLabelledEvent(brokers, 1);

      join.waitForMetric("join_labelled_events", "2");
      // The counter rises before the join commits the event.
      await().atMost(TIMEOUT).until(() -> readFirstPartition(brokers, labelledTopic).size() >= 2);
      assertThat(readFirstPartition(brokers, labelledTopic)).hasSize(2).doesNotHaveDuplicates();
      assertThat(join.fetchMetric("join_unmatched_labels")).isZero();
    }
  }

  /** The label is last, so it is within every window. */
  private void sendLabelledEvent(PartitionedBrokers brokers, int id) throws Exception {
    String prefix = "{\"stream\":\"kiel\",\"event_id\":" + id;
    try (var writer = createProducer(Map.of("bootstrap.servers", brokers.first().address()))) {
      writer.send(new ProducerRecord<>(inputTopic, prefix + ",\"x\":0,\"y\":0}")).get();
      writer.send(new ProducerRecord<>(outputTopic, prefix + ",\"probability\":0.5}")).get();
      writer.send(new ProducerRecord<>(labelsTopic, prefix + ",\"label\":1}")).get();
    }
  }

  private static Object[] replaceAddress(Object[] arguments, String bootstrapAddress) {
    return Stream.of(arguments)
        .map(argument -> argument.toString().replace(broker.address(), bootstrapAddress))
        .toArray();
  }

  private static List<String> readFirstPartition(PartitionedBrokers brokers, String topic) {
    return readRecords(brokers.first(), List.of(new TopicPartition(topic, 0))).stream()
        .map(ConsumerRecord::value)
        .filter(value -> value != null)
        .toList();
  }
}
