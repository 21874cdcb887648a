package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients leave nodes that still work but are slow, and spread over the remaining ones. */
@Timeout(60)
class NodeSelectionTest {
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULTS.withPreferredSourceIndex(0);

  private final FakeOrder order = new FakeOrder();
  private final List<FakeSource> sources =
      Stream.generate(() -> new FakeSource(order)).limit(3).toList();
  private final List<FakeSink> sinks = List.of(new FakeSink(), new FakeSink());
  private final ClientConfig config;

  NodeSelectionTest() throws IOException {
    config = new ClientConfig(startNodes(sources), startNodes(sinks));
  }

  @AfterEach
  void stopNodes() {
    sources.forEach(FakeNode::close);
    sinks.forEach(FakeNode::close);
  }

  @Test
  void aProducerLeavesASourceThatCommitsSlowly() throws Exception {
    int requestCount = 400;
    sources.get(0).isSlow = true;

    produceRequests(requestCount);

    assertThat(sources.get(0).requestCount).hasValueLessThan(requestCount / 2);
    assertThat(order.getEventIds())
        .hasSize(requestCount * FakeSource.MAX_REQUEST_EVENTS)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void theProducersOfAFailedSourceSpreadOverTheOthers() throws Exception {
    sources.get(0).ignoredSequence = 0;
    List<FakeSource> others = sources.subList(1, sources.size());

    // A random choice leaves a source unused with a probability of 2^-29.
    for (int count = 0;
        count < 30 && others.stream().anyMatch(source -> source.requestCount.get() == 0);
        count++) {
      produceRequests(1);
    }

    assertThat(others).allMatch(source -> source.requestCount.get() > 0);
  }

  @Test
  void aSubscriberLeavesAHealthySinkThatLags() throws Exception {
    for (FakeSink sink : sinks) {
      sink.endOffset = 100;
      sink.pendingEventCount = 900;
    }
    try (Subscriber subscriber = Subscriber.open(config, "default", 0)) {
      assertThat(subscriber.poll(Duration.ofSeconds(20))).isNotEmpty();
      FakeSink unusedSink = sinks.get(sinks.get(1).sentEventCount.get() == 0 ? 1 : 0);
      unusedSink.pendingEventCount = 0;
      unusedSink.endOffset = 1_000;
      while (subscriber.getNextOffset() < 1_000) {
        assertThat(subscriber.poll(Duration.ofSeconds(20))).isNotEmpty();
      }
    }
  }

  private void produceRequests(int requestCount) throws Exception {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int id = 0; id < requestCount * FakeSource.MAX_REQUEST_EVENTS; id++) {
      events.addEvent(Event.createUnlabelled("s", id, 1));
    }
    try (Producer producer = Producer.open(config, "p", OPTIONS)) {
      producer.send(events.takeColumns()).get();
    }
  }

  private static List<String> startNodes(List<? extends FakeNode> nodes) throws IOException {
    for (FakeNode node : nodes) {
      node.start();
    }
    return nodes.stream().map(FakeNode::getAddress).toList();
  }
}
