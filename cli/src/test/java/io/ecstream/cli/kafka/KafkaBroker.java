package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.JavaProcess;
import io.ecstream.server.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A single-node Kafka cluster in its own process, on free loopback ports. */
record KafkaBroker(JavaProcess process, String address, Path directory) implements AutoCloseable {
  private static final String PROPERTIES_FILE = "server.properties";
  private static final String LOG_FILE = "broker.log";

  /** Returns before the broker listens; Kafka's clients retry until it does. */
  static KafkaBroker start(Path directory) throws IOException, InterruptedException {
    String address = LoopbackPorts.allocateAddress();
    String controllerAddress = LoopbackPorts.allocateAddress();
    Path properties =
        Files.writeString(
            directory.resolve(PROPERTIES_FILE),
            """
            node.id=1
            process.roles=broker,controller
            listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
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
                .formatted(address, controllerAddress, directory.resolve("data")));
    Path log = directory.resolve(LOG_FILE);
    try (JavaProcess format =
        JavaProcess.startMainClass(
            log, "kafka.tools.StorageTool", "format", "-t", "test", "-c", properties)) {
      assertThat(format.process().waitFor()).as(Files.readString(log)).isZero();
    }
    return startProcess(address, directory);
  }

  /** Stops the broker cleanly, so that a restart need not wait for its session to expire. */
  void shutDown() throws InterruptedException {
    process.process().destroy();
    process.process().waitFor();
  }

  /** Starts a broker with the same data and address, after {@link #shutDown}. */
  KafkaBroker restart() throws IOException {
    return startProcess(address, directory);
  }

  @Override
  public void close() {
    process.close();
  }

  private static KafkaBroker startProcess(String address, Path directory) throws IOException {
    JavaProcess process =
        JavaProcess.startMainClass(
            directory.resolve(LOG_FILE), "kafka.Kafka", directory.resolve(PROPERTIES_FILE));
    return new KafkaBroker(process, address, directory);
  }
}
