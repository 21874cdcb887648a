package io.ecstream.cli.kafka;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.ecstream.kafka.KafkaClients;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;

/**
 * The configured addresses, and those of the brokers that they report. A running connector creates
 * further clients, as in a takeover, when the configured brokers may have failed. Thread-safe.
 */
final class BootstrapServers {
  private final CopyOnWriteArrayList<String> addresses;

  /** {@code configuredAddresses} are separated by commas. */
  BootstrapServers(String configuredAddresses) {
    this.addresses =
        new CopyOnWriteArrayList<>(Splitter.on(',').trimResults().splitToList(configuredAddresses));
  }

  /** Returns a view, so a client gets the addresses that are known when it is created. */
  List<String> getAddresses() {
    return Collections.unmodifiableList(addresses);
  }

  /** Does not block, because a connector serves /health while it waits for the brokers. */
  void startDiscovery(KafkaClients kafka) {
    Thread.ofPlatform().daemon().name("kafka-discovery").start(() -> addBrokers(kafka));
  }

  private void addBrokers(KafkaClients kafka) {
    try (Admin admin = kafka.createAdmin()) {
      for (Node broker : fetchBrokers(admin)) {
        addresses.addIfAbsent(HostAndPort.fromParts(broker.host(), broker.port()).toString());
      }
    } catch (KafkaException | InterruptedException _) {
      // The command's own clients have the same settings, and report the failure.
    }
  }

  private static Collection<Node> fetchBrokers(Admin admin) throws InterruptedException {
    while (true) {
      try {
        return KafkaClients.awaitResult(admin.describeCluster().nodes());
      } catch (RetriableException _) {
        // No broker answered within default.api.timeout.ms.
      }
    }
  }
}
