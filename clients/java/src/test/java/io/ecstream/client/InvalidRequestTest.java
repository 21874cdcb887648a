package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One source finds a request invalid, while an attempt at another can still commit (P2). */
@Timeout(60)
class InvalidRequestTest {
  private final FakeOrder order = new FakeOrder();
  private final FakeSource delaying = new FakeSource(order);
  private final FakeSource rejecting = new FakeSource(order);
  private final Producer producer;

  InvalidRequestTest() throws Exception {
    delaying.ignoredSequence = 0;
    rejecting.ignoredSequence = 0;
    rejecting.invalidSequence = 0;
    rejecting.isHealthy = false;
    delaying.start();
    rejecting.start();
    producer =
        Producer.open(
            new ClientConfig(List.of(delaying.getAddress(), rejecting.getAddress()), List.of()),
            "p",
            ProducerOptions.DEFAULTS.withPreferredSourceIndex(0));
  }

  @AfterEach
  void stopAll() {
    delaying.close();
    rejecting.close();
    ProducerTest.closeProducer(producer);
  }

  @Test
  void anAttemptOnAnEndedCallCannotCommitAfterTheFailure() throws Exception {
    CompletableFuture<Long> future = sendAndEndCall(0);
    startRejecting();

    assertThatThrownBy(producer::flush)
        .isExactlyInstanceOf(ClientException.class)
        .hasMessageContainingAll("x is infinite", "from sequence 0 on were not committed");
    delaying.ignoredRequests.forEach(order::applyRequest);

    assertThat(future).isCompletedExceptionally();
    assertThat(order.getEventIds()).isEmpty();
  }

  @Test
  void anAttemptThatCommittedWithoutAnAnswerCompletesItsFuture() throws Exception {
    CompletableFuture<Long> committed = sendAndEndCall(0);
    CompletableFuture<Long> uncommitted = producer.send(Event.createUnlabelled("s", 1, 1));
    order.applyRequest(delaying.ignoredRequests.remove());
    startRejecting();

    assertThatThrownBy(producer::flush)
        .hasMessageContaining("from sequence 1 on were not committed");
    assertThat(committed.get()).isEqualTo(1);
    assertThatThrownBy(uncommitted::get).hasCauseExactlyInstanceOf(ClientException.class);
    assertThat(producer.getCommittedSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 60_000})
  void flushThrowsOnlyAfterEveryFutureHasFailed(long timeoutMillis) throws Exception {
    CountDownLatch flushEnd = new CountDownLatch(1);
    CompletableFuture<Long> unused =
        sendAndEndCall(0)
            .whenComplete(
                (sequence, failure) -> {
                  var unusedIsFlushed =
                      Uninterruptibles.awaitUninterruptibly(flushEnd, 1, TimeUnit.SECONDS);
                });
    CompletableFuture<Long> second = producer.send(Event.createUnlabelled("s", 1, 1));
    startRejecting();

    assertThatThrownBy(
            () -> {
              while (!producer.flush(Duration.ofMillis(timeoutMillis))) {}
            })
        .hasMessageContaining("x is infinite");
    boolean hasFailed = second.isCompletedExceptionally();
    flushEnd.countDown();

    assertThat(hasFailed).isTrue();
  }

  private CompletableFuture<Long> sendAndEndCall(long eventId) throws InterruptedException {
    CompletableFuture<Long> future = producer.send(Event.createUnlabelled("s", eventId, 1));
    await().until(() -> !delaying.ignoredRequests.isEmpty());
    delaying.kill();
    return future;
  }

  private void startRejecting() {
    rejecting.ignoredSequence = Long.MAX_VALUE;
    rejecting.isHealthy = true;
  }
}
