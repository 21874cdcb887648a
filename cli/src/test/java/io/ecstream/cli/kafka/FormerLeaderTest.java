package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.export.ExportOptions;
import io.ecstream.kafka.export.KafkaExporter;
import io.ecstream.kafka.join.ChangelogAdmin;
import io.ecstream.launcher.ClientConfigs;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka replaces a leader that cannot reach the controller, but still answers clients. */
class FormerLeaderTest extends KafkaFixture {
  /** Runs without the command's discovery of isolated brokers, which would restart the export. */
  @Test
  void refusesThePositionOfAFormerLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers =
          PartitionedBrokers.startBrokers(
              closer, brokerDirectory, outputTopic + ".position", "compact");
      brokers.createTopics(List.of(1), outputTopic);
      // A periodic refresh of the metadata can reach either broker, and so avoid the former leader.
      var kafka =
          new KafkaClients(
              Map.of(
                  "bootstrap.servers", brokers.first().address(), "metadata.max.age.ms", 300_000));
      var config = cluster.getCluster().getConfig();
      PrintWriter errors = new PrintWriter(System.err, true, UTF_8);
      ProgressReporter progress = new ProgressReporter(errors, "results exported");
      closer.register(progress::close);
      KafkaExporter exporter =
          new KafkaExporter(
              kafka,
              ClientConfigs.create(config),
              () -> ClientConfigs.createAdmin(config),
              new ExportOptions(
                  outputTopic, outputTopic, false, false, new ExportOptions.Export(Long.MAX_VALUE)),
              new ReportingListener(progress, errors, new SimpleMeterRegistry()));
      closer.register(exporter::close);
      var runner =
          new ConnectorRunner(new BootstrapServers(brokers.first().address(), false), errors);
      FutureTask<Boolean> export =
          new FutureTask<>(
              () -> {
                runner.runConnector(exporter::runAction);
                return true;
              });
      Thread.ofPlatform().start(export);
      closer.register(() -> export.cancel(true));
      produceEvents(1, ByteString.EMPTY);
      await().atMost(TIMEOUT).until(() -> export.isDone() || hasStoredLastSample(brokers.first()));
      if (export.isDone()) {
        throw new AssertionError("the export ended before the fault", export.exceptionNow());
      }
      brokers.replaceLeader();

      brokers.fenceProducer("ecstream-export:" + outputTopic + ":" + outputTopic);
      produceEvents(1, ByteString.EMPTY);

      assertThatThrownBy(() -> export.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .hasCauseInstanceOf(KafkaException.class)
          .hasMessageContaining("stop or reconnect that broker");
      assertThat(readRecords(brokers.first(), List.of(new TopicPartition(outputTopic, 0))))
          .hasSize(1);
    }
  }

  @Test
  void restoresAChangelogUpToTheEndOfTheNewLeader(@TempDir Path brokerDirectory) throws Exception {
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
        assertThat(restoredEnd.get().offset()).isPositive();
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
  void importsTheRecordsOfTheNewLeader(@TempDir Path brokerDirectory) throws Exception {
    try (Closer closer = Closer.create()) {
      var brokers = PartitionedBrokers.startBrokers(closer, brokerDirectory, inputTopic, "delete");
      var importer = MonitoredProcess.startConnector(brokers.first(), listImportArguments());
      closer.register(importer::close);
      sendWithNewProducer(brokers.first(), 0);
      importer.waitForMetric("records_total", "1");
      brokers.replaceLeader();

      sendWithNewProducer(brokers.first(), 1);

      // By then, the import must have sent the record, and must not have repeated one.
      Thread.sleep(Duration.ofSeconds(15));
      assertThat(importer.fetchMetric("records_total")).isEqualTo(2);
    }
  }

  private void sendWithNewProducer(KafkaBroker target, long eventId) throws Exception {
    try (var writer = createProducer(Map.of("bootstrap.servers", target.address()))) {
      writer.send(createRecord(0, eventId)).get();
    }
  }

  /**
   * Returns whether the position has the offsets after the first result and its marker. The export
   * then writes nothing until the next result.
   */
  private boolean hasStoredLastSample(KafkaBroker source) {
    int offsetIndex = 18; // After the cursor's format, topic id and partition count.
    return readRecords(source, List.of(new TopicPartition(outputTopic + ".position", 0))).stream()
        .flatMap(record -> Streams.stream(record.headers().headers("ecstream.stable-offsets")))
        .map(Header::value)
        .anyMatch(cursor -> cursor.length > offsetIndex && cursor[offsetIndex] == 2);
  }
}
