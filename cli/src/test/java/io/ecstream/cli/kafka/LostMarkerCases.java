package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.client.Result;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that end while a partition has no leader, so that Kafka omits their marker. */
@SuppressWarnings("NullAway.Init") // produceResults sets the field.
abstract class LostMarkerCases extends SecondBrokerFixture {
  private static final List<Long> EVENT_IDS = List.of(0L, 1L, 2L, 3L);

  private List<Result> results;

  @BeforeEach
  void produceResults() throws Exception {
    produceEvents(EVENT_IDS.size(), ByteString.EMPTY);
    results = readResults(EVENT_IDS.size());
  }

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesResultsAgainThatTheFirstTransactionAfterTheOutageHasAborted(boolean hasStreamFilter)
      throws Exception {
    String topic = outputTopic + "0";
    NewTopic positionTopic =
        hasStreamFilter
            ? createExportTopics(topic, 1, "--stream=stream-0")
            : createExportTopics(topic, 1);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    Headers headers =
        readRecords(List.of(new TopicPartition(positionTopic.name(), 0))).getLast().headers();
    byte[] key = results.getFirst().stream().getBytes(UTF_8);
    Headers resultHeaders = readRecords(List.of(new TopicPartition(topic, 0))).getLast().headers();
    // The aborted copy of another subscription's export must not be written again.
    abortResultOfOtherExport(
        topic, results.getFirst(), List.of(headers.lastHeader("ecstream.cluster")));
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      for (Result result : results.subList(1, 3)) {
        byte[] value = ResultJson.encodeResult(result);
        writer.send(new ProducerRecord<>(topic, 0, key, value, resultHeaders)).get();
        writer
            .send(
                new ProducerRecord<>(
                    positionTopic.name(), 0, topic.getBytes(UTF_8), value, headers))
            .get();
      }
      runWithoutSecondBroker(List.of(writer::commitTransaction));
      writer.beginTransaction();
      byte[] lastResult = ResultJson.encodeResult(results.getLast());
      writer.send(new ProducerRecord<>(topic, 0, key, lastResult, resultHeaders)).get();
      writer.abortTransaction();
    }

