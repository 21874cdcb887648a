package io.ecstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.util.concurrent.Futures;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import io.ecstream.kafka.transaction.OffsetMarkerCheck;
import io.ecstream.kafka.transaction.TransactionOutcomes;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Adds a broker with the id 2 for the duration of each test. */
@SuppressWarnings("NullAway.Init") // startSecondBroker sets the field.
abstract class SecondBrokerFixture extends JoinFixture {
  KafkaBroker secondBroker;
  private boolean hasInputsTopic;

  @BeforeEach
  void startSecondBroker(@TempDir Path secondDirectory) throws Exception {
    createTransactionalProducer().close(); // Creates the transaction log on the first broker.
    admin.listConsumerGroupOffsets(applicationId).all().get(); // Likewise for the groups' offsets.
    secondBroker = broker.startSecondBroker(secondDirectory);
    waitForBrokerCount(2);
  }

  @AfterEach
  void stopSecondBroker() throws Exception {
    secondBroker.shutDown();
    admin.unregisterBroker(2).all().get();
    waitForBrokerCount(1);
  }

  static void moveTopic(String topic, Integer... brokerIds) throws Exception {
    Map<TopicPartition, Optional<NewPartitionReassignment>> reassignments = new HashMap<>();
    for (var info : KafkaClients.describeTopic(admin, topic).partitions()) {
      reassignments.put(
          new TopicPartition(topic, info.partition()),
          Optional.of(new NewPartitionReassignment(List.of(brokerIds))));
    }
    admin.alterPartitionReassignments(reassignments).all().get();
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
  }

  void runWithoutSecondBroker(List<Runnable> actions) throws Exception {
    secondBroker.shutDown();
    waitForBrokerCount(1);
    actions.forEach(Runnable::run);
    var preparedStates = List.of(TransactionState.PREPARE_ABORT, TransactionState.PREPARE_COMMIT);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                admin
                    .listTransactions(new ListTransactionsOptions().filterStates(preparedStates))
                    .all()
                    .get()
                    .isEmpty());
    secondBroker = secondBroker.restart();
    waitForBrokerCount(2);
  }

  MarkerCheckingProducer createJoinProducer(Admin joinAdmin) throws Exception {
    return createJoinProducer(joinAdmin, applicationId, createOutcomes(false));
  }

  MarkerCheckingProducer createJoinProducer(
      Admin joinAdmin, String transactionalId, TransactionOutcomes outcomes) {
    return new MarkerCheckingProducer(
        Map.of("bootstrap.servers", broker.address(), "transactional.id", transactionalId),
        joinAdmin,
        new WrittenTopics(joinAdmin, List.of(labelledTopic), _ -> {}),
        new OffsetMarkerCheck(joinAdmin, applicationId),
        outcomes,
        ConcurrentHashMultiset.create());
  }

  /** Creates the topic of the outcomes on the first broker. */
  TransactionOutcomes createOutcomes(boolean skipsLosses) throws Exception {
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    var topic = new GroupInputsTopic(kafka, admin, applicationId, false, _ -> {});
    if (!hasInputsTopic) {
      hasInputsTopic = true;
      createTopic(applicationId + "-inputs");
      moveTopic(applicationId + "-inputs", 1);
    }
    return new TransactionOutcomes(topic, skipsLosses, _ -> {});
  }

  ProducerRecord<byte[], byte[]> createLabelledRecord(int eventId) {
    return new ProducerRecord<>(
        labelledTopic, 0, new byte[0], "{\"event_id\":%d}".formatted(eventId).getBytes(UTF_8));
  }

  static TransactionState fetchTransactionState(String transactionalId) {
    var description =
        admin.describeTransactions(List.of(transactionalId)).description(transactionalId);
    return Objects.requireNonNull(Futures.getUnchecked(description)).state();
  }

  static void waitForTransactionMarkers(List<TopicPartition> partitions) {
    try (var committed = createConsumer("read_committed");
        var uncommitted = createConsumer("read_uncommitted")) {
      await()
          .atMost(TIMEOUT)
          .until(() -> committed.endOffsets(partitions).equals(uncommitted.endOffsets(partitions)));
    }
  }

  private static void waitForBrokerCount(int brokerCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.describeCluster().nodes().get().size() == brokerCount);
  }
}
