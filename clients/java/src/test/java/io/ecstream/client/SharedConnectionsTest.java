package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.ProduceRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The producers of one configuration, which all prefer the first of two sources. */
@Timeout(60)
class SharedConnectionsTest {
  private final Map<String, FakeOrder> ordersByProducer = new ConcurrentHashMap<>();
  private final FakeSource first = new FakeSource(this::getOrder);
  private final FakeSource second = new FakeSource(this::getOrder);
  private final List<Producer> producers = new ArrayList<>();
  private final ClientConfig config;
  private long roundCount;

  SharedConnectionsTest() throws Exception {
    first.start();
    second.start();
    config = new ClientConfig(List.of(first.getAddress(), second.getAddress()), List.of());
  }

  @AfterEach
  void stopAll() {
    producers.forEach(ProducerTest::closeProducer);
    first.close();
    second.close();
  }

  @Test
  void manyProducersUseFewConnectionsAndThreadsUntilTheLastCloses() throws Exception {
    long earlierThreadCount = countIoThreads();
    openProducers(60, 3);
    sendFromEachProducer();

    assertThat(first.openConnectionCount).hasValue(3);
    assertThat(countIoThreads()).isLessThanOrEqualTo(earlierThreadCount + 3);
    assertThat(getOrder("p0").getRequests()).allMatch(request -> request.hasEvents());

    while (producers.size() > 1) {
      producers.remove(producers.size() - 1).close();
    }
    await().until(() -> first.openConnectionCount.get() == 1);
    sendFromEachProducer();
    producers.remove(0).close();
    await().until(() -> first.openConnectionCount.get() + second.openConnectionCount.get() == 0);
    await().until(() -> countIoThreads() <= earlierThreadCount);
  }

  @Test
  void everyProducerOfAConnectionSurvivesRestartsOfBothSources() throws Exception {
    openProducers(20, 1);
    for (FakeSource source : List.of(first, second)) {
      sendFromEachProducer();
      source.kill();
      sendFromEachProducer();
      source.start();
    }
    sendFromEachProducer();
  }