    // The first run stores no position, so the second checks the same offsets.
    assertThat(runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 3))).errors())
        .contains("aborted 2 results");
    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).isEqualTo(EVENT_IDS);
  }

  @Test
  void repeatsNoAbortedResultThatIsCommittedInAnAddedPartition() throws Exception {
    String topic = outputTopic + "0";
    TopicPartition position = new TopicPartition(createExportTopics(topic, 1).name(), 0);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    Headers earlierHeaders = readRecords(List.of(position)).getLast().headers();
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      writer.send(createResultRecord(topic, 0, results.get(1))).get();
      writer.abortTransaction();
    }
    TopicPartition addedPartition = addPartitionOfStream(topic);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 2)));
    // The other shards were ahead, so their position precedes the abort.
    int otherShardMask = 0xff ^ (1 << computeStreamHash() % 8);
    sendPosition(
        position, topic + "\0\1\2" + (char) otherShardMask, results.get(2), earlierHeaders);
    moveTopic(topic, 1);

    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(readIds(topic)).containsExactly(0L);
    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void writesAnAbortedResultAgainInAPartitionThatThePositionLacks() throws Exception {
    String topic = outputTopic + "0";
    TopicPartition position = new TopicPartition(createExportTopics(topic, 1).name(), 0);
    runSuccessfully(listTopicArguments(topic, "--count=" + (firstOffset + 1)));
    TopicPartition addedPartition = addPartitionOfStream(topic);
    // A lost commit marker and a later abort leave an aborted result with a committed position.
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic)) {
      writer.beginTransaction();
      writer.send(createResultRecord(topic, addedPartition.partition(), results.get(1))).get();
      writer.abortTransaction();
    }
    sendPosition(
        position, topic, results.get(1), readRecords(List.of(position)).getLast().headers());
    moveTopic(topic, 2);

    runSuccessfully(listTopicArguments(topic, getCountOption()));

    assertThat(listEventIds(readValues(List.of(addedPartition)))).containsExactly(1L, 2L, 3L);
  }

  /** Adds partitions on the first broker until the results' stream has a new one. */
  private TopicPartition addPartitionOfStream(String topic) throws Exception {
    int partitionCount = 2;
    while (computeStreamHash() % partitionCount == 0) {
      partitionCount++;
    }
    var brokerIds = Collections.nCopies(partitionCount - 1, List.of(1));
    admin
        .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount, brokerIds)))
        .all()
        .get();
    TopicPartition partition = new TopicPartition(topic, computeStreamHash() % partitionCount);
    waitForTransactionMarkers(List.of(partition));
    return partition;
  }

  private int computeStreamHash() {
    return Utils.toPositive(Utils.murmur2(results.getFirst().stream().getBytes(UTF_8)));
  }

  /** The record has the headers of the first exported result. */
  private static ProducerRecord<byte[], byte[]> createResultRecord(
      String topic, int partition, Result result) {
    return new ProducerRecord<>(
        topic,
        partition,
        result.stream().getBytes(UTF_8),
        ResultJson.encodeResult(result),
        readRecords(List.of(new TopicPartition(topic, 0))).getFirst().headers());
  }

  private static void sendPosition(
      TopicPartition position, String key, Result lastResult, Headers headers) throws Exception {
    byte[] value = ResultJson.encodeResult(lastResult);
    try (var writer = createInitializedProducer(position.topic())) {
      writer.beginTransaction();
      writer
          .send(new ProducerRecord<>(position.topic(), 0, key.getBytes(ISO_8859_1), value, headers))
          .get();
      writer.commitTransaction();
    }
  }

  @Test
  void keepsCommittedResultsThatTheFencingOfAMigrationAborts() throws Exception {
    String topic = outputTopic + "0";
    try (var writer = beginTransaction(topic, "", 1, List.of())) {
      runWithoutSecondBroker(List.of(writer::commitTransaction));
      writer.beginTransaction();
      writer.send(new ProducerRecord<>(topic, ResultJson.encodeResult(results.getLast()))).get();

      assertThat(runSuccessfully(listTopicArguments(topic, "--migrate")).errors())
          .contains("aborted 2 results");
    }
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

  /** With another state directory, the second process has other transactional ids. */
  @ParameterizedTest
  @ValueSource(strings = {"state", "other"})
  void joinsAnEventOnceAlthoughAnAbortMarkerIsLost(String secondStateName) throws Exception {
    // The kill must precede the commit.
    Files.writeString(
        propertiesFile, "commit.interval.ms=3000\ntransaction.timeout.ms=120000\n", APPEND);
    try (var _ = startJoin();
        var uncommitted = createConsumer("read_uncommitted")) {
      waitForCounter("partitions", 1);
      for (String topic : admin.listTopics().names().get()) {
        if (topic.startsWith(applicationId)) {
          moveTopic(topic, 1);
        }
      }
      moveTopic(labelledTopic, 2);
      sendScoredEvent(0, "kiel", 1, 0.5);
      sendLabel(0, null, 1, 1);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  uncommitted.endOffsets(listPartitions(labelledTopic)).values().stream()
                      .anyMatch(offset -> offset > 0));
    }
    // This call fails if the client still has the address of an earlier second broker.
    List<String> transactionalIds =
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() -> admin.listTransactions().all().get(), _ -> true)
            .stream()
            .map(TransactionListing::transactionalId)
            .filter(id -> id.startsWith(applicationId))
            .toList();
    runWithoutSecondBroker(
        List.of(() -> Futures.getUnchecked(admin.fenceProducers(transactionalIds).all())));

    // The fencing has initialized the ids, so their coordinator no longer has the outcome.
    try (var join = startJoinWithState(secondStateName, "1h", "--skip-deleted")) {
      waitForCounter("labelled_events", 1);
      waitForTransactionMarkers(listPartitions(labelledTopic));
      stopJoin(join);
    }

    assertThat(logFile).content().contains("its outcome is unknown");
    // A hanging transaction blocks the read.
    await().untilAsserted(() -> assertThat(readValues(listPartitions(labelledTopic))).hasSize(1));
  }

  /** Two repairs are interrupted after the initialization has erased their outcomes. */
  @Test
  void endsEachHangingTransactionOfTheJoinWithItsOutcome() throws Exception {
    List<String> transactionalIds = loseMarkers(true, true, false, false);
    interruptRepair(transactionalIds.get(1));
    interruptRepair(transactionalIds.get(3));

    try (var _ = startJoin()) {
      waitForTransactionMarkers(listPartitions(labelledTopic));
    }

    assertThat(readIds(labelledTopic)).containsExactly(0L, 1L);
  }

  @Test
  void reportsACommitThatItCannotRepair() throws Exception {
    List<String> transactionalIds = loseMarkers(true, true);
    createInitializedProducer(transactionalIds.getFirst()).close();
    interruptRepair(transactionalIds.getLast());
    // Kafka aborts the transaction of a repair whose process is killed.
    try (var writer = createInitializedProducer(transactionalIds.getLast())) {
      writer.beginTransaction();
      writer.send(createLabelledRecord(2)).get();
      writer.abortTransaction();
    }

    assertLossIsReported(transactionalIds.getFirst(), "its outcome is unknown");
    assertLossIsReported(transactionalIds.getLast(), "has aborted committed records");
    waitForTransactionMarkers(listPartitions(labelledTopic));
    assertThat(readIds(labelledTopic)).isEmpty();
  }

  /** Each start fails until one skips the loss. */
  private void assertLossIsReported(String transactionalId, String expectedText) throws Exception {
    for (boolean skipsLosses : List.of(false, false, true)) {
      try (var writer = createJoinProducer(admin, transactionalId, createOutcomes(skipsLosses))) {
        if (skipsLosses) {
          writer.initTransactions();
        } else {
          assertThatThrownBy(writer::initTransactions)
              .hasMessageContainingAll(transactionalId, expectedText, "--skip-deleted");
        }
      }
    }
    try (var writer = createJoinProducer(admin, transactionalId, createOutcomes(false))) {
      writer.initTransactions();
    }
  }

  /** Returns the transactional ids. Each has written its index as an event id. */
  private List<String> loseMarkers(boolean... areCommitted) throws Exception {
    moveTopic(labelledTopic, 2);
    List<String> transactionalIds = new ArrayList<>();
    List<Runnable> endings = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      for (int index = 0; index < areCommitted.length; index++) {
        transactionalIds.add(applicationId + "-" + UUID.randomUUID() + "-1");
        var writer = closer.register(createInitializedProducer(transactionalIds.getLast()));
        writer.beginTransaction();
        writer.send(createLabelledRecord(index)).get();
        endings.add(areCommitted[index] ? writer::commitTransaction : writer::abortTransaction);
      }
      runWithoutSecondBroker(endings);
    }
    return transactionalIds;
  }

  /** Ends the repair at its first request after the initialization. */
  private void interruptRepair(String transactionalId) throws Exception {
    try (Admin failing =
            new ForwardingAdmin(Map.of("bootstrap.servers", broker.address())) {
              @Override
              public DescribeTransactionsResult describeTransactions(
                  Collection<String> ids, DescribeTransactionsOptions options) {
                if (fetchTransactionState(transactionalId) == TransactionState.EMPTY) {
                  throw new IllegalStateException("interrupted");
                }
                return super.describeTransactions(ids, options);
              }
            };
        var writer = createJoinProducer(failing, transactionalId, createOutcomes(false))) {
      assertThatThrownBy(writer::initTransactions).hasMessage("interrupted");
    }
  }

  @Test
  void keepsACommitOfTheJoinsProducerIfItsNextTransactionIsAborted() throws Exception {
    assertCommitSurvivesNextAbort(admin);
  }

  @Test
  void keepsTheJoinsGroupOffsetWhoseCommitMarkerIsLost() throws Exception {
    TopicPartition partition = new TopicPartition(inputTopic, 0);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "group.id", applicationId);
    moveTopic("__consumer_offsets", 2);
    try (var member =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      commitDuringOutageThenAbort(
          admin,
          (writer, offset) ->
              writer.sendOffsetsToTransaction(
                  Map.of(partition, new OffsetAndMetadata(offset)), member.groupMetadata()));

      assertThat(member.committed(Set.of(partition)))
          .containsEntry(partition, new OffsetAndMetadata(1));
    } finally {
      moveTopic("__consumer_offsets", 1);
    }
  }

  @Test
  void reportsACommitThatIsInFlightWhileTheJoinsProducerStarts() throws Exception {
    moveTopic(labelledTopic, 2);
    DescribeTransactionsResult ongoing;
    try (var writer = createInitializedProducer(applicationId)) {
      writer.beginTransaction();
      writer.send(createLabelledRecord(1)).get();
      ongoing = admin.describeTransactions(List.of(applicationId));
      ongoing.all().get();
      runWithoutSecondBroker(List.of(writer::commitTransaction));
    }

    // Until the initialization, the producer gets the response that preceded the commit.
    try (Admin delayed =
            new ForwardingAdmin(Map.of("bootstrap.servers", broker.address())) {
              @Override
              public DescribeTransactionsResult describeTransactions(
                  Collection<String> ids, DescribeTransactionsOptions options) {
                return isJoinTransactionCommitted()
                    ? ongoing
                    : super.describeTransactions(ids, options);
              }
            };
        var writer = createJoinProducer(delayed)) {
      assertThatThrownBy(writer::initTransactions).hasMessageContaining("its outcome is unknown");
    }
  }

  private void assertCommitSurvivesNextAbort(Admin joinAdmin) throws Exception {
    moveTopic(labelledTopic, 2);

    commitDuringOutageThenAbort(
        joinAdmin,
        (writer, eventId) -> Futures.getUnchecked(writer.send(createLabelledRecord(eventId))));

    assertThat(readIds(labelledTopic)).containsExactly(1L);
  }

  /** {@code writeTransaction} gets 1 for the committed transaction, and 2 for the aborted one. */
  private void commitDuringOutageThenAbort(
      Admin joinAdmin, ObjIntConsumer<MarkerCheckingProducer> writeTransaction) throws Exception {
    try (var writer = createJoinProducer(joinAdmin)) {
      writer.initTransactions();
      writer.beginTransaction();
      writeTransaction.accept(writer, 1);
      FutureTask<Boolean> commit = new FutureTask<>(writer::commitTransaction, true);
      runWithoutSecondBroker(
          List.of(
              () -> Thread.startVirtualThread(commit),
              () -> await().atMost(TIMEOUT).until(this::isJoinTransactionCommitted)));
      commit.get();
      writer.beginTransaction();
      writeTransaction.accept(writer, 2);
      writer.abortTransaction();
    }
  }

  private boolean isJoinTransactionCommitted() {
    return fetchTransactionState(applicationId) == TransactionState.COMPLETE_COMMIT;
  }

  @Test
  void takesOverTheShardsOfAnImportThatReachesOnlySomeBrokers() throws Exception {
    moveTopic(inputTopic, 2);
    Object[] arguments = listImportArguments("--producer-id=" + inputTopic);
    // No broker listens on that address. Without an entry, the JDK would use 127.0.0.1.
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    ProcessBuilder isolatedImport =
        JavaProcess.createProcessBuilder(
                List.of("-Xmx1g", "-Djdk.net.hosts.file=" + hostsFile),
                Main.class.getName(),
                List.of(arguments))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    try (var importer = MonitoredProcess.startCommand(arguments)) {
      importer.waitForMetric("shards", "8");
      try (var _ = new JavaProcess(isolatedImport.start())) {
        importer.waitForMetric("shards", "4");
        sendEvent(1, 0);

        await()
            .atMost(Duration.ofSeconds(15))
            .until(() -> importer.fetchMetric("records_total") == 1);
      }
    }
  }

  @Test
  void listsOffsetsAfterTheCachedLeaderStopsAnswering() throws Exception {
    moveTopic(inputTopic, 2);
    moveTopic(inputTopic, 2, 1);
    sendEvent(0, 0);
    // The first timeout refreshes the metadata before Kafka fences the broker.
    var kafka =
        new KafkaClients(Map.of("bootstrap.servers", broker.address(), "request.timeout.ms", 3000));
    try (Admin client = kafka.createAdmin()) {
      Callable<List<Long>> fetchEndOffsets =
          () ->
              KafkaClients.fetchOffsets(
                  client, inputTopic, 1, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
      assertThat(fetchEndOffsets.call()).containsExactly(1L);
      sendSignal(secondBroker.process(), "STOP");
      try {
        assertThat(fetchEndOffsets.call()).containsExactly(1L);
      } finally {
        sendSignal(secondBroker.process(), "CONT");
      }
    }
  }

  @Test
  void continuesAnExportWhoseLeaderStopsAnswering() throws Exception {
    String topic = outputTopic + "0";
    createExportTopics(topic, 1);
    waitForTransactionMarkers(List.of(new TopicPartition(topic, 0)));
    moveTopic(topic, 2, 1);
    String logOption = "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient=info";
    Object[] arguments = listArguments("export", topic, "--subscription=" + topic);
    try (var _ = JavaProcess.startCommandWithOption(logFile, logOption, arguments)) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(topic) == firstOffset + 4);
      sendSignal(secondBroker.process(), "STOP");
      try {
        produceEvents(1, ByteString.EMPTY);
        await().atMost(TIMEOUT).until(() -> cluster.getPosition(topic) == firstOffset + 5);
      } finally {
        sendSignal(secondBroker.process(), "CONT");
      }
    }

    // Unlike the elapsed time, this does not depend on the machine's load.
    assertThat(logFile)
        .content()
        .containsPattern("PRODUCE request .*request timeout: 10000ms")
        .doesNotContain("request timeout: 30000ms");
  }

  /** An open transaction leaves unread records, whose end the import validates too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAnImportAfterItsBootstrapServerHasFailed(boolean hasBacklog) throws Exception {
    moveTopic(inputTopic, 2);
    moveTopic(inputTopic, 2, 1);
    Object[] arguments =
        Stream.of(listImportArguments())
            .map(argument -> argument.toString().replace(broker.address(), secondBroker.address()))
            .toArray();
    sendEvent(0, 0);
    try (var transactional = createTransactionalProducer()) {
      transactional.beginTransaction();
      if (hasBacklog) {
        transactional.send(createRecord(0, 1)).get();
      }
      try (var importer =
          MonitoredProcess.startCommand(
              ObjectArrays.concat(arguments, "--producer-id=" + inputTopic))) {
        importer.waitForMetric("records_total", "1");
        secondBroker.shutDown();
        transactional.send(createRecord(0, 2)).get();
        transactional.commitTransaction();

        importer.waitForMetric("records_total", hasBacklog ? "3" : "2");
      }
    }
  }

  @Test
  void continuesAnImportWhoseNewLeaderFailsDuringTheEpochCheck() throws Exception {
    Files.writeString(propertiesFile, "fetch.max.wait.ms=9000\n");
    moveTopic(inputTopic, 1);
    sendEvent(0, 0);
    try (var importer =
        MonitoredProcess.startCommand(
            listImportArguments(
                "--producer-id=" + inputTopic, "--kafka-config=" + propertiesFile))) {
      importer.waitForMetric("records_total", "1");
      moveTopic(inputTopic, 2);
      moveTopic(inputTopic, 2, 1);
      Thread.sleep(Duration.ofSeconds(2)); // The import sends a fetch to the new leader.
      // The response waits in the import's socket until that leader is dead, but not yet replaced.
      sendSignal(importer.process(), "STOP");
      sendEvent(0, 1);
      assertThat(readRecords(List.of(new TopicPartition(inputTopic, 0)))).hasSize(2);
      secondBroker.close();
      sendSignal(importer.process(), "CONT");

      importer.waitForMetric("records_total", "2");
    }
  }

  private static void abortResultOfOtherExport(String topic, Result result, List<Header> headers)
      throws Exception {
    byte[] key = result.stream().getBytes(UTF_8);
    var record = new ProducerRecord<>(topic, 0, key, ResultJson.encodeResult(result), headers);
    record.headers().add("ecstream.position", "other".getBytes(UTF_8));
    try (var writer = createInitializedProducer("ecstream-export:" + topic + ":other")) {
      writer.beginTransaction();
      writer.send(record).get();
      writer.abortTransaction();
    }
  }

  private static void waitForTransactionMarkers(List<TopicPartition> partitions) {
    try (var committed = createConsumer("read_committed");
        var uncommitted = createConsumer("read_uncommitted")) {
      await()
          .atMost(TIMEOUT)
          .until(() -> committed.endOffsets(partitions).equals(uncommitted.endOffsets(partitions)));
    }
  }

  /** Creates a subscription, and {@code topic} on the second broker. Returns the position topic. */
  private NewTopic createExportTopics(String topic, int positionBrokerId, String... filterOptions)
      throws Exception {
    runSuccessfully(
        Stream.concat(
                Stream.of("subscription", "create", cluster.getConfigOption(), topic),
                Stream.of(filterOptions))
            .toArray());
    runSuccessfully(
        "consume", cluster.getConfigOption(), "--subscription", topic, "--count", firstOffset);
    NewTopic positionTopic =
        new NewTopic(topic + ".position", Map.of(0, List.of(positionBrokerId)))
            .configs(Map.of("cleanup.policy", "compact"));
    admin
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2))), positionTopic))
        .all()
        .get();
    return positionTopic;
  }

  /** Creates {@code topic} on the second broker. Commits one result, and writes two more. */
  private KafkaProducer<byte[], byte[]> beginTransaction(
      String topic, String idSuffix, int positionBrokerId) throws Exception {
    return beginTransaction(topic, idSuffix, positionBrokerId, listOwnerHeaders(topic));
  }

  private KafkaProducer<byte[], byte[]> beginTransaction(
      String topic, String idSuffix, int positionBrokerId, List<Header> headers) throws Exception {
    NewTopic positionTopic = createExportTopics(topic, positionBrokerId);
    var writer = createInitializedProducer("ecstream-export:" + topic + ":" + topic + idSuffix);
    // The position covers all shards, and has a writer limit of 2.
    byte[] positionKey = (topic + "\0\1\2\u00ff").getBytes(ISO_8859_1);
    for (List<Result> part : List.of(results.subList(0, 1), results.subList(1, 3))) {
      writer.beginTransaction();
      for (Result result : part) {
        byte[] key = result.stream().getBytes(UTF_8);
        writer
            .send(new ProducerRecord<>(topic, null, key, ResultJson.encodeResult(result), headers))
            .get();
      }
      byte[] position = ResultJson.encodeResult(part.getLast());
      writer
          .send(new ProducerRecord<>(positionTopic.name(), null, positionKey, position, headers))
          .get();
      if (part.size() == 1) {
        writer.commitTransaction();
      }
    }
    return writer;
  }

  private String getCountOption() {
    return "--count=" + (firstOffset + EVENT_IDS.size());
  }

  private static Object[] listTopicArguments(String topic, String option) {
    return listArguments("export", topic, "--subscription=" + topic, option);
  }

  private static List<Long> readIds(String topic) throws IOException {
    return listEventIds(readValues(List.of(new TopicPartition(topic, 0))));
  }
}
