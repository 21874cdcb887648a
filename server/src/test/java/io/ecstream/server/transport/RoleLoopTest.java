package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A network whose role runs on the loop that reads its connections, as in a node. */
class RoleLoopTest {
  private static final int FAILING_INDEX = -1;

  /** Returns each message to its sender. */
  private static final class EchoNode implements Role, AutoCloseable {
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final TransportThreads threads =
        TransportThreads.create(0, (_, exception) -> failure.complete(exception));
    final NettyNetwork network;
    int messageCount;
    volatile int polledMessageCount;

    EchoNode(ClusterConfig config, String nodeId) {
      network =
          new NettyNetwork(
              config,
              nodeId,
              NodeCertificates.readIfConfigured(config, nodeId),
              threads,
              threads.mainLoop(),
              new SimpleMeterRegistry(),
              MemoryAccount.createForProcess());
      network.start(this::handleMessage);
      threads.mainLoop().start(this);
    }

    @Override
    public void handleMessage(String senderId, NodeMessage message) {
      if (message.getStoreRecord().getChecksum() == FAILING_INDEX) {
        throw new FatalNodeException("expected by the test");
      }
      messageCount++;
      network.send(senderId, message);
    }

    @Override
    public long poll() {
      polledMessageCount = messageCount;
      return TimeUnit.HOURS.toNanos(1);
    }

    @Override
    public boolean isHealthy() {
      return true;
    }

    @Override
    public void close() {
      threads.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStalledRoleKeepsItsConnectionAndThenAnswersEveryMessageInOrder(
      boolean usesTls, @TempDir Path directory) throws Exception {
    ClusterConfig config =
        createConfig(
            usesTls ? directory : null, createNode("source-0"), createNode("controller-0"));
    if (usesTls) {
      CertificateGenerator.writeCertificates(config);
    }
    // More than the socket buffers hold, and less than the send queues.
    List<NodeMessage> messages =
        IntStream.range(0, 40)
            .mapToObj(index -> createMessage(index, index % 2 == 0 ? index : 600_000))
            .toList();
    try (EchoNode controller = new EchoNode(config, "controller-0");
        NetworkNode source = new NetworkNode(config, "source-0")) {
      source.waitForConnection("controller-0");
      source.network.send("controller-0", messages.getFirst());
      source.receiveMessage();
      CompletableFuture<Void> stall = new CompletableFuture<>();
      controller
          .threads
          .mainLoop()
          .execute(
              () -> {
                controller.network.send("source-0", messages.getFirst());
                stall.join();
              });
      // The next heartbeat writes the message that the stalled iteration has deferred.
      assertThat(source.receiveMessage().message()).isEqualTo(messages.getFirst());
      messages.forEach(message -> source.network.send("controller-0", message));
      // Longer than the heartbeat timeout.
      Thread.sleep(900);
      stall.complete(null);

      for (NodeMessage message : messages) {
        assertThat(source.receiveMessage().message().equals(message)).isTrue();
      }
      waitUntil("the role is polled", () -> controller.polledMessageCount > messages.size());
    }
  }

  @Test
  void messagesKeepTheirOrderWhetherTheLoopOrItsWriterSendsThem() throws Exception {
    List<String> processorIds =
        IntStream.range(0, IoLoop.MIN_DELEGATED_WRITE_COUNT)
            .mapToObj(index -> "processor-" + index)
            .toList();
    ClusterConfig config =
        createConfig(
            null,
            Stream.concat(Stream.of("sink-0"), processorIds.stream())
                .map(SocketFixtures::createNode)
                .toArray(NodeConfig[]::new));
    List<EchoNode> processors = processorIds.stream().map(id -> new EchoNode(config, id)).toList();
    try (NetworkNode sink = new NetworkNode(config, "sink-0")) {
      processorIds.forEach(sink::waitForConnection);
      Map<String, List<Integer>> sentIndexes = new HashMap<>();
      Map<String, List<Integer>> echoedIndexes = new HashMap<>();
      for (int round = 0; round < 50; round++) {
        int sentCount = 0;
        for (List<String> ids : List.of(processorIds, processorIds.subList(0, 1))) {
          int index = round * 100 + sentCount;
          NodeMessage message = createMessage(index, round * 500);
          ids.forEach(id -> sentIndexes.computeIfAbsent(id, _ -> new ArrayList<>()).add(index));
          CompletableFuture.runAsync(
                  () -> ids.forEach(id -> sink.network.send(id, message)), sink::runOnMainLoop)
              .join();
          sentCount += ids.size();
        }
        for (; sentCount > 0; sentCount--) {
          NetworkNode.Delivery echo = sink.receiveMessage();
          echoedIndexes
              .computeIfAbsent(echo.senderId(), _ -> new ArrayList<>())
              .add(echo.message().getStoreRecord().getChecksum());
        }
      }
      assertThat(echoedIndexes).isEqualTo(sentIndexes);
    } finally {
      processors.forEach(EchoNode::close);
    }
  }

  @Test
  void anExceptionOfTheRoleReachesTheFailureHandler() {
    ClusterConfig config = createConfig(null, createNode("source-0"), createNode("processor-0"));
    try (EchoNode processor = new EchoNode(config, "processor-0");
        NetworkNode source = new NetworkNode(config, "source-0")) {
      source.waitForConnection("processor-0");
      source.network.send("processor-0", createMessage(FAILING_INDEX, 10));
      assertThat(processor.failure).succeedsWithin(TIMEOUT).isInstanceOf(FatalNodeException.class);
    }
  }
}
