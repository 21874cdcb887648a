package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A restore undoes the replacement of every node that a client was configured with. */
final class RestoredNodesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Test
  void aProducerReturnsToARemovedSource() throws Exception {
    FakeOrder order = new FakeOrder();
    try (FakeSource restored = new FakeSource(order);
        FakeSource discarded = new FakeSource(order)) {
      restored.start();
      discarded.start();
      restored.activeSources = createList(2, discarded);
      ClientConfig config =
          new ClientConfig(List.of(restored.getAddress()), List.of())
              .withClusterId(restored.clusterId);
      try (Producer producer = Producer.open(config, "producer")) {
        awaitReplacement(config.sourceAddresses(), discarded);
        restored.activeSources = createList(1, restored);
        discarded.kill();

        assertThat(producer.send(Event.createUnlabelled("stream", 1, 0.5)))
            .succeedsWithin(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    }
  }

  @Test
  void aSubscriberReturnsToARemovedSink() throws Exception {
    try (FakeSink restored = new FakeSink();
        FakeSink discarded = new FakeSink()) {
      restored.start();
      discarded.start();
      ClientConfig config = createSinkConfig(restored).withClusterId(restored.clusterId);
      LearnedAddresses.recordAddresses(config.sinkAddresses(), List.of(discarded.getAddress()));
      try (Subscriber subscriber = Subscriber.open(config, "default")) {
        restored.endOffset = 1;
        discarded.kill();

        assertThat(subscriber.poll(TIMEOUT)).isNotEmpty();
      }
    }
  }

  @Test
  void onlyAClientWithAClusterIdCallsARemovedNode() throws Exception {
    try (FakeSink restored = new FakeSink();
        FakeSink discarded = new FakeSink()) {
      restored.start();
      discarded.start();
      discarded.kill();
      ClientConfig config = createSinkConfig(restored);
      LearnedAddresses.recordAddresses(config.sinkAddresses(), List.of(discarded.getAddress()));

      try (AdminClient admin = new AdminClient(config.withTimeout(Duration.ofSeconds(1)))) {
        assertThatThrownBy(admin::listSubscriptions).isInstanceOf(UnknownOutcomeException.class);
      }
      try (AdminClient admin = new AdminClient(config.withClusterId(restored.clusterId))) {
        assertThat(admin.listSubscriptions().getSubscriptionsList()).hasSize(1);
      }
    }
  }

  private static ClientConfig createSinkConfig(FakeSink sink) {
    return new ClientConfig(List.of(), List.of(sink.getAddress())).withTimeout(TIMEOUT);
  }

  private static void awaitReplacement(List<String> configuredAddresses, FakeNode node) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                LearnedAddresses.getAddresses(configuredAddresses)
                    .equals(List.of(node.getAddress())));
  }

  /** Returns a list of source-0. Its only node is source-0 at epoch 1, and source-1 at epoch 2. */
  private static ActiveNodes createList(long epoch, FakeSource source) {
    return ActiveNodes.newBuilder()
        .setEpoch(epoch)
        .setSenderId("source-0")
        .addNodes(
            NodeAddress.newBuilder()
                .setId("source-" + (epoch - 1))
                .setApiAddress(source.getAddress()))
        .build();
  }
}
