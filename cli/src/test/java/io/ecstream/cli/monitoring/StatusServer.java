package io.ecstream.cli.monitoring;

import com.google.common.collect.ImmutableMap;
import com.sun.net.httpserver.HttpServer;
import io.ecstream.server.monitoring.Dashboard;
import io.ecstream.server.monitoring.HttpEndpoint;
import io.ecstream.server.status.ClusterStatus;
import io.ecstream.server.status.ClusterStatus.Challengers;
import io.ecstream.server.status.ClusterStatus.Delays;
import io.ecstream.server.status.ClusterStatus.FeatureState;
import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.ModelState;
import io.ecstream.server.status.ClusterStatus.Node;
import io.ecstream.server.status.ClusterStatus.Quality;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.ecstream.server.status.ClusterStatus.SinkPair;
import io.ecstream.server.status.ClusterStatus.Source;
import io.ecstream.server.status.ClusterStatus.Stage;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves the real dashboard with a status that a test defines. */
final class StatusServer implements AutoCloseable {
  /** The defaults describe a healthy, busy cluster of code 2+2 on three hosts. */
  static final class State {
    List<String> nodeIds = NODE_IDS;
    boolean isLastPairRequired = true;
    boolean hasLastPairLostResults;
    double lastPairLagMs;
    Set<String> failedIds = Set.of();
    boolean isHealthy = true;
    boolean hasLostResults;
    boolean isRoleThreadBlocked;
    int hostCount = 3;
    boolean hasZones;
    long uptimeMs = 60_000;
    boolean isStarting;
    double pauseMs;
    boolean isRecovering;
    List<Stage> stages = List.of();
    Set<String> slowIds = Set.of();
    String sourceFailure = "";
    String refusalReason = "";
    double eventRate = 1000;
    long pendingCount;
    double pendingAgeMs;
    long backlogBytes = 10;
    Latency latency = new Latency(12, 30, 45, 50);
    Quality quality = new Quality(0.484, 0.573, 1, 0.26, 0.26, 0, 0);
    @Nullable Challengers challengers;
    FeatureState feature = new FeatureState("distance", 0.1, 0, 0);
    SubscriptionLag subscription =
        new SubscriptionLag("depot", 1_000_000_000, 4_000_000_000L, false);
  }

  private static final long RESULT_COUNT = 5_000_000_000L;
  static final List<String> NODE_IDS = listNodeIds(2, 2, 4);

  private final HttpServer server;
  private volatile State state = new State();

  StatusServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Dashboard.createEndpoints(() -> createStatus(state)).forEach(this::addEndpoint);
    server.start();
  }

  static List<String> listNodeIds(int sourceCount, int sinkCount, int processorCount) {
    return ImmutableMap.of(
            "controller", 3, "source", sourceCount, "sink", sinkCount, "processor", processorCount)
        .entrySet()
        .stream()
        .flatMap(
            role ->
                IntStream.range(0, role.getValue()).mapToObj(index -> role.getKey() + "-" + index))
        .toList();
  }

  String getUrl() {
    return "http://localhost:" + server.getAddress().getPort() + "/";
  }

  void replaceState(Consumer<State> change) {
    State newState = new State();
    change.accept(newState);
    state = newState;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void addEndpoint(String path, HttpEndpoint endpoint) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            HttpEndpoint.Response response =
                endpoint.createResponse(ImmediateEventExecutor.INSTANCE).getNow();
            byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.sendResponseHeaders(response.status().code(), body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  private ClusterStatus createStatus(State current) {
    current.uptimeMs += current.isRoleThreadBlocked ? 0 : 250;
    long uptimeMs = current.uptimeMs;
    double rate = current.eventRate;
    List<Source> sources =
        current.nodeIds.stream()
            .filter(id -> id.startsWith("source") && !current.failedIds.contains(id))
            .map(
                id ->
                    new Source(
                        id,
                        current.sourceFailure,
                        current.refusalReason,
                        rate / 2,
                        0,
                        0,
                        0,
                        List.of(current.feature)))
            .toList();
    Sample sample =
        new Sample(
            uptimeMs,
            rate,
            0,
            0,
            rate,
            0,
            0,
            0,
            0,
            0,
            current.latency,
            current.pendingAgeMs,
            current.backlogBytes,
            current.quality);
    return new ClusterStatus(
        "test",
        "sink-0",
        5,
        uptimeMs,
        current.isHealthy,
        current.hasLostResults,
        2,
        2,
        "logistic",
        7,
        RESULT_COUNT + current.pendingCount,
        RESULT_COUNT,
        current.backlogBytes,
        100,
        current.pendingAgeMs,
        current.latency,
        current.nodeIds.stream().map(id -> createNode(id, current)).toList(),
        List.of(),
        createPairs(current),
        sources,
        1,
        List.of(current.subscription),
        List.of(sample),
        new Delays(
            10_000, current.isStarting, current.pauseMs, current.isRecovering, current.stages),
        new ModelState(false, 0, false, null, current.challengers));
  }

  private static List<SinkPair> createPairs(State current) {
    int pairCount = (int) current.nodeIds.stream().filter(id -> id.startsWith("sink")).count() / 2;
    return IntStream.range(0, pairCount)
        .mapToObj(
            number ->
                new SinkPair(
                    number,
                    List.of("sink-" + 2 * number, "sink-" + (2 * number + 1)),
                    number < pairCount - 1 || current.isLastPairRequired,
                    number == pairCount - 1 && current.hasLastPairLostResults,
                    number < pairCount - 1 ? 0 : current.lastPairLagMs))
        .toList();
  }

  private static Node createNode(String id, State current) {
    String role = id.substring(0, id.indexOf('-'));
    String host = "host-" + current.nodeIds.indexOf(id) % current.hostCount;
    return new Node(
        id,
        role,
        role.equals("processor") ? Integer.parseInt(id.substring(role.length() + 1)) / 4 : null,
        host,
        current.hasZones ? host.replace("host", "zone") : null,
        "localhost:" + (8000 + current.nodeIds.indexOf(id)),
        current.failedIds.contains(id) ? "down" : "up",
        null,
        current.slowIds.contains(id) ? 300 : 0,
        null);
  }
}
