package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProducerTest {
  private final FakeOrder order = new FakeOrder();
  private final FakeSource first = new FakeSource(order);
  private final FakeSource second = new FakeSource(order);
  private final List<FakeSource> sources = List.of(first, second);
  private final ClientConfig config;
  private final Producer producer;

  ProducerTest() throws Exception {
    first.start();
    second.start();
    config = new ClientConfig(List.of(first.getAddress(), second.getAddress()), List.of());
    producer = Producer.open(config, "p", ProducerOptions.DEFAULTS.withPreferredSourceIndex(0));
  }

  @AfterEach
  void stopAll() {
    sources.forEach(FakeSource::close);
    closeProducer(producer);
  }

  /** Checks that close throws exactly if events are uncommitted. */
  static void closeProducer(Producer producer) {
    if (producer.getCommittedSequence() == producer.getNextSequence()) {
      producer.close(Duration.ZERO);
    } else {
      assertThatThrownBy(() -> producer.close(Duration.ZERO)).isInstanceOf(ClientException.class);
    }
  }

  @Test
  void commitsSingleAndBulkEventsInSubmissionOrder() throws Exception {
    List<CompletableFuture<Long>> futures = new ArrayList<>();
    for (long id = 0; id < 25; id++) {
      futures.add(producer.send(Event.createUnlabelled("s", id, 1)));
    }
    CompletableFuture<Long> bulk = producer.send(createEvents(25, 60));
    producer.flush();

    assertCommitted(60);
    assertThat(futures)
        .map(future -> future.getNow(-1L))
        .isEqualTo(LongStream.rangeClosed(1, 25).boxed().toList());
    assertThat(bulk).isCompletedWithValue(60L);
    assertThat(order.getRequests())
        .allMatch(request -> Columns.countEvents(request) <= FakeSource.MAX_REQUEST_EVENTS);
  }

  @Test
  void theCallbackOfTheLastFutureFindsTheWindowEmpty() throws Exception {
    try (Producer bounded =
        Producer.open(config, "p", ProducerOptions.DEFAULTS.withMaxWindowBytes(1))) {
      sources.forEach(source -> source.refusedSequence = 0);
      CompletableFuture<Boolean> isAccepted =
          bounded
              .send(createEvents(0, 5))
              .thenApply(sequence -> bounded.trySend(createEvents(5, 10)).isPresent());
      sources.forEach(source -> source.refusedSequence = Long.MAX_VALUE);

      assertThat(isAccepted.get()).isTrue();
    }
  }

  @Test
  void closeFailsIfNoSourceConfirmsTheAcknowledgedEvents() throws Exception {
    Producer idle = Producer.open(config, "p");
    idle.send(createEvents(0, 5)).get();
    sources.forEach(FakeSource::close);

    assertThatThrownBy(() -> idle.close(Duration.ofMillis(50)))
        .isInstanceOf(UnknownOutcomeException.class)
        .hasMessageContaining("has not confirmed");
  }

  @Test
  void readsEveryResponseOfABundle() throws Exception {
    second.close();
    first.bundledResponseCount = 2;

    assertThat(producer.send(createEvents(0, 30)).get()).isEqualTo(30);
  }

  @Test
  void bundlesWaitingRequestsUpToTheProtocolsLimit() throws Exception {
    second.close();

    producer.send(createEvents(0, 10_000)).get();

    assertThat(first.maxBundledCount).hasValue(31);
  }

  /** 27 requests of 10,000 bytes exceed 256 KiB. */
  @Test
  void closesABundleAt256KiB() throws Exception {
    second.close();
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (int id = 1000; id < 3000; id++) {
      builder.addEvent(Event.createUnlabelled("s", Integer.toString(id).repeat(250), 1));
    }

    producer.send(builder.takeColumns()).get();

    assertThat(first.maxBundledCount).hasValueBetween(1, 26);
  }

  @Test
  void sendsAPartialBatchWithoutAFlush() throws Exception {
    CompletableFuture<Long> bulk = producer.send(createEvents(0, 5));

    assertThat(producer.send(Event.createUnlabelled("s", 5, 1)).get()).isEqualTo(6);
    assertThat(bulk).isCompleted();
  }

  @Test
  void invalidEventsTakeNoSequenceNumber() throws Exception {
    assertThatThrownBy(() -> producer.send(Event.createLabelled("s", 9, 2, new double[1])))
        .isInstanceOf(InvalidEventException.class)
        .hasMessageContaining("label is 2.0");

    assertThat(producer.send(createEvents(0, 1)).get()).isEqualTo(1);
  }

  @Test
  void reopeningReturnsTheCommittedSequenceAndCursor() throws Exception {
    producer.send(createEvents(0, 15), count -> ByteString.copyFromUtf8("row " + count)).get();
    producer.send(createEvents(15, 30), ByteString.copyFromUtf8("end")).get();
    producer.send(createEvents(30, 31)).get();

    assertThat(order.getRequests())
        .map(request -> request.getCursor().toStringUtf8())
        .containsExactly("row 10", "row 15", "row 15", "end", "end");
    try (Producer successor = Producer.open(config, "p")) {
      assertThat(successor.getCommittedSequence()).isEqualTo(31);
      assertThat(successor.getCursor().toStringUtf8()).isEqualTo("end");
    }
  }

  @Test
  void lostAcknowledgementsCauseNoDuplicate() throws Exception {
    first.losesResponses = true;

    assertThat(producer.send(createEvents(0, 100)).get()).isEqualTo(100);
    assertCommitted(100);
  }

  @Test
  void refusalInTheMiddleOfTheWindowIsProbedAndThenResumed() throws Exception {
    sources.forEach(source -> source.refusedSequence = 500);
    CompletableFuture<Long> future = producer.send(createEvents(0, 10_000));
    await().until(() -> producer.getCommittedSequence() == 500);

    assertThat(producer.flush(Duration.ofMillis(500))).isFalse();
    // Resending the window even twice would exceed this.
    assertThat(first.requestCount.get() + second.requestCount.get()).isLessThan(2_500);
    assertThat(producer.getStatus().refusalCount()).isPositive();
    assertThat(producer.getStatus().problem()).contains("backlog is full");

    sources.forEach(source -> source.refusedSequence = Long.MAX_VALUE);
    assertThat(future.get()).isEqualTo(10_000);
    assertCommitted(10_000);
  }

  @Test
  void leavesAnUnresponsiveSourceAndReturnsWhenItRecovers() throws Exception {
    producer.send(createEvents(0, 10)).get();
    first.isUnresponsive = true;
    producer.send(createEvents(10, 20)).get();
    assertThat(producer.getStatus().failoverCount()).isPositive();

    first.isUnresponsive = false;
    int requestCount = first.requestCount.get();
    while (first.requestCount.get() <= requestCount + 1) {
      producer.send(createEvents(producer.getNextSequence(), producer.getNextSequence() + 1)).get();
    }
    assertCommitted(producer.getNextSequence());
  }

  @Test
  void leavesAnUnhealthySource() throws Exception {
    first.isHealthy = false;

    producer.send(createEvents(0, 50)).get();

    assertCommitted(50);
  }

  @Test
  void doesNotResendWhileEverySourceIsUnhealthy() throws Exception {
    sources.forEach(source -> source.isHealthy = false);
    CompletableFuture<Long> future = producer.send(createEvents(0, 1_000));

    assertThat(producer.flush(Duration.ofSeconds(1))).isFalse();
    assertThat(first.requestCount.get() + second.requestCount.get()).isLessThan(250);
    sources.forEach(source -> source.isHealthy = true);
    assertThat(future.get()).isEqualTo(1_000);
  }

  @Test
  void survivesRestartsOfBothSourcesUnderLoad() throws Exception {
    for (int round = 0; round < 6; round++) {
      FakeSource source = sources.get(round % 2);
      CompletableFuture<Long> future =
          producer.send(createEvents(round * 5_000L, (round + 1) * 5_000L));
      source.kill();
      future.get();
      source.start();
    }

    assertCommitted(30_000);
  }

  @Test
  void fencingCompletesFuturesByTheFinalSequence() throws Exception {
    List<CompletableFuture<Long>> futures = sendOneCommittedAndOneIgnoredRequest();
    Producer.open(config, "p").close();
    resumeSources();

    assertThat(futures.get(0).get()).isEqualTo(10);
    assertThatThrownBy(futures.get(1)::get)
        .hasCauseInstanceOf(ProducerFencedException.class)
        .hasMessageContaining("from sequence 10 on were not committed");
    assertThatThrownBy(() -> producer.send(createEvents(20, 21)))
        .isInstanceOf(ProducerFencedException.class);
  }

  @Test
  void fencingWithoutAFinalSequenceIsAnUnknownOutcome() throws Exception {
    List<CompletableFuture<Long>> futures = sendOneCommittedAndOneIgnoredRequest();
    Producer.open(config, "p").close();
    order.clearFinalSequences();
    resumeSources();

    assertThatThrownBy(futures.get(0)::get).hasCauseInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(producer::flush).isInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void closingWithUnansweredRequestsReportsAnUnknownOutcome() throws Exception {
    List<CompletableFuture<Long>> futures = sendOneCommittedAndOneIgnoredRequest();

    assertThatThrownBy(() -> producer.close(Duration.ofMillis(50)))
        .isInstanceOf(UnknownOutcomeException.class)
        .hasMessageContaining("from sequence 0 on is unknown");
    assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void everyConcurrentCloseAndFlushReportsUncommittedEvents() throws Exception {
    sendOneCommittedAndOneIgnoredRequest();
    List<FutureTask<?>> waiters =
        List.of(
            new FutureTask<>(() -> producer.flush(Duration.ofMinutes(5))),
            new FutureTask<>(() -> producer.close(Duration.ofMinutes(5)), true));
    for (FutureTask<?> waiter : waiters) {
      Thread thread = new Thread(waiter);
      thread.start();
      await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
    }

    assertThatThrownBy(() -> producer.close(Duration.ZERO))
        .isInstanceOf(UnknownOutcomeException.class);
    for (FutureTask<?> waiter : waiters) {
      assertThatThrownBy(waiter::get).hasCauseInstanceOf(UnknownOutcomeException.class);
    }
  }

  @Test
  void closeRepeatsAFailureThatAnotherCallHasThrown() throws Exception {
    sendOneCommittedAndOneIgnoredRequest();
    Producer.open(config, "p").close();
    resumeSources();

    assertThatThrownBy(
            () -> {
              try (Producer fenced = producer) {
                fenced.flush();
              }
            })
        .isInstanceOf(ProducerFencedException.class)
        .satisfies(
            failure ->
                assertThat(failure.getSuppressed())
                    .singleElement()
                    .isInstanceOf(ProducerFencedException.class));
  }

  @Test
  void aFullWindowAcceptsNothingUntilACommit() throws Exception {
    sources.forEach(source -> source.refusedSequence = 0);
    try (Producer bounded =
        Producer.open(config, "p", ProducerOptions.DEFAULTS.withMaxWindowBytes(100))) {
      assertThat(bounded.trySend(createEvents(0, 10))).isPresent();
      assertThat(bounded.trySend(createEvents(10, 20))).isEmpty();
      assertThat(bounded.trySend(Event.createUnlabelled("s", 10, 1))).isEmpty();

      sources.forEach(source -> source.refusedSequence = Long.MAX_VALUE);
      assertThat(bounded.send(createEvents(10, 20)).get()).isEqualTo(20);
    }
  }

  @Test
  void theWindowCountsPackedBytes() throws Exception {
    sources.forEach(source -> source.refusedSequence = 0);
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (int id = 0; id < FakeSource.MAX_REQUEST_EVENTS; id++) {
      builder.addEvent(Event.createUnlabelled("s".repeat(200), id, 1));
    }
    EventColumns events = builder.takeColumns();
    try (Producer bounded =
        Producer.open(
            config, "p", ProducerOptions.DEFAULTS.withMaxWindowBytes(events.getSerializedSize()))) {
      assertThat(bounded.trySend(events)).isPresent();
      assertThat(bounded.trySend(events)).isPresent();
      sources.forEach(source -> source.refusedSequence = Long.MAX_VALUE);
    }
  }

  @Test
  void opensThroughAnotherSourceAndNamesEverySourceOnTimeout() throws Exception {
    first.isUnresponsive = true;
    Producer.open(config, "p", ProducerOptions.DEFAULTS.withPreferredSourceIndex(0)).close();
    second.kill();

    assertThatThrownBy(() -> Producer.open(config.withTimeout(Duration.ofMillis(500)), "p"))
        .isInstanceOf(UnknownOutcomeException.class)
        .hasMessageContainingAll(first.getAddress(), second.getAddress());
  }

  private List<CompletableFuture<Long>> sendOneCommittedAndOneIgnoredRequest() throws Exception {
    for (FakeSource source : sources) {
      source.losesResponses = true;
      source.ignoredSequence = 10;
    }
    var futures = List.of(producer.send(createEvents(0, 10)), producer.send(createEvents(10, 20)));
    await().until(() -> order.getEventIds().size() == 10);
    return futures;
  }

  private void resumeSources() {
    for (FakeSource source : sources) {
      source.losesResponses = false;
      source.ignoredSequence = Long.MAX_VALUE;
    }
  }

  private void assertCommitted(long eventCount) {
    assertThat(order.getEventIds()).isEqualTo(LongStream.range(0, eventCount).boxed().toList());
  }

  private static EventColumns createEvents(long firstId, long endId) {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    LongStream.range(firstId, endId)
        .forEach(id -> builder.addEvent(Event.createUnlabelled("s", id, 1)));
    return builder.takeColumns();
  }
}
