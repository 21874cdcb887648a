package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Transactions that end while a partition has no leader, so that Kafka omits their marker. */
class ExportHangingTransactionTest extends ExportMarkerFixture {
  @Test
  void endsEachHangingTransactionWithItsOwnOutcome() throws Exception {
    List<String> topics = new ArrayList<>();
    List<Runnable> endings = new ArrayList<>();
    int shard = computeStreamHash() % 8;
    try (Closer closer = Closer.create()) {
      for (String idSuffix : List.of("", "/" + shard % 2 + "-of-2")) {
        for (boolean isCommitted : List.of(false, true)) {
          String topic = outputTopic + topics.size();
          topics.add(topic);
          var writer = closer.register(beginTransaction(topic, idSuffix, 1));
          endings.add(isCommitted ? writer::commitTransaction : writer::abortTransaction);
        }
      }
      runWithoutSecondBroker(endings);
    }

    for (String topic : topics) {
      assertThat(runSuccessfully(listTopicArguments(topic, getCountOption())).errors())
          .contains("Kafka lost the marker");
      assertThat(readIds(topic)).as(topic).isEqualTo(EVENT_IDS);
    }
  }

  @Test
  void ignoresTheResultsOfAnotherExportAfterAHangingTransaction() throws Exception {
    String topic = outputTopic + "0";
    try (var writer = beginTransaction(topic, "", 1)) {
      abortResultOfOtherExport(topic, results.getLast(), List.of());
      runWithoutSecondBroker(List.of(writer::commitTransaction));
    }

    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  @Test
  void needsAReconciliationIfThePositionHangsToo() throws Exception {
    String topic = outputTopic + "0";
    try (var writer = beginTransaction(topic, "", 2)) {
      runWithoutSecondBroker(List.of(writer::abortTransaction));
    }

    assertThat(runForFailure(listTopicArguments(topic, getCountOption())))
        .contains("its outcome is unknown", "--reconcile");
    runSuccessfully(listTopicArguments(topic, "--reconcile"));
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  /** The export knows the other transactional id as little as a former producer id of its own. */
  @Test
  void namesAHangingTransactionOfAnotherProducerIdAndContinuesAfterItsAbort() throws Exception {
    String topic = outputTopic + "0";
    TopicPartition partition = new TopicPartition(topic, 0);
    TopicPartition position = new TopicPartition(createExportTopics(topic, 1).name(), 0);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    try (var writer = createInitializedProducer(topic + "-former")) {
      writer.beginTransaction();
      writer.send(createResultRecord(topic, 0, results.get(1))).get();
      runWithoutSecondBroker(List.of(writer::commitTransaction));
    }
    sendPosition(
        position, topic, results.get(1), readRecords(List.of(position)).getLast().headers());
    Files.writeString(propertiesFile, "transaction.timeout.ms=1000\n");

    assertThat(runForFailure(listTopicArguments(topic, "--kafka-config=" + propertiesFile)))
        .contains("kafka-transactions.sh");
    ProducerState hanging =
        admin
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .stream()
            .filter(state -> state.currentTransactionStartOffset().isPresent())
            .findAny()
            .orElseThrow();
    admin
        .abortTransaction(
            new AbortTransactionSpec(
                partition,
                hanging.producerId(),
                (short) hanging.producerEpoch(),
                hanging.coordinatorEpoch().orElse(0)))
        .all()
        .get();
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }
}
