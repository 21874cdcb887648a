package io.ecstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.AbandonedTransactions;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import io.ecstream.kafka.transaction.TransactionOutcomes;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ListTransactionsResult;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;

/** The join's transactions end while a partition has no leader, so Kafka omits their marker. */
class JoinLostMarkerTest extends SecondBrokerFixture {
  /** Two repairs are interrupted after the initialization has erased their outcomes. */
  @Test
  void endsEachHangingTransactionOfTheJoinWithItsOutcome() throws Exception {
    List<String> transactionalIds = loseMarkers(true, true, false, false);
    interruptRepair(transactionalIds.get(1));
    interruptRepair(transactionalIds.get(3));

    try (var _ = startJoin()) {
      waitForTransactionMarkers(listPartitions(labelledTopic));
    }

    assertThat(readLabelledIds()).containsExactly(0L, 1L);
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
    assertThat(readLabelledIds()).isEmpty();
  }

  /**
   * Kafka replaces a producer id after 32,767 transactions. Instead, the test stores the producer
   * id of another transactional id, and hides that from the listing.
   */
  @Test
  void reportsALostMarkerOfAReplacedProducerIdAfterARestart() throws Exception {
    long formerId = fetchProducerId(loseMarkers(true).getFirst());
    TransactionOutcomes outcomes = createOutcomes(false);
    String key = "producer/" + applicationId;
    try (var writer = createJoinProducer(admin)) {
      writer.initTransactions();
    }
    assertThat(readRecords(listPartitions(applicationId + "-inputs")))
        .extracting(record -> record.key() + record.value())
        .containsExactly(key + new String(encodeProducerId(fetchProducerId(applicationId)), UTF_8));
    try (var writer =
        new KafkaClients(Map.of("bootstrap.servers", broker.address())).createProducer()) {
      writer
          .send(
              new ProducerRecord<>(
                  applicationId + "-inputs", 0, key.getBytes(UTF_8), encodeProducerId(formerId)))
          .get();
    }
    String expectedText = "no longer knows its producer id " + formerId;

    for (int attempt = 0; attempt < 2; attempt++) {
      try (var writer = createJoinProducer(admin)) {
        assertThatThrownBy(writer::initTransactions).hasMessageContaining(expectedText);
      }
    }
    try (Admin forgetting =
        new ForwardingAdmin(Map.of("bootstrap.servers", broker.address())) {
          @Override
          public ListTransactionsResult listTransactions(ListTransactionsOptions options) {
            return super.listTransactions(options.filterProducerIds(List.of(Long.MAX_VALUE)));
          }
        }) {
      WrittenTopics topics = new WrittenTopics(forgetting, List.of(labelledTopic), _ -> {});
      var abandoned =
          new AbandonedTransactions(forgetting, topics, outcomes, applicationId, Map.of());
      abandoned.endTransactions();
      assertThatThrownBy(abandoned::endTransactions).hasMessageContaining(expectedText);
    }
  }

  private static long fetchProducerId(String transactionalId) throws Exception {
    var result = admin.describeTransactions(List.of(transactionalId));
    return result.description(transactionalId).get().producerId();
  }

  private static byte[] encodeProducerId(long producerId) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 1).putLong(producerId).array();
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

    assertThat(readLabelledIds()).containsExactly(1L);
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

  private List<Long> readLabelledIds() throws IOException {
    return listEventIds(readValues(List.of(new TopicPartition(labelledTopic, 0))));
  }
}
