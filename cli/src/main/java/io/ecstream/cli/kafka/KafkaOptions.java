package io.ecstream.cli.kafka;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.ecstream.kafka.KafkaClients;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.CommonClientConfigs;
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
      properties.load(new StringReader(readPropertiesText(propertiesFile)));
      properties.forEach((key, value) -> settings.put(key.toString(), value.toString()));
    }
    // The clients also start at the names that the brokers advertise, which this lookup must not
    // replace.
    String lookupName = CommonClientConfigs.CLIENT_DNS_LOOKUP_CONFIG;
    boolean resolvesCanonicalNames =
        ClientDnsLookup.RESOLVE_CANONICAL_BOOTSTRAP_SERVERS_ONLY
            .toString()
            .equals(String.valueOf(settings.get(lookupName)).strip());
    if (resolvesCanonicalNames) {
      settings.remove(lookupName);
    }
    servers = new BootstrapServers(bootstrapServers, resolvesCanonicalNames);
    settings.put("bootstrap.servers", servers.getAddresses());
    KafkaClients clients = new KafkaClients(settings);
    discoveryThread = servers.startDiscovery(clients);
    return clients;
  }

  /** Kafka ignores a key that includes a byte-order mark, or the NUL characters of UTF-16. */
  private static String readPropertiesText(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (!Utf8.isWellFormed(bytes) || Bytes.contains(bytes, (byte) 0)) {
      throw new IOException(
          "--kafka-config %s is not UTF-8 text; save it as UTF-8".formatted(file));
    }
    return CharMatcher.is('\ufeff').trimLeadingFrom(new String(bytes, StandardCharsets.UTF_8));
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
