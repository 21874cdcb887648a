package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.JavaProcess;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A single-node Kafka cluster in its own process, on free loopback ports. */
record KafkaBroker(JavaProcess process, String address) implements AutoCloseable {
  /**
   * Below the ephemeral range and the ports of local clusters, so that no other socket takes a port
   * before the broker binds it. The pid separates concurrent test runs.
   */
  private static final int FIRST_PORT = 10_000 + (int) (ProcessHandle.current().pid() % 3_000) * 2;

  /** Returns before the broker listens; Kafka's clients retry until it does. */
  static KafkaBroker start(Path directory) throws IOException, InterruptedException {
    int port = findFreePort(FIRST_PORT);
    String address = "127.0.0.1:" + port;
    String controllerAddress = "127.0.0.1:" + findFreePort(port + 1);
    Path properties =
        Files.writeString(
            directory.resolve("server.properties"),
            """
            node.id=1
            process.roles=broker,controller
            listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@%2$s
            log.dirs=%3$s
            auto.create.topics.enable=false
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            """
                .formatted(address, controllerAddress, directory.resolve("data")));
    Path log = directory.resolve("broker.log");
    try (JavaProcess format =
        JavaProcess.startMainClass(
            log, "kafka.tools.StorageTool", "format", "-t", "test", "-c", properties)) {
      assertThat(format.process().waitFor()).as(Files.readString(log)).isZero();
    }
    return new KafkaBroker(JavaProcess.startMainClass(log, "kafka.Kafka", properties), address);
  }

  @Override
  public void close() {
    process.close();
  }

  private static int findFreePort(int firstPort) throws IOException {
    for (int port = firstPort; ; port++) {
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException inUse) {
        // Try the next port.
      }
    }
  }
}
