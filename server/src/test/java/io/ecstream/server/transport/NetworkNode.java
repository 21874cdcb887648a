package io.ecstream.server.transport;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.StoreRecord;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A started {@link NettyNetwork} whose role thread is the thread that calls {@link
 * #receiveMessage}.
 */
final class NetworkNode implements AutoCloseable {
  record Delivery(String senderId, NodeMessage message) {}

  final NettyNetwork network;
  final MemoryAccount memory;

  private final @Nullable NodeCertificates certificates;
  private final TransportThreads threads =
      TransportThreads.create(2, (_, failure) -> failure.printStackTrace());
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final BlockingQueue<Runnable> roleTasks = new LinkedBlockingQueue<>();
  private final Queue<Delivery> deliveries = new ArrayDeque<>();

  NetworkNode(ClusterConfig config, String nodeId) {
    this(config, nodeId, 4L << 30);
  }

  NetworkNode(ClusterConfig config, String nodeId, long heapBytes) {
    certificates = NodeCertificates.readIfConfigured(config, nodeId);
    memory = new MemoryAccount(heapBytes);
    network =
        new NettyNetwork(config, nodeId, certificates, threads, roleTasks::add, registry, memory);
    threads.mainLoop().startWithoutRole();
    network.start((senderId, message) -> deliveries.add(new Delivery(senderId, message)));
  }

  static NodeMessage createMessage(int index, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(index).nextBytes(payload);
    return NodeMessage.newBuilder()
        .setStoreRecord(
            StoreRecord.newBuilder().setChecksum(index).setPayload(ByteString.copyFrom(payload)))
        .build();
  }

  Delivery receiveMessage() throws InterruptedException {
    Objects.requireNonNull(
            roleTasks.poll(SocketFixtures.TIMEOUT.toSeconds(), TimeUnit.SECONDS),
            "no message arrived")
        .run();
    return deliveries.remove();
  }

  /** Runs {@code task} on the thread that a node's role would have. */
  void runOnMainLoop(Runnable task) {
    threads.mainLoop().execute(task);
  }

  void checkCertificates(Instant now) {
    Objects.requireNonNull(certificates).checkCertificates(now);
  }

  void waitForConnection(String peerId) {
    SocketFixtures.waitUntil(peerId + " is connected", () -> network.isConnected(peerId));
  }

  void waitForDisconnection(String peerId) {
    SocketFixtures.waitUntil(peerId + " is disconnected", () -> !network.isConnected(peerId));
  }

  void waitForErrors(int errorCount) {
    SocketFixtures.waitUntil("connections fail", () -> getCount("errors") >= errorCount);
  }

  double getCount(String name) {
    return registry.get("ecstream.transport." + name).functionCounter().count();
  }

  @Override
  public void close() {
    threads.close();
  }
}
