package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Producers leave sources that still work but are slow, and spread over the remaining ones. */
@Timeout(60)
@Tag("process")
class NodeSelectionTest {
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULTS.withPreferredSourceIndex(0);

  private final FakeOrder order = new FakeOrder();
  private final List<FakeSource> sources =
      Stream.generate(() -> new FakeSource(order)).limit(3).toList();
  private final ClientConfig config;

  NodeSelectionTest() throws IOException {
    config = new ClientConfig(startNodes(sources), List.of());
  }

  @AfterEach
  void stopNodes() {
    sources.forEach(FakeNode::close);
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
