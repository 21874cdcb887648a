package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connectors that write nothing for longer than the brokers' transactional.id.expiration.ms. */
class ExpiredTransactionalIdTest extends JoinFixture {
  private static final String DEAD_LETTER_TOPIC = "invalid";

  @Test
  void continuesAfterItsTransactionalIdHasExpired(@TempDir Path brokerDirectory) throws Exception {
    try (var ownBroker =
            KafkaBroker.start(
                brokerDirectory,
                "transactional.id.expiration.ms=10000",
                "transaction.remove.expired.transaction.cleanup.interval.ms=200");
        Admin ownAdmin = Admin.create(Map.of("bootstrap.servers", ownBroker.address()));
        var ownProducer = createProducer(Map.of("bootstrap.servers", ownBroker.address()))) {
      ownAdmin
          .createTopics(
              Stream.of(inputTopic, outputTopic, DEAD_LETTER_TOPIC)
                  .map(topic -> new NewTopic(topic, 1, (short) 1))
                  .toList())
          .all()
          .get();
      ownProducer.send(new ProducerRecord<>(inputTopic, "kiel", "first")).get();
      ownProducer.send(createRecord(0, 0)).get();
      try (var importer =
              MonitoredProcess.startConnector(
                  ownBroker, listImportArguments("--dead-letter-topic=" + DEAD_LETTER_TOPIC));
          var exporter = MonitoredProcess.startConnector(ownBroker, listExportArguments())) {
        exporter.waitForMetric("position_records", Long.toString(firstOffset + 1));
        await().atMost(TIMEOUT).until(() -> ownAdmin.listTransactions().all().get().isEmpty());

        ownProducer.send(new ProducerRecord<>(inputTopic, "kiel", "second")).get();
        ownProducer.send(createRecord(0, 1)).get();

        importer.waitForMetric("position_records", "4");
        exporter.waitForMetric("position_records", Long.toString(firstOffset + 2));
      }
      assertThat(readRecords(ownBroker, List.of(new TopicPartition(DEAD_LETTER_TOPIC, 0))))
          .extracting(ConsumerRecord::value)
          .containsExactly("first", "second");
      assertThat(readRecords(ownBroker, List.of(new TopicPartition(outputTopic, 0)))).hasSize(2);
    }
  }

  @Test
  void continuesAJoinAfterItsTransactionalIdHasExpired(@TempDir Path brokerDirectory)
      throws Exception {
    try (var ownBroker =
            KafkaBroker.start(
                brokerDirectory,
                "transactional.id.expiration.ms=10000",
                "transaction.remove.expired.transaction.cleanup.interval.ms=200");
        Admin ownAdmin = Admin.create(Map.of("bootstrap.servers", ownBroker.address()));
        var ownProducer = createProducer(Map.of("bootstrap.servers", ownBroker.address()))) {
      ownAdmin
          .createTopics(
              Stream.of(inputTopic, outputTopic, labelsTopic, labelledTopic)
                  .map(topic -> new NewTopic(topic, 1, (short) 1))
                  .toList())
          .all()
          .get();
      // The transaction of a tombstone has only an offset.
      var tombstone = new ProducerRecord<String, String>(inputTopic, "kiel", null);
      ownProducer.send(tombstone).get();
      try (var join =
          MonitoredProcess.startConnector(ownBroker, listStateArguments("state", "1h"))) {
        join.waitForMetric("position_records", "1");
        // The barriers keep the id of the other thread in use.
        await().atMost(TIMEOUT).until(() -> ownAdmin.listTransactions().all().get().size() <= 1);

        ownProducer.send(tombstone).get();

        Process process = join.process().process();
        await()
            .atMost(TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> !process.isAlive() || join.fetchMetric("position_records") == 2);
        assertThat(join.logFile()).content().doesNotContain("ecstream: Unexpected error");
        assertThat(process.isAlive()).isTrue();
      }
    }
  }
}
