package io.ecstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.ecstream.cli.JavaProcess;
import io.ecstream.server.transport.LoopbackPorts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import kafka.tools.StorageTool;

/** A Kafka broker in its own process, on free loopback ports. */
record KafkaBroker(JavaProcess process, String address, String controllerAddress, Path directory)
    implements AutoCloseable {
  private static final String PROPERTIES_FILE = "server.properties";
  private static final String LOG_FILE = "broker.log";

  /**
   * Starts a single-node cluster. Returns before the broker listens; Kafka's clients retry until it
   * does.
   */
  static KafkaBroker start(Path directory, String... propertyLines)
      throws IOException, InterruptedException {
    String address = LoopbackPorts.allocateAddress();
    String controllerAddress = LoopbackPorts.allocateAddress();
    return startNode(
        directory,
        address,
        controllerAddress,
        """
        node.id=1
        process.roles=broker,controller
        listeners=PLAINTEXT://%s,CONTROLLER://%s
        %s
        """
            .formatted(address, controllerAddress, String.join("\n", propertyLines)));
  }

  /** Starts a further broker of this cluster, with the id 2. Only it has a host name. */
  KafkaBroker startSecondBroker(Path secondDirectory) throws IOException, InterruptedException {
    String secondAddress = LoopbackPorts.allocateAddress();
    return startNode(
        secondDirectory,
        secondAddress,
        controllerAddress,
        """
        node.id=2
        process.roles=broker
        listeners=PLAINTEXT://%s
        advertised.listeners=PLAINTEXT://localhost:%d
        """
            .formatted(secondAddress, HostAndPort.fromString(secondAddress).getPort()));
  }

  private static KafkaBroker startNode(
      Path directory, String address, String controllerAddress, String nodeProperties)
      throws IOException, InterruptedException {
    Path properties =
        Files.writeString(
            directory.resolve(PROPERTIES_FILE),
            """
            %1$s
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@%2$s
            log.dirs=%3$s
            auto.create.topics.enable=false
            log.cleaner.backoff.ms=200
            log.cleaner.dedupe.buffer.size=4194304
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.abort.timed.out.transaction.cleanup.interval.ms=500
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            """
                .formatted(nodeProperties, controllerAddress, directory.resolve("data")));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String[] arguments = {"format", "-t", "test", "-c", properties.toString()};
    assertThat(StorageTool.execute(arguments, new PrintStream(output, true, UTF_8)))
        .as(output.toString(UTF_8))
        .isZero();
    return startProcess(address, controllerAddress, directory);
  }

  /** Stops the broker cleanly, so that a restart need not wait for its session to expire. */
  void shutDown() throws InterruptedException {
    process.process().destroy();
    process.process().waitFor();
  }

  /** Starts a broker with the same data and address, after {@link #shutDown}. */
  KafkaBroker restart() throws IOException {
    return startProcess(address, controllerAddress, directory);
  }

  @Override
  public void close() {
    process.close();
  }

  private static KafkaBroker startProcess(String address, String controllerAddress, Path directory)
      throws IOException {
    JavaProcess process =
        JavaProcess.startMainClass(
            directory.resolve(LOG_FILE), "kafka.Kafka", directory.resolve(PROPERTIES_FILE));
    return new KafkaBroker(process, address, controllerAddress, directory);
  }
}
