package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
              new SimpleMeterRegistry());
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