  @Test
  void theTimeoutsOfManyCallsReplaceTheirConnectionOnce() throws Exception {
    openProducers(20, 1);
    sendFromEachProducer();

    first.isUnresponsive = true;
    sendFromEachProducer();

    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(6))
        .until(() -> first.openConnectionCount.get() <= 3);
    first.isUnresponsive = false;
    second.kill();
    sendFromEachProducer();
  }

  @Test
  void theCallsOfIdleProducersLeaveAReplacedConnection() throws Exception {
    openProducers(5, 1);
    sendFromEachProducer();
    int earlierCount = first.acceptedConnectionCount.get();

    first.isUnresponsive = true;
    second.isUnresponsive = true;
    CompletableFuture<Long> future = producers.get(0).send(Event.createUnlabelled("s", 1, 1));
    await()
        .atMost(Duration.ofSeconds(25))
        .until(() -> first.acceptedConnectionCount.get() > earlierCount);
    first.isUnresponsive = false;
    second.isUnresponsive = false;

    assertThat(future.get()).isEqualTo(2);
    await().atMost(Duration.ofSeconds(25)).until(() -> first.openConnectionCount.get() == 1);
  }

  @Test
  void everyProducerOfAConnectionFollowsAChangeOfTheSources() throws Exception {
    try (FakeSource added = new FakeSource(this::getOrder)) {
      added.start();
      openProducers(20, 1);
      first.activeSources = createList(1, "first", Map.of("first", first, "second", second));
      second.activeSources = createList(1, "second", Map.of("first", first, "second", second));
      sendFromEachProducer();
      await().until(() -> second.openConnectionCount.get() == 1);

      added.activeSources = createList(2, "added", Map.of("added", added));
      second.activeSources = createList(2, "second", Map.of("added", added));
      first.activeSources = createList(2, "first", Map.of("added", added));

      await().until(() -> first.openConnectionCount.get() + second.openConnectionCount.get() == 0);
      sendFromEachProducer();
      assertThat(added.openConnectionCount).hasValue(1);
    }
  }

  @Test
  void aProducerOpensOnSharedConnectionsAfterTheRemovalOfTheFirstSource() throws Exception {
    first.activeSources = createList(1, "first", Map.of("first", first, "second", second));
    second.activeSources = createList(1, "second", Map.of("first", first, "second", second));
    openProducers(1, 1);
    sendFromEachProducer();
    first.activeSources = createList(2, "first", Map.of("second", second));
    second.activeSources = createList(2, "second", Map.of("second", second));
    await().until(() -> first.openConnectionCount.get() == 0);

    Producer later =
        Producer.open(config, "later", ProducerOptions.DEFAULTS.withMaxConnectionCount(1));
    producers.add(later);

    assertThat(later.send(Event.createUnlabelled("s", 0, 1)))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(1L);
    producers.remove(later);
    later.close();
    sendFromEachProducer();
  }

  @Test
  void aFencedProducerDoesNotStopTheOthersOfItsConnection() throws Exception {
    openProducers(2, 1);
    Producer fenced = producers.remove(1);
    producers.add(Producer.open(config, "p1", ProducerOptions.DEFAULTS.withMaxConnectionCount(1)));

    assertThat(fenced.send(Event.createUnlabelled("s", 7, 1)))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(ProducerFencedException.class);
    ProducerTest.closeProducer(fenced);

    sendFromEachProducer();
  }

  @Test
  void anExceptionInAProducersTickStopsOnlyThatProducer() throws Exception {
    ProducerChannels shared = ProducerChannels.acquireChannels(config, 1);
    try {
      NodeChannels channels = shared.getChannels();
      ProducerOwner owner =
          new ProducerOwner(new UnaryCaller(channels, config.timeout(), 0), "bad");
      ProduceSession session =
          new ProduceSession(shared, owner, ProduceRequest.getDefaultInstance(), 1, 1 << 20, 0);
      // Only ticks poll this session, and they open a call to a source that does not exist.
      channels.executeAndWait(
          () -> {
            session.replaceSources(List.of(7));
            shared.addSession(session);
          });
      openProducers(2, 1);

      await()
          .atMost(Duration.ofSeconds(25))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> session.getWindow().throwIfFailed())
                      .isInstanceOf(UnknownOutcomeException.class)
                      .hasMessageContaining("IndexOutOfBoundsException"));
      // Only the ticks of the later producers can find that their source is silent.
      first.isUnresponsive = true;
      sendFromEachProducer();
      first.isUnresponsive = false;
    } finally {
      shared.releaseChannels();
    }
  }

  private FakeOrder getOrder(String producerId) {
    return ordersByProducer.computeIfAbsent(producerId, id -> new FakeOrder());
  }

  private void openProducers(int producerCount, int maxConnectionCount)
      throws InterruptedException {
    ProducerOptions options =
        ProducerOptions.DEFAULTS
            .withPreferredSourceIndex(0)
            .withMaxConnectionCount(maxConnectionCount);
    for (int index = 0; index < producerCount; index++) {
      producers.add(Producer.open(config, "p" + index, options));
    }
  }

  /** Sends one event from each producer, and checks all that they have sent. */
  private void sendFromEachProducer() throws Exception {
    List<CompletableFuture<Long>> futures = new ArrayList<>();
    for (Producer producer : producers) {
      futures.add(producer.send(Event.createUnlabelled("s", roundCount, 1)));
    }
    roundCount++;
    for (int index = 0; index < producers.size(); index++) {
      assertThat(futures.get(index).get()).isEqualTo(roundCount);
      assertThat(getOrder("p" + index).getEventIds())
          .isEqualTo(LongStream.range(0, roundCount).boxed().toList());
    }
  }

  private static ActiveNodes createList(
      long epoch, String senderId, Map<String, FakeSource> sources) {
    ActiveNodes.Builder list = ActiveNodes.newBuilder().setEpoch(epoch).setSenderId(senderId);
    sources.forEach(
        (id, source) ->
            list.addNodes(NodeAddress.newBuilder().setId(id).setApiAddress(source.getAddress())));
    return list.build();
  }

  private static long countIoThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("ecstream-client-source"))
        .count();
  }
}
