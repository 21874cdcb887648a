package io.ecstream.cli.kafka;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/**
 * The configured addresses, and those of the live brokers. A running connector creates further
 * clients, as in a takeover, when the configured brokers may have failed. Each client tries a
 * random address first, and waits for a timeout at that of an unresponsive broker. Thread-safe.
 */
final class BootstrapServers {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final List<String> configuredAddresses;
  private final CopyOnWriteArrayList<String> addresses;

  /** {@code configuredAddresses} are separated by commas. */
  BootstrapServers(String configuredAddresses) {
    this.configuredAddresses = Splitter.on(',').trimResults().splitToList(configuredAddresses);
    this.addresses = new CopyOnWriteArrayList<>(this.configuredAddresses);
  }

  /** Returns a view, so a client gets the addresses that are known when it is created. */
  List<String> getAddresses() {
    return Collections.unmodifiableList(addresses);
  }

  /** Returns a thread that refreshes the addresses until it is interrupted. */
  Thread startDiscovery(KafkaClients kafka) {
    return Thread.ofPlatform().daemon().name("kafka-discovery").start(() -> trackBrokers(kafka));
  }

  private void trackBrokers(KafkaClients kafka) {
    try {
      Admin admin = kafka.createAdmin();
      try {
        while (true) {
          refreshAddresses(admin);
          Thread.sleep(REFRESH_INTERVAL);
        }
      } finally {
        admin.close(Duration.ZERO);
      }
    } catch (KafkaException | InterruptedException _) {
      // The command has ended, or its own clients report the invalid settings.
    }
  }

  private void refreshAddresses(Admin admin) throws InterruptedException {
    List<String> currentAddresses = new ArrayList<>(configuredAddresses);
    try {
      for (Node broker : KafkaClients.awaitResult(admin.describeCluster().nodes())) {
        currentAddresses.add(HostAndPort.fromParts(broker.host(), broker.port()).toString());
      }
    } catch (KafkaException _) {
      return; // The command's own clients report a failure that persists.
    }
    addresses.addAllAbsent(currentAddresses);
    addresses.retainAll(currentAddresses);
  }
}
