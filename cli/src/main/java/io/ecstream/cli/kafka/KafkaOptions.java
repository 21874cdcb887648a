package io.ecstream.cli.kafka;

import com.google.common.base.CharMatcher;
import io.ecstream.kafka.KafkaClients;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects a Kafka cluster and a topic. */
final class KafkaOptions implements AutoCloseable {
  @Option(
      names = "--bootstrap-server",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Kafka brokers, separated by commas.")
  private String bootstrapServers;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "An existing topic.")
  String topic;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Properties for Kafka's clients, such as those of TLS and SASL.")
  private @Nullable Path propertiesFile;

  private @Nullable BootstrapServers servers;
  private @Nullable Thread discoveryThread;

  /** The clients get the addresses of the live brokers until {@link #close}. */
  KafkaClients createClients() throws IOException, InterruptedException {
    // At the default level, each client logs its whole configuration.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    // This class warns of a truncation at each check of a leader epoch. The commands report real
    // ones.
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.SubscriptionState",
            "error");
    NativeCodecs.selectLibraries(System.getProperties());
    Map<String, Object> settings = new HashMap<>();
    if (propertiesFile != null) {
      Properties properties = new Properties();
      // A byte-order mark would become part of the first key, which Kafka then ignores.
      String text = CharMatcher.is('\ufeff').trimLeadingFrom(Files.readString(propertiesFile));
      properties.load(new StringReader(text));
      properties.forEach((key, value) -> settings.put(key.toString(), value.toString()));
    }
    servers = new BootstrapServers(bootstrapServers);
    settings.put("bootstrap.servers", servers.getAddresses());
    KafkaClients clients = new KafkaClients(settings);
    discoveryThread = servers.startDiscovery(clients);
    return clients;
  }

  /** Follows {@link #createClients}. */
  void runConnector(PrintWriter errors, ConnectorRunner.Connector connector)
      throws IOException, InterruptedException {
    new ConnectorRunner(Objects.requireNonNull(servers), errors).runConnector(connector);
  }

  @Override
  public void close() {
    if (discoveryThread != null) {
      discoveryThread.interrupt();
    }
  }
}
