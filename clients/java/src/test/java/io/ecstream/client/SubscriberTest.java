package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.v1.SubscribeRequest;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SubscriberTest {
  private static final SubscriptionPart SHARD = new SubscriptionPart("default", List.of(0), 1);

  private final FakeSink first = new FakeSink();
  private final FakeSink second = new FakeSink();
  private final List<FakeSink> sinks = List.of(first, second);
  private final ClientConfig config;

  SubscriberTest() throws IOException {
    first.start();
    second.start();
    config = new ClientConfig(List.of(), List.of(first.getAddress(), second.getAddress()));
  }

  @AfterEach
  void stopSinks() {
    sinks.forEach(FakeSink::close);
  }

  @Test
  void startsAtTheCommittedPosition() throws Exception {
    sinks.forEach(sink -> sink.position = 198);
    setEndOffset(200);
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      assertThat(subscriber.getNextOffset()).isEqualTo(198);
      assertThat(subscriber.poll(Duration.ofMinutes(1)).get(0))
          .containsExactly(
              new Result(198, 1, 8, "Köln", 198, 1, 99),
              new Result(199, 1, 8, "Köln", 199, 1, 99.5));
      assertThat(subscriber.poll(Duration.ofMillis(20))).isEmpty();
    }
  }

  @Test
  void continuesAtItsOffsetThroughEveryKindOfFault() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      readUntil(subscriber, 250);
      first.isUnresponsive = true;
      readUntil(subscriber, 520);
      first.isUnresponsive = false;
      second.isHealthy = false;
      readUntil(subscriber, 777);
      second.isHealthy = true;
      first.kill();
      readUntil(subscriber, 1_000);
      second.kill();
      first.start();
      readUntil(subscriber, 1_234);
      assertThat(subscriber.getFailoverCount()).isPositive();
    }
  }

  @Test
  void aCommitOnAnExpiredSubscriptionThrowsOffsetReleased() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      readUntil(subscriber, 100);
      sinks.forEach(sink -> sink.retainedOffset = 200);

      assertThatThrownBy(() -> subscriber.commit(100)).isInstanceOf(OffsetReleasedException.class);
    }
  }

  @Test
  void namesItsCreationTokenAfterAFailover() throws Exception {
    second.kill();
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      readUntil(subscriber, 100);
      first.kill();
      second.start();
      readUntil(subscriber, 200);
    }
    assertThat(second.subscribeRequests)
        .isNotEmpty()
        .allMatch(request -> request.getExpectedCreationToken() == FakeSink.CREATION_TOKEN);
  }

  @Test
  void aSlowReaderHoldsBackTheSink() throws Exception {
    sinks.forEach(sink -> sink.stream = "s".repeat(1_000));
    setEndOffset(60_000);
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      await()
          .during(Duration.ofSeconds(2))
          .until(() -> first.sentEventCount.get() + second.sentEventCount.get() < 40_000);
      readUntil(subscriber, 60_000);
    }
  }

  @Test
  void reportsAnExpiryIfItsSinkWasReplacedWhileTheQueueWasFull() throws Exception {
    first.stream = "s".repeat(1_000);
    first.endOffset = 60_000;
    second.retainedOffset = 60_000;
    sinks.forEach(sink -> sink.activeAddresses = List.of(second.getAddress()));
    ClientConfig oneSink = new ClientConfig(List.of(), List.of(first.getAddress()));
    try (Subscriber subscriber = Subscriber.open(oneSink, "default")) {
      await().atMost(Duration.ofSeconds(40)).until(() -> second.listCallCount.get() > 0);
      first.kill();

      assertThatThrownBy(() -> subscriber.commit(0)).isInstanceOf(OffsetReleasedException.class);
      assertThatThrownBy(() -> readUntil(subscriber, 60_000))
          .isInstanceOf(OffsetReleasedException.class);
    }
  }

  @Test
  void learnsTheOtherSinkAndChangesToStripesAtAHighRate() throws Exception {
    for (FakeSink sink : sinks) {
      sink.stream = "s".repeat(1_000);
      sink.pairAddresses = config.sinkAddresses();
    }
    ClientConfig oneSink = new ClientConfig(List.of(), List.of(first.getAddress()));
    try (Subscriber subscriber = Subscriber.open(oneSink, "default")) {
      while (second.subscribeRequests.stream()
          .noneMatch(request -> request.getStripeIndex() == 3)) {
        readUntil(subscriber, subscriber.getNextOffset() + 10_000);
      }
      first.kill();
      readUntil(subscriber, subscriber.getNextOffset() + 40_000);
      subscriber.commit(subscriber.getNextOffset());

      assertThat(second.committedOffsets).contains(subscriber.getNextOffset());
    }
  }

  @Test
  void reportsAGapAfterTheResultsBeforeIt() throws Exception {
    sinks.forEach(sink -> sink.skippedOffset = 100);
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      readUntil(subscriber, 100);
      setEndOffset(200);

      assertThatThrownBy(() -> subscriber.poll(Duration.ofMinutes(1)))
          .hasMessageContaining("sent offset 101, expected 100");
    }
  }

  @Test
  void reportsAnUnknownSubscription() {
    assertThatThrownBy(() -> Subscriber.open(config, "other"))
        .isInstanceOf(UnknownSubscriptionException.class)
        .hasMessageContaining("'other'");
  }

  @Test
  void outlivesARejectionByOneSink() throws Exception {
    first.retainedOffset = 50;
    second.isUnresponsive = true;
    try (NodeChannels channels = new NodeChannels("sink", config.sinkAddresses(), config)) {
      SubscribeSession session =
          new SubscribeSession(
              channels,
              SubscribeRequest.newBuilder().setSubscription("default").setFirstOffset(10).build());

      // The session gets no tick, so the second sink's call cannot time out.
      channels.executeAndWait(session::pollReceiver);
      await().until(() -> session.getProblem().contains("OUT_OF_RANGE"));
      second.isUnresponsive = false;

      assertThat(session.getAcceptance().get().getFirstOffset()).isEqualTo(10);
    }
  }

  @Test
  void fetchesFromWhicheverSinkHasTheResults() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      for (int step = 1; step <= 6; step++) {
        sinks.get(step % 2).endOffset = 130L * step;
        verifyResultsUntil(subscriber, 130L * step);
      }
    }
  }

  @Test
  void dropsTheDuplicatesFromSinksThatSendNoNotices() throws Exception {
    sinks.forEach(sink -> sink.ignoresNoticesOnly = true);
    first.endOffset = 130;
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      verifyResultsUntil(subscriber, 130);
      second.endOffset = 1_000;
      verifyResultsUntil(subscriber, 1_000);
      readUntil(subscriber, 2_000);
    }
  }

  @Test
  void reportsAnOffsetThatNoSinkRetains() {
    sinks.forEach(sink -> sink.retainedOffset = 50);

    assertThatThrownBy(() -> Subscriber.open(config, "default", 10))
        .isInstanceOf(OffsetReleasedException.class)
        .hasMessageContaining("first retained offset is 50");
  }

  @Test
  void coalescesCommitsAndRetriesThemOnAnotherSink() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      readUntil(subscriber, 100);
      first.isUnresponsive = true;
      var futures = LongStream.range(1, 100).mapToObj(subscriber::commitAsync).toList();
      subscriber.commit(100);

      await().until(() -> futures.stream().allMatch(CompletableFuture::isDone));
      assertThat(second.committedOffsets).endsWith(100L).hasSizeLessThan(50);
      assertThatThrownBy(() -> subscriber.commit(101)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void returnsNoQueuedResultAfterACommitHasFoundTheFence() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, SHARD, 0, "")) {
      readUntil(subscriber, 100);
      setEndOffset(200);
      sinks.forEach(sink -> sink.isReaderFenced = true);

      assertThatThrownBy(() -> subscriber.commit(100))
          .isInstanceOf(SubscriberFencedException.class);
      assertThatThrownBy(() -> subscriber.poll(Duration.ofMinutes(1)))
          .isInstanceOf(SubscriberFencedException.class);
    }
  }

  @Test
  void findsTheFenceWithoutACommitWhileItsQueueIsFull() throws Exception {
    sinks.forEach(sink -> sink.stream = "s".repeat(1000));
    setEndOffset(Long.MAX_VALUE / 2);
    try (Subscriber subscriber = Subscriber.open(config, SHARD, 0, "")) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sinks.stream().anyMatch(sink -> sink.committedOffsets.contains(0L)));
      sinks.forEach(sink -> sink.isReaderFenced = true);

      // Each poll frees the queue, so the next one waits until it is full again.
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> subscriber.poll(Duration.ZERO))
                      .isInstanceOf(SubscriberFencedException.class));
    }
  }

  @Test
  void aSharedIoThreadKeepsNoClosedSubscriber() throws Exception {
    List<Subscriber> others = new ArrayList<>();
    try {
      while (others.size() < IoThread.MAX_THREAD_COUNT) {
        others.add(Subscriber.open(config, "default"));
      }
      var closed = new WeakReference<>(openAndClose(config.withTimeout(Duration.ofHours(1))));

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                System.gc();
                return closed.get() == null;
              });
    } finally {
      others.forEach(Subscriber::close);
    }
  }

  private static Subscriber openAndClose(ClientConfig config) throws InterruptedException {
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      return subscriber;
    }
  }

  private void setEndOffset(long endOffset) {
    sinks.forEach(sink -> sink.endOffset = endOffset);
  }

  private void readUntil(Subscriber subscriber, long endOffset) throws InterruptedException {
    setEndOffset(endOffset);
    verifyResultsUntil(subscriber, endOffset);
  }

  private static void verifyResultsUntil(Subscriber subscriber, long endOffset)
      throws InterruptedException {
    long expectedId = subscriber.getNextOffset();
    while (expectedId < endOffset) {
      for (ResultColumns batch : subscriber.poll(Duration.ofSeconds(1))) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          assertThat(batch.getEventId(row)).isEqualTo(expectedId++);
        }
      }
    }
  }
}
