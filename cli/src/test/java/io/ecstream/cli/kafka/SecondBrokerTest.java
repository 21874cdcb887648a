package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import io.ecstream.cli.JavaProcess;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.transaction.AbandonedTransactions;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import io.ecstream.kafka.transaction.OffsetMarkerCheck;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.admin.internals.CoordinatorKey;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second broker is a follower, or has Kafka's offsets topic. */
class SecondBrokerTest extends SecondBrokerFixture {
  @Test
  void namesAnUnreachableFollower() throws Exception {
    moveTopic(inputTopic, 1, 2);
    // Only the second broker has a host name, and no broker listens on that address.
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    Files.writeString(propertiesFile, "default.api.timeout.ms=10000\n");

    try (var importer =
        JavaProcess.startCommandWithOption(
            logFile,
            "-Djdk.net.hosts.file=" + hostsFile,
            listImportArguments("--kafka-config=" + propertiesFile))) {
      assertThat(importer.process().waitFor()).isEqualTo(1);
    }

    assertThat(logFile)
        .content()
        .contains(
            "its replica on broker " + secondBroker.address().replaceFirst(".*:", "localhost:"));
  }

  @Test
  void refusesToWriteAReplicatedTopicThatOneReplicaCanAcknowledge() throws Exception {
    moveTopic(outputTopic, 1, 2);
    moveTopic(labelledTopic, 1, 2);
    String problem = "topic '%s' has several replicas and min.insync.replicas=1";
    for (String topic : List.of(outputTopic, labelledTopic)) {
      waitForReplicas(topic, 2);
    }

    assertThat(runForFailure(listExportArguments("--count=0")))
        .contains(problem.formatted(outputTopic));
    assertThat(runForFailure(listStateArguments("state", "1h")))
        .contains(problem.formatted(labelledTopic));
    assertThat(
            runForFailure(
                listImportArguments("--until-end", "--dead-letter-topic=" + labelledTopic)))
        .contains(problem.formatted(labelledTopic));
  }

