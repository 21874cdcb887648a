package io.ecstream.cli.kafka;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.ecstream.kafka.KafkaClients;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.utils.Utils;

/**
 * The addresses of the live brokers, and the configured ones other than those of fenced brokers. A
 * running connector creates further clients, as in a takeover, when the configured brokers may have
 * failed. Each client tries a random address first, and waits for a timeout at that of an
 * unresponsive broker. Thread-safe.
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
    Collection<Node> brokers;
    try {
      brokers = fetchBrokers(admin);
    } catch (KafkaException _) {
      addresses.addAllAbsent(configuredAddresses);
      return; // The command's own clients report a failure that persists.
    }
    List<String> currentAddresses = new ArrayList<>(configuredAddresses);
    currentAddresses.removeIf(
        address -> brokers.stream().anyMatch(node -> node.isFenced() && hasAddress(node, address)));
    for (Node broker : brokers) {
      if (!broker.isFenced()) {
        currentAddresses.add(HostAndPort.fromParts(broker.host(), broker.port()).toString());
      }
    }
    // A client cannot be created without an address.
    if (!currentAddresses.isEmpty()) {
      addresses.addAllAbsent(currentAddresses);
      addresses.retainAll(currentAddresses);
    }
  }

  /** Brokers before Kafka 4.0 list no fenced ones. */
  private static Collection<Node> fetchBrokers(Admin admin) throws InterruptedException {
    try {
      return KafkaClients.awaitResult(
          admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true)).nodes());
    } catch (UnsupportedVersionException _) {
      return KafkaClients.awaitResult(admin.describeCluster().nodes());
    }
  }

  /** Resolves both host names, since a broker can advertise another one. */
  private static boolean hasAddress(Node broker, String address) {
    return Objects.equals(Utils.getPort(address), broker.port())
        && new InetSocketAddress(Utils.getHost(address), broker.port())
            .equals(new InetSocketAddress(broker.host(), broker.port()));
  }
}
