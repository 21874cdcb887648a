package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.transport.NetworkNode.Delivery;
import io.ecstream.server.wire.NodeMessage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
  private final NodeConfig sourceNode = createNode("source-0");
  private final NodeConfig sinkNode = createNode("sink-0");
  private final NodeConfig processorNode = createNode("processor-0");
  private final ClusterConfig config = createConfig(null, sourceNode, sinkNode, processorNode);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfEverySizeFromConcurrentSenders(boolean usesTls, @TempDir Path directory)
      throws Exception {
    ClusterConfig config = createConfig(usesTls ? directory : null, sourceNode, sinkNode);
    if (usesTls) {
      CertificateGenerator.writeCertificates(config);
    }
    int[] sizes = {0, 1, 250, 257, 16 << 10, 172_000, (256 << 10) - 16, 256 << 10, 5 << 20};
    List<NodeMessage> messages =
        IntStream.range(0, 4 * sizes.length)
            .mapToObj(index -> createMessage(index, sizes[index % sizes.length]))
            .toList();
    try (NetworkNode source = new NetworkNode(config, "source-0");
        NetworkNode sink = new NetworkNode(config, "sink-0")) {
      source.waitForConnection("sink-0");
      messages.parallelStream()
          .forEach(message -> assertThat(source.network.send("sink-0", message)).isTrue());
      for (int count = 0; count < messages.size(); count++) {
        Delivery delivery = sink.receiveMessage();
        int index = delivery.message().getStoreRecord().getChecksum();
        assertThat(delivery.equals(new Delivery("source-0", messages.get(index))))
            .as("message %d is intact", index)
            .isTrue();
      }
      assertThat(sink.getCount("received.bytes"))
          .isEqualTo(messages.stream().mapToDouble(FrameEncoder::getFrameBytes).sum());
    }
  }

  @Test
  void processorAnswersOnTheConnectionOfAPeerThatItsConfigurationLacks() throws Exception {
    try (NetworkNode processor = new NetworkNode(createConfig(null, processorNode), "processor-0");
        NetworkNode sink = new NetworkNode(config, "sink-0")) {
      processor.waitForConnection("sink-0");
      assertThat(processor.network.send("sink-0", createMessage(1, 10))).isTrue();
      assertThat(sink.receiveMessage())
          .isEqualTo(new Delivery("processor-0", createMessage(1, 10)));
    }
  }

  @Test
  void deliversToItselfAndDropsMessagesForAbsentPeers() throws Exception {
    try (NetworkNode source = new NetworkNode(config, "source-0")) {
      NodeMessage message = createMessage(1, 10);
      assertThat(source.network.send("source-0", message)).isTrue();
      assertThat(source.receiveMessage()).isEqualTo(new Delivery("source-0", message));
      assertThat(source.network.send("sink-0", message)).isFalse();
      assertThat(source.network.send("unknown-0", message)).isFalse();
      assertThat(source.getCount("dropped.bytes"))
          .isEqualTo(2.0 * FrameEncoder.getFrameBytes(message));
    }
  }

  @Test
  void reconnectsToARestartedPeer() throws Exception {
    try (NetworkNode source = new NetworkNode(config, "source-0")) {
      for (int index = 0; index < 3; index++) {
        try (NetworkNode processor = new NetworkNode(config, "processor-0")) {
          source.waitForConnection("processor-0");
          assertThat(source.network.send("processor-0", createMessage(index, 10))).isTrue();
          assertThat(processor.receiveMessage().message()).isEqualTo(createMessage(index, 10));
        }
        source.waitForDisconnection("processor-0");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAnUnresponsiveConnection(boolean usesTls, @TempDir Path directory) throws Exception {
    NodeConfig controllerNode = createNode("controller-0");
    Path tlsDirectory = usesTls ? directory : null;
    ClusterConfig config = createConfig(tlsDirectory, sourceNode, controllerNode);
    if (usesTls) {
      CertificateGenerator.writeCertificates(config);
    }
    try (NetworkNode controller = new NetworkNode(config, "controller-0");
        PartitionProxy proxy = new PartitionProxy(controllerNode.address());
        NetworkNode source =
            new NetworkNode(
                createConfig(
                    tlsDirectory, sourceNode, createNode("controller-0", proxy.getAddress())),
                "source-0")) {
      source.waitForConnection("controller-0");
      proxy.blackholeConnections();
      source.waitForErrors(1);
      waitUntil(
          "a message passes again",
          () -> {
            controller.network.send("source-0", createMessage(1, 10));
            return source.getCount("received.bytes") > 0;
          });
      assertThat(source.receiveMessage().senderId()).isEqualTo("controller-0");
    }
  }

  @Test
  void aCorruptFrameClosesTheConnectionAndIsCounted() throws Exception {
    NodeConfig controllerNode = createNode("controller-0");
    try (NetworkNode controller =
            new NetworkNode(createConfig(null, sourceNode, controllerNode), "controller-0");
        PartitionProxy proxy = new PartitionProxy(controllerNode.address());
        NetworkNode source =
            new NetworkNode(
                createConfig(null, sourceNode, createNode("controller-0", proxy.getAddress())),
                "source-0")) {
      source.waitForConnection("controller-0");
      // Handshakes and heartbeats are shorter.
      proxy.corruptReads(1000);
      waitUntil(
          "a corrupt frame is counted",
          () -> {
            source.network.send("controller-0", createMessage(1, 4000));
            return controller.getCount("corrupt.frames") > 0;
          });
      // The proxy forwards no close, so the source detects it by the missing heartbeats.
      source.waitForErrors(1);
      assertThat(controller.getCount("received.bytes")).isZero();
    }
  }

  @Test
  void aStalledRoleBoundsBulkTrafficWhileSmallMessagesStillArrive() throws Exception {
    try (NetworkNode source = new NetworkNode(config, "source-0");
        NetworkNode sink = new NetworkNode(config, "sink-0")) {
      sink.waitForConnection("source-0");
      source.waitForConnection("sink-0");
      // Longer than the heartbeat timeout, which a connection that stops reading must not trigger.
      Thread.sleep(700);
      NodeMessage bulk = createMessage(1, 1 << 20);
      int acceptedCount = 0;
      for (int attempt = 0; attempt < 1000; attempt++) {
        acceptedCount += source.network.send("sink-0", bulk) ? 1 : 0;
        Thread.sleep(1);
      }
      assertThat(acceptedCount).isBetween(4 * 32, 400);
      assertThat(sink.getCount("received.bytes")).isLessThan(4 * (10 << 20));

      NodeMessage small = createMessage(2, 10);
      int bulkBytes = FrameEncoder.getFrameBytes(bulk);
      assertThat(source.network.send("sink-0", small)).isTrue();
      waitUntil("the small message is read", () -> sink.getCount("received.bytes") % bulkBytes > 0);

      List<Integer> indexes = new ArrayList<>();
      while (indexes.size() <= acceptedCount) {
        indexes.add(sink.receiveMessage().message().getStoreRecord().getChecksum());
      }
      assertThat(indexes).containsOnlyOnce(2);
    }
  }

  @Test
  void theQueuesOfStalledPeersShareAQuarterOfTheHeapAndLeaveRoomForAnother() throws Exception {
    ClusterConfig config =
        createConfig(null, sourceNode, sinkNode, createNode("sink-1"), createNode("source-1"));
    long heapBytes = MemoryAccount.MIN_HEAP_BYTES;
    NodeMessage bulk = createMessage(1, 1 << 20);
    try (NetworkNode source = new NetworkNode(config, "source-0", heapBytes);
        NetworkNode healthy = new NetworkNode(config, "source-1", heapBytes)) {
      try (NetworkNode first = new NetworkNode(config, "sink-0", heapBytes);
          NetworkNode _ = new NetworkNode(config, "sink-1", heapBytes)) {
        List.of("sink-0", "sink-1", "source-1").forEach(source::waitForConnection);
        for (int attempt = 0; attempt < 500; attempt++) {
          source.network.send("sink-0", bulk);
          source.network.send("sink-1", bulk);
          Thread.sleep(1);
        }

        assertThat(source.memory.getUsedBytes()).isLessThan(heapBytes / 4);
        assertThat(first.memory.getUsedBytes()).isLessThan(heapBytes / 8);
        waitUntil(
            "the healthy peer's queue accepts a message",
            () -> source.network.send("source-1", bulk));
        assertThat(healthy.receiveMessage().message().equals(bulk)).isTrue();
      }

      waitUntil("the closed queues are released", () -> source.memory.getUsedBytes() == 0);
    }
  }

  @Test
  void anEmptyQueueAcceptsAMessageLargerThanItsBound() throws Exception {
    try (NetworkNode source = new NetworkNode(config, "source-0");
        NetworkNode processor = new NetworkNode(config, "processor-0")) {
      source.waitForConnection("processor-0");
      NodeMessage message = createMessage(1, 4 * LinkType.PROCESSOR.maxSendQueueBytes);
      assertThat(source.network.send("processor-0", message)).isTrue();
      assertThat(processor.receiveMessage().message().equals(message)).isTrue();
    }
  }

  @Test
  void parsedBytesFieldsAreViewsOfTheFrame() throws Exception {
    byte[] frame = createMessage(1, 100).toByteArray();
    NodeMessage parsed = MessageReceiver.parseMessage(frame);
    Arrays.fill(frame, (byte) 7);
    assertThat(parsed.getStoreRecord().getPayload().toByteArray()).containsOnly(7);
  }

  @Test
  void reportsAnAddressThatIsInUse() {
    try (NetworkNode _ = new NetworkNode(config, "processor-0")) {
      assertThatThrownBy(() -> new NetworkNode(config, "processor-0"))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("cannot listen on " + processorNode.address());
    }
  }
}
