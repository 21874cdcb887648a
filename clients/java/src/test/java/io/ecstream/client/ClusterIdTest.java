package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClusterIdTest {
  private static final String MISMATCH = "expected original, found replacement";
  private static final Event EVENT = Event.createUnlabelled("s", 0, 1);

  private final FakeOrder order = new FakeOrder();
  private final List<FakeSource> sources = List.of(new FakeSource(order), new FakeSource(order));
  private final List<FakeSink> sinks = List.of(new FakeSink(), new FakeSink());
  private final List<FakeNode> nodes =
      List.of(sources.get(0), sources.get(1), sinks.get(0), sinks.get(1));
  private final ClientConfig config;

  ClusterIdTest() throws IOException {
    for (FakeNode node : nodes) {
      node.start();
    }
    config =
        new ClientConfig(
                sources.stream().map(FakeNode::getAddress).toList(),
                sinks.stream().map(FakeNode::getAddress).toList())
            .withClusterId("original")
            .withTimeout(Duration.ofSeconds(20));
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(FakeNode::close);
  }

  @Test
  void noClientOpensOnAnotherCluster() throws Exception {
    replaceNodes(nodes);

    assertThatThrownBy(() -> Producer.open(config, "p"))
        .isExactlyInstanceOf(ClientException.class)
        .hasMessageContaining(MISMATCH);
    assertThatThrownBy(() -> Subscriber.open(config, "default"))
        .hasMessageContainingAll("rejected subscription", MISMATCH);
    try (AdminClient admin = new AdminClient(config)) {
      assertThatThrownBy(admin::listSubscriptions)
          .isExactlyInstanceOf(ClientException.class)
          .hasMessageContaining(MISMATCH);
    }
  }

  @Test
  void aStaleAddressOfAnotherRoleStopsNoClient() throws Exception {
    String source = sources.get(0).getAddress();
    String sink = sinks.get(0).getAddress();
    ClientConfig stale = new ClientConfig(List.of(sink, source), List.of(source, sink));

    try (Producer producer =
            Producer.open(stale, "p", ProducerOptions.DEFAULTS.withPreferredSourceIndex(0));
        AdminClient admin = new AdminClient(stale)) {
      assertThat(producer.send(EVENT).get()).isEqualTo(1);
      assertThat(admin.listSubscriptions().getSubscriptionsCount()).isEqualTo(1);
    }
  }

  @Test
  void unansweredEventsHaveAnUnknownOutcomeAfterTheClusterIsReplaced() throws Exception {
    sources.forEach(source -> source.losesResponses = true);
    Producer producer = Producer.open(config, "p");
    CompletableFuture<Long> future = producer.send(EVENT);

    replaceNodes(nodes);

    assertThatThrownBy(future::get)
        .cause()
        .isInstanceOf(UnknownOutcomeException.class)
        .hasMessageContainingAll(MISMATCH, "from sequence 0 on is unknown");
    assertThat(producer.getStatus().refusalCount()).isZero();
    assertThatThrownBy(producer::close).hasMessageContaining(MISMATCH);
  }

  @Test
  void aSubscriberNeitherReadsNorCommitsAfterTheClusterIsReplaced() throws Exception {
    try (Subscriber subscriber = Subscriber.open(config, "default")) {
      replaceNodes(nodes);
      sinks.forEach(sink -> sink.endOffset = 100);

      assertThatThrownBy(() -> subscriber.poll(Duration.ofMinutes(1)))
          .hasMessageContaining(MISMATCH);
      assertThatThrownBy(() -> subscriber.commit(0)).hasMessageContaining(MISMATCH);
      assertThat(sinks).allMatch(sink -> sink.committedOffsets.isEmpty());
    }
  }

  @Test
  void oneNodeOfAnotherClusterCausesAFailover() throws Exception {
    replaceNodes(List.of(sources.get(0), sinks.get(0)));
    sinks.forEach(sink -> sink.endOffset = 100);

    try (Producer producer =
            Producer.open(config, "p", ProducerOptions.DEFAULTS.withPreferredSourceIndex(0));
        Subscriber subscriber = Subscriber.open(config, "default")) {
      assertThat(producer.send(EVENT).get()).isEqualTo(1);
      assertThat(subscriber.poll(Duration.ofMinutes(1))).isNotEmpty();
      subscriber.commit(100);
    }
    assertThat(sources.get(0).requestCount).hasValue(0);
    assertThat(sinks.get(0).committedOffsets).isEmpty();
  }

  @Test
  void anAcceptedCallResetsEarlierMismatches() throws Exception {
    // One call at a time: the hedged attempts of an AdminClient may complete in any order.
    try (NodeChannels channels = new NodeChannels("sink", config.sinkAddresses(), config)) {
      for (int mismatchedIndex = 0; mismatchedIndex < sinks.size(); mismatchedIndex++) {
        sinks.forEach(sink -> sink.clusterId = "original");
        sinks.get(mismatchedIndex).clusterId = "replacement";

        Status mismatch = callSink(channels, mismatchedIndex);
        assertThat(mismatch.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(mismatch.getDescription()).isEqualTo(MISMATCH);
        assertThat(callSink(channels, 1 - mismatchedIndex)).isEqualTo(Status.OK);
      }
    }
  }

  @Test
  void rejectsAnIdThatGrpcWouldDropFromTheHeaders() {
    assertThatThrownBy(() -> config.withClusterId("original\n"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static Status callSink(NodeChannels channels, int sinkIndex) throws InterruptedException {
    try {
      ClientCalls.futureUnaryCall(
              channels.createCall(
                  sinkIndex,
                  ResultsGrpc.getListSubscriptionsMethod(),
                  CallOptions.DEFAULT.withWaitForReady()),
              ListSubscriptionsRequest.getDefaultInstance())
          .get();
      return Status.OK;
    } catch (ExecutionException e) {
      return Status.fromThrowable(e);
    }
  }

  private static void replaceNodes(List<FakeNode> replacedNodes) throws Exception {
    for (FakeNode node : replacedNodes) {
      node.kill();
      node.clusterId = "replacement";
      node.start();
    }
  }
}