  /** A client asks either broker. */
  private void waitForReplicas(String topic, int replicaCount) {
    List<String> addresses = List.of(broker.address());
    try (var poller =
        new BrokerPoller(new KafkaClients(Map.of("bootstrap.servers", broker.address())))) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(poller.fetchMetadata(addresses, addresses, List.of(topic)).values())
                      .hasSize(2)
                      .flatMap(MetadataResponse::topicMetadata)
                      .flatMap(MetadataResponse.TopicMetadata::partitionMetadata)
                      .hasSize(6)
                      .allMatch(partition -> partition.replicaIds.size() == replicaCount));
    }
  }

  /** A follower can still have a record that the leader has compacted. */
  @Test
  void inspectsNoGapAtAFormerLeaderThatIsNowAFollower() throws Exception {
    moveTopic(inputTopic, 2);
    moveTopic(inputTopic, 2, 1);
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      transactional.send(createRecord(0, 0)).get();
      transactional.commitTransaction();
    }
    var kafka = new KafkaClients(Map.of("bootstrap.servers", broker.address()));
    var losses = new LossReporter(inputTopic, false, _ -> {});
    try (var detector = new GroupLossDetector(kafka, admin, inputTopic, inputTopic, losses)) {
      ThrowingRunnable checkMarker = () -> detector.checkGaps(0, 1, () -> 1, List.of(), 2);
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(checkMarker);
      moveTopic(inputTopic, 1, 2);
      admin
          .electLeaders(ElectionType.PREFERRED, Set.of(new TopicPartition(inputTopic, 0)))
          .partitions()
          .get();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(checkMarker::run)
                      .isInstanceOf(NotLeaderOrFollowerException.class));
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(checkMarker);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheHangingOffsetsOfADeadProcessWithTheirOutcome(boolean isCommitted) throws Exception {
    TopicPartition partition = new TopicPartition(inputTopic, 0);
    admin
        .alterConsumerGroupOffsets(applicationId, Map.of(partition, new OffsetAndMetadata(1)))
        .all()
        .get();
    var outcomes = createOutcomes(false);
    var topics = new WrittenTopics(admin, List.of(), _ -> {});
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address());
    moveTopic("__consumer_offsets", 2);
    try {
      loseOffsetMarker(topics, Map.of(partition, new OffsetAndMetadata(2)), isCommitted);
      assertThat(fetchStableOffsets()).isEmpty();
      var abandoned = new AbandonedTransactions(admin, topics, outcomes, applicationId, settings);

      // A call fails if the client still has the address of an earlier second broker.
      await()
          .atMost(TIMEOUT)
          .ignoreExceptionsInstanceOf(RetriableException.class)
          .until(
              () -> {
                abandoned.endTransactions();
                return !fetchStableOffsets().isEmpty();
              });

      assertThat(fetchStableOffsets())
          .isEqualTo(Map.of(partition, new OffsetAndMetadata(isCommitted ? 2 : 1)));
    } finally {
      moveTopic("__consumer_offsets", 1);
    }
  }

  /** Kafka replaces a producer id after 32,767 transactions; another id's description stands in. */
  @Test
  void reportsAHangingTransactionOfAReplacedProducerId() throws Exception {
    String formerId = applicationId + "-former";
    AtomicReference<String> describedId = new AtomicReference<>(formerId);
    try (var formerWriter = createInitializedProducer(formerId);
        Admin redirecting =
            new ForwardingAdmin(Map.of("bootstrap.servers", broker.address())) {
              @Override
              public DescribeTransactionsResult describeTransactions(
                  Collection<String> ids, DescribeTransactionsOptions options) {
                return renameDescription(
                    super.describeTransactions(List.of(describedId.get()), options)
                        .description(describedId.get()));
              }
            };
        var writer = createJoinProducer(redirecting)) {
      writer.initTransactions();
      formerWriter.beginTransaction();
      formerWriter.send(createLabelledRecord(1)).get();
      describedId.set(applicationId);
      writer.beginTransaction();
      writer.send(createLabelledRecord(2)).get();

      assertThatThrownBy(writer::commitTransaction)
          .hasMessageContainingAll("no longer knows its producer id", "kafka-transactions.sh");
      formerWriter.abortTransaction();
    }
  }

  /** Returns {@code description} as that of the join's id. The constructor is not public. */
  private DescribeTransactionsResult renameDescription(
      KafkaFuture<TransactionDescription> description) {
    try {
      var constructor = DescribeTransactionsResult.class.getDeclaredConstructor(Map.class);
      constructor.setAccessible(true);
      return constructor.newInstance(
          Map.of(CoordinatorKey.byTransactionalId(applicationId), description));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  /** The producer ends its transaction during an outage, and is stopped before the outage ends. */
  private void loseOffsetMarker(
      WrittenTopics topics, Map<TopicPartition, OffsetAndMetadata> offsets, boolean isCommitted)
      throws Exception {
    String transactionalId = applicationId + "-" + UUID.randomUUID() + "-1";
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "transactional.id",
            transactionalId,
            "group.id",
            applicationId);
    try (var writer =
            new MarkerCheckingProducer(
                settings,
                admin,
                topics,
                new OffsetMarkerCheck(admin, applicationId),
                createOutcomes(false),
                ConcurrentHashMultiset.create());
        var member =
            new KafkaConsumer<>(
                settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      writer.initTransactions();
      writer.beginTransaction();
      writer.sendOffsetsToTransaction(offsets, member.groupMetadata());
      FutureTask<Boolean> ending =
          new FutureTask<>(
              isCommitted ? writer::commitTransaction : writer::abortTransaction, true);
      runWithoutSecondBroker(
          List.of(
              () -> Thread.startVirtualThread(ending),
              () ->
                  await()
                      .atMost(TIMEOUT)
                      .until(
                          () -> fetchTransactionState(transactionalId) != TransactionState.ONGOING),
              () -> ending.cancel(true),
              () -> writer.close(Duration.ZERO)));
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> fetchStableOffsets() throws Exception {
    var options = new ListConsumerGroupOffsetsOptions().requireStable(true);
    return admin
        .listConsumerGroupOffsets(applicationId, options)
        .partitionsToOffsetAndMetadata()
        .get();
  }
}
