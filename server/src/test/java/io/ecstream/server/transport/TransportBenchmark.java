package io.ecstream.server.transport;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Measures throughput and CPU time, of both ends together, between two networks in one process.
 * Arguments: the peer ({@code sink-0} for five connections, {@code processor-0} for one), the
 * message size in bytes, and optionally a directory for certificates, which turns on TLS.
 */
final class TransportBenchmark {
  private static final Duration ROUND_DURATION = Duration.ofSeconds(2);
  private static final int ROUND_COUNT = 3;
  private static final int BULK_LOOP_COUNT = 2;

  /** Larger than the processor's caches, so that the payload is read from memory. */
  private static final int WORKING_SET_BYTES = 256 << 20;

  private TransportBenchmark() {}

  static void main(String[] arguments) throws InterruptedException {
    NodeConfig peer = SocketFixtures.createNode(arguments[0]);
    int messageBytes = Integer.parseInt(arguments[1]);
    Path tlsDirectory = arguments.length > 2 ? Path.of(arguments[2]) : null;
    ClusterConfig config =
        SocketFixtures.createConfig(tlsDirectory, SocketFixtures.createNode("source-0"), peer);
    if (tlsDirectory != null) {
      CertificateGenerator.writeCertificates(config);
    }
    NodeMessage[] messages =
        IntStream.range(0, WORKING_SET_BYTES / messageBytes)
            .mapToObj(index -> NetworkNode.createMessage(index, messageBytes))
            .toArray(NodeMessage[]::new);
    int windowBytes = arguments[0].startsWith("sink") ? 16 << 20 : 1 << 20;
    Semaphore window = new Semaphore(Math.max(1, windowBytes / messageBytes));
    startNetwork(config, peer.id(), (_, _) -> window.release());
    NettyNetwork source = startNetwork(config, "source-0", (_, _) -> {});
    SocketFixtures.waitUntil("the peer is connected", () -> source.isConnected(peer.id()));

    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = readCpuNanos();
      int sentCount = 0;
      while (System.nanoTime() - startNanos < ROUND_DURATION.toNanos()) {
        window.acquire();
        if (!source.send(peer.id(), messages[sentCount++ % messages.length])) {
          throw new IllegalStateException("message " + sentCount + " was dropped");
        }
      }
      double sentBytes = (double) sentCount * messageBytes;
      System.out.printf(
          "round %d: %.2f GB/s, %.2f CPU s/GB%n",
          round,
          sentBytes / (System.nanoTime() - startNanos),
          (readCpuNanos() - startCpuNanos) / sentBytes);
    }
  }

  private static NettyNetwork startNetwork(
      ClusterConfig config, String nodeId, BiConsumer<String, NodeMessage> messageHandler) {
    TransportThreads threads =
        TransportThreads.create(BULK_LOOP_COUNT, (_, failure) -> failure.printStackTrace());
    threads.mainLoop().startWithoutRole();
    NettyNetwork network =
        new NettyNetwork(
            config,
            nodeId,
            NodeCertificates.readIfConfigured(config, nodeId),
            threads,
            Runnable::run,
            new SimpleMeterRegistry(),
            MemoryAccount.createForProcess());
    network.start(messageHandler);
    return network;
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
