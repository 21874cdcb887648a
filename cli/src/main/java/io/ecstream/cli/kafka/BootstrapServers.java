package io.ecstream.cli.kafka;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of the live brokers, and the configured ones that answer. A running connector
 * creates further clients, as in a takeover, when the configured brokers may have failed. Each
 * client tries a random address first, and waits for a timeout at that of an unresponsive broker.
 *
 * <p>An isolated broker answers clients, but Kafka's controller has fenced it without its
 * knowledge. A client that starts at these addresses never learns of it. Thread-safe.
 */
final class BootstrapServers {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final List<String> configuredNames;
  private final boolean resolvesCanonicalNames;
  private List<String> configuredAddresses;
  private final CopyOnWriteArrayList<String> addresses;

  private final Set<String> isolatedAddresses = new HashSet<>();

  /**
   * A fenced broker can answer again after a pause. Clients keep it until their requests have timed
   * out, so it is polled for longer than that.
   */
  private final Cache<String, Boolean> recentAddresses =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Null unless the discovery runs. */
  private @Nullable BrokerPoller currentPoller;

  private volatile CompletableFuture<String> nextIsolation = new CompletableFuture<>();

  /**
   * @param configuredNames are separated by commas
   * @param resolvesCanonicalNames replace each of those with the canonical names of its hosts
   */
  BootstrapServers(String configuredNames, boolean resolvesCanonicalNames) {
    this.configuredNames =
        Splitter.on(',').trimResults().omitEmptyStrings().splitToList(configuredNames);
    this.resolvesCanonicalNames = resolvesCanonicalNames;
    this.configuredAddresses = resolveNames().orElse(this.configuredNames);
    this.addresses = new CopyOnWriteArrayList<>(this.configuredAddresses);
  }

  /** Returns a view, so a client gets the addresses that are known when it is created. */
  List<String> getAddresses() {
    return Collections.unmodifiableList(addresses);
  }

  /** Completes with the address of the next isolated broker, once the view omits that. */
  CompletableFuture<String> getNextIsolation() {
    return nextIsolation;
  }

  /** Refreshes the addresses, and returns a thread that repeats that until it is interrupted. */
  synchronized Thread startDiscovery(KafkaClients kafka) throws InterruptedException {
    kafka.checkSettings();
    currentPoller = new BrokerPoller(kafka);
    refreshAddresses();
    return Thread.ofPlatform().daemon().name("kafka-discovery").start(this::trackBrokers);
  }

  synchronized void refreshAddresses() throws InterruptedException {
    if (currentPoller != null) {
      refreshAddresses(currentPoller);
    }
  }

  private void trackBrokers() {
    try {
      while (true) {
        Thread.sleep(REFRESH_INTERVAL);
        refreshAddresses();
      }
    } catch (InterruptedException _) {
      // The command has ended.
    } finally {
      closePoller();
    }
  }

  private synchronized void closePoller() {
    Objects.requireNonNull(currentPoller).close();
    currentPoller = null;
  }

  private void refreshAddresses(BrokerPoller poller) throws InterruptedException {
    Map<String, Set<String>> listings = fetchListings(poller);
    Set<String> liveAddresses = mergeListings(listings.values());
    Set<String> newIsolatedAddresses = Set.of();
    if (Set.copyOf(listings.values()).size() > 1) {
      Set<String> connected = poller.findCurrentBrokers(listings.keySet());
      // A broker that was stopping, or applying a change, no longer differs.
      listings = fetchListings(poller);
      var currentListings = Maps.filterKeys(listings, connected::contains).values();
      if (currentListings.isEmpty()) {
        return;
      }
      liveAddresses = mergeListings(currentListings);
      Set<String> selfListed =
          Maps.filterEntries(listings, entry -> entry.getValue().contains(entry.getKey())).keySet();
      newIsolatedAddresses = Sets.difference(Sets.difference(selfListed, connected), liveAddresses);
    }
    if (liveAddresses.isEmpty()) {
      configuredAddresses = resolveNames().orElse(configuredAddresses);
      addresses.addAllAbsent(configuredAddresses);
      return; // The command's own clients report a failure that persists.
    }
    isolatedAddresses.removeAll(liveAddresses);
    boolean hasNewIsolation = isolatedAddresses.addAll(newIsolatedAddresses);
    Set<String> currentAddresses = new HashSet<>(liveAddresses);
    // A configured address can be an alias or a load balancer of the isolated broker.
    if (isolatedAddresses.isEmpty()) {
      configuredAddresses.stream().filter(listings::containsKey).forEach(currentAddresses::add);
    }
    addresses.addAllAbsent(currentAddresses);
    addresses.retainAll(currentAddresses);
    if (hasNewIsolation) {
      CompletableFuture<String> isolation = nextIsolation;
      nextIsolation = new CompletableFuture<>();
      isolation.complete(String.join(",", newIsolatedAddresses));
    }
  }

  /** Returns empty unless canonical names are required, and the name service has one. */
  private Optional<List<String>> resolveNames() {
    if (!resolvesCanonicalNames) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          ClientUtils.parseAndValidateAddresses(
                  configuredNames, ClientDnsLookup.RESOLVE_CANONICAL_BOOTSTRAP_SERVERS_ONLY)
              .stream()
              .map(address -> Utils.formatAddress(address.getHostString(), address.getPort()))
              .distinct()
              .toList());
    } catch (ConfigException _) {
      return Optional.empty(); // The command's clients report an invalid or unknown name.
    }
  }

  /** Returns the addresses that each broker lists as live, by its own address. */
  private Map<String, Set<String>> fetchListings(BrokerPoller poller) throws InterruptedException {
    Set<String> knownAddresses = new HashSet<>(addresses);
    knownAddresses.addAll(configuredAddresses);
    addresses.forEach(address -> recentAddresses.put(address, true));
    Set<String> polledAddresses =
        Sets.union(knownAddresses, Set.copyOf(recentAddresses.asMap().keySet()));
    var responses = poller.fetchMetadata(polledAddresses, polledAddresses, List.of());
    // A broker of another Kafka cluster can have taken over a former address.
    List<String> clusterIds =
        Maps.filterKeys(responses, knownAddresses::contains).values().stream()
            .map(MetadataResponse::clusterId)
            .toList();
    return Maps.transformValues(
        Maps.filterValues(responses, response -> clusterIds.contains(response.clusterId())),
        BrokerPoller::listAddresses);
  }

  private static Set<String> mergeListings(Collection<Set<String>> listings) {
    return listings.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }
}
