package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProducerInspectorTest {
  @Test
  void followsTheReplacementOfEverySourceWithoutAnotherClient() throws Exception {
    FakeOrder order = new FakeOrder();
    try (FakeSource configured = new FakeSource(order);
        FakeSource added = new FakeSource(order)) {
      configured.start();
      added.start();
      configured.activeSources = createList(1, "source-0", configured);
      ClientConfig config = new ClientConfig(List.of(configured.getAddress()), List.of());
      try (ProducerInspector inspector = new ProducerInspector(config)) {
        assertThat(inspector.fetchLatestJob().getFeaturesCount()).isEqualTo(1);

        configured.activeSources = createList(2, "source-1", added);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    LearnedAddresses.getAddresses(config.sourceAddresses())
                        .equals(List.of(added.getAddress())));
        configured.kill();

        assertThat(inspector.fetchLatestJob().getFeaturesCount()).isEqualTo(1);
      }
    }
  }

  /** Returns a list of the configured source, whose only active source is {@code source}. */
  private static ActiveNodes createList(long epoch, String sourceId, FakeSource source) {
    return ActiveNodes.newBuilder()
        .setEpoch(epoch)
        .setSenderId("source-0")
        .addNodes(NodeAddress.newBuilder().setId(sourceId).setApiAddress(source.getAddress()))
        .build();
  }
}
