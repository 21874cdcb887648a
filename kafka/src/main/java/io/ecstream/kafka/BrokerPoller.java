package io.ecstream.kafka;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.helpers.NOPLogger;

/**
 * Sends a request to each of several brokers. Kafka's own clients request metadata from any one,
 * and cannot tell if it is outdated. Thread-safe.
 */
public final class BrokerPoller implements AutoCloseable {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LAG_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final long POLL_TIMEOUT_MILLIS = 50;

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final Map<String, Node> nodesByAddress = new HashMap<>();

  public BrokerPoller(KafkaClients kafka) {
    // A stopped broker would cause a warning in each call.
    LogContext silentContext =
        new LogContext() {
          @Override
          public Logger logger(Class<?> type) {
            return NOPLogger.NOP_LOGGER;
          }
        };
    this.client = kafka.createNetworkClient(metrics, silentContext);
  }

  /**
   * Returns the metadata of {@code topics} by the address of the broker that has it. The request
   * goes to {@code addresses}, and to each broker that a response lists.
   *
   * @param awaitedAddresses the call waits for these, for one response and for the listed brokers
   */
  public synchronized Map<String, MetadataResponse> fetchMetadata(
      Collection<String> addresses, Collection<String> awaitedAddresses, List<String> topics)
      throws InterruptedException {
    Round round = new Round(new MetadataRequest.Builder(topics, false));
    addresses.forEach(round::addAddress);
    Set<String> awaited = new HashSet<>(awaitedAddresses);
    Map<String, MetadataResponse> responses = new HashMap<>();
    while (round.pollResponses(responses.isEmpty() ? addresses : awaited)) {
      round.responses.forEach(
          (address, response) -> responses.put(address, (MetadataResponse) response));
      responses.values().forEach(response -> awaited.addAll(listAddresses(response)));
      awaited.forEach(round::addAddress);
    }
    return responses;
  }

  /** Returns the ids of {@code topic} at those {@code brokers} that answer and know it. */
  public synchronized List<Uuid> fetchTopicIds(Collection<Node> brokers, String topic)
      throws InterruptedException {
    List<String> addresses = brokers.stream().map(BrokerPoller::formatAddress).distinct().toList();
    return sendToAll(new MetadataRequest.Builder(List.of(topic), false), addresses)
        .values()
        .stream()
        .flatMap(response -> ((MetadataResponse) response).topicMetadata().stream())
        .filter(metadata -> metadata.error() == Errors.NONE)
        .map(MetadataResponse.TopicMetadata::topicId)
        .toList();
  }

  /**
   * Returns those {@code addresses} whose brokers have the newest metadata of any, or get it within
   * the timeout. A broker that cannot reach Kafka's active controller never does.
   */
  public synchronized Set<String> findCurrentBrokers(Collection<String> addresses)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Long> offsets = fetchMetadataOffsets(addresses);
    long newestOffset = offsets.values().stream().max(Long::compare).orElse(0L);
    Set<String> laggingAddresses =
        Maps.filterValues(offsets, offset -> offset < newestOffset).keySet();
    while (!laggingAddresses.isEmpty()
        && System.nanoTime() - startNanos < RESPONSE_TIMEOUT.toNanos()) {
      Thread.sleep(LAG_CHECK_INTERVAL);
      offsets.putAll(fetchMetadataOffsets(Set.copyOf(laggingAddresses)));
    }
    return Set.copyOf(Sets.difference(offsets.keySet(), laggingAddresses));
  }

  /** Returns the addresses of the brokers that {@code metadata} lists as live. */
  public static Set<String> listAddresses(MetadataResponse metadata) {
    return metadata.brokers().stream().map(BrokerPoller::formatAddress).collect(Collectors.toSet());
  }

  static String formatAddress(Node broker) {
    return HostAndPort.fromParts(broker.host(), broker.port()).toString();
  }

  @Override
  public synchronized void close() {
    try (metrics) {
      client.close();
    }
  }

  /**
   * The epoch of a broker's features is its offset in the metadata log, and needs no permission.
   */
  private Map<String, Long> fetchMetadataOffsets(Collection<String> addresses)
      throws InterruptedException {

    return new HashMap<>(
        Maps.transformValues(
            sendToAll(new ApiVersionsRequest.Builder(), addresses),
            response -> ((ApiVersionsResponse) response).data().finalizedFeaturesEpoch()));
  }

  /** Returns the responses that arrive within the timeout, by address. */
  private Map<String, AbstractResponse> sendToAll(
      AbstractRequest.Builder<?> request, Collection<String> addresses)
      throws InterruptedException {
    Round round = new Round(request);
    addresses.forEach(round::addAddress);
    while (round.pollResponses(addresses)) {}
    return round.responses;
  }

  /** As for a bootstrap server, the id is negative, since that of the broker is unknown. */
  private Node getNode(String address) {
    int id = -1 - nodesByAddress.size();
    return nodesByAddress.computeIfAbsent(
        address, _ -> new Node(id, Utils.getHost(address), Utils.getPort(address)));
  }

  /** One request to each address. A response to an earlier round does not count. */
  private final class Round {
    private final AbstractRequest.Builder<?> request;
    private final long startNanos = System.nanoTime();
    private final Set<String> addedAddresses = new HashSet<>();
    private final Set<String> unsentAddresses = new HashSet<>();
    private final Set<String> pendingAddresses = new HashSet<>();
    private final Map<String, AbstractResponse> responses = new HashMap<>();

    Round(AbstractRequest.Builder<?> request) {
      this.request = request;
    }

    void addAddress(String address) {
      if (addedAddresses.add(address)) {
        unsentAddresses.add(address);
        pendingAddresses.add(address);
      }
    }

    /** Returns false after the timeout, or if none of {@code awaitedAddresses} is pending. */
    boolean pollResponses(Collection<String> awaitedAddresses) throws InterruptedException {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (!client.active()) {
        throw new DisconnectException("the client is closed");
      }
      if (System.nanoTime() - startNanos > RESPONSE_TIMEOUT.toNanos()
          || awaitedAddresses.stream().noneMatch(pendingAddresses::contains)) {
        return false;
      }
      int pendingCount = pendingAddresses.size();
      unsentAddresses.removeIf(this::sendRequest);
      client.poll(
          pendingAddresses.size() < pendingCount ? 0 : POLL_TIMEOUT_MILLIS,
          Time.SYSTEM.milliseconds());
      return true;
    }

    /** Returns false while the connection is busy or being established. */
    private boolean sendRequest(String address) {
      Node node = getNode(address);
      long nowMillis = Time.SYSTEM.milliseconds();
      if (!client.ready(node, nowMillis)) {
        return client.connectionFailed(node) && pendingAddresses.remove(address);
      }
      client.send(
          client.newClientRequest(
              node.idString(),
              request,
              nowMillis,
              true,
              KafkaClients.REQUEST_TIMEOUT_MILLIS,
              response -> {
                pendingAddresses.remove(address);
                if (response.hasResponse()) {
                  responses.put(address, response.responseBody());
                }
              }),
          nowMillis);
      return true;
    }
  }
}
