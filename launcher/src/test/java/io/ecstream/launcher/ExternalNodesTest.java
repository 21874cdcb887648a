package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes without pid files, as under a service manager. Sockets of this JVM stand for them. */
class ExternalNodesTest {
  private final Map<String, HttpServer> healthServers = new HashMap<>();

  @TempDir Path path;
  private LocalCluster cluster;
  private volatile int processorStatusCode = 503;
  private volatile String diskFailureId = "";

  @BeforeEach
  void createCluster() throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    cluster = LocalCluster.create(path, new ClusterSpec(job, 1, new CodeParameters(1, 0)));
  }

  @AfterEach
  void stopHealthServers() {
    healthServers.values().forEach(server -> server.stop(0));
  }

  @Test
  void aClusterIsNotStoppedWhileANodeListens() throws IOException {
    int port = HostPort.parse(cluster.getConfig().getNode("sink-1").address()).port();
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LoopbackPlacement.HOST))) {
      assertThatThrownBy(cluster::requireStopped)
          .hasMessageContainingAll("1 of 8 nodes may still run", "sink-1: a process listens");
    }

    assertThatCode(cluster::requireStopped).doesNotThrowAnyException();
  }

  @Test
  void theWaitFailsForANodeThatStopsAfterItsFirstAnswer() throws IOException {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      startHealthServer(node, () -> node.id().equals("processor-0") ? processorStatusCode : 200);
    }

    assertThatThrownBy(
            () ->
                cluster.waitUntilServing(
                    LocalCluster.SERVING_TIMEOUT,
                    _ -> {
                      Objects.requireNonNull(healthServers.get("controller-0")).stop(0);
                      processorStatusCode = 200;
                    }))
        .hasMessage("node controller-0 is not running");
  }

  /**
   * A removed node that is still in the file is unhealthy until the controllers tell it to exit.
   */
  @Test
  void theWaitReportsOnlyTheUnhealthyNodesThatWereNeverMembers() throws IOException {
    List<String> unhealthyIds = List.of("source-0", "source-1", "sink-1");
    for (NodeConfig node : cluster.getConfig().nodes()) {
      startHealthServer(node, () -> unhealthyIds.contains(node.id()) ? 503 : 200);
    }
    serveSinkStatus(
        """
        {"nodes": [{"id": "sink-0"}, {"id": "source-0"}], "removed_ids": ["sink-1"]}
        """);

    assertThatThrownBy(() -> cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {}))
        .hasMessageStartingWith("[source-1] are in cluster.yaml, but are no members");
  }

  @Test
  void theWaitIncludesTheConnectionsFromTheSinksToAProcessor() throws Exception {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      startHealthServer(node, () -> 200);
    }
    serveSinkStatus("{\"nodes\": [{\"id\": \"processor-0\", \"state\": \"down\"}]}");

    assertThatThrownBy(() -> cluster.waitUntilServing(Duration.ZERO, _ -> {}))
        .hasMessageStartingWith("sink-0 does not reach the running processors [processor-0]");

    Objects.requireNonNull(healthServers.get("sink-0")).removeContext("/status");
    serveSinkStatus("{\"nodes\": [{\"id\": \"processor-0\", \"state\": \"up\"}]}");
    cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }

  @Test
  void theStartFailsIfOnlyTheDiskOfASourceIsPending() throws IOException {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      startHealthServer(node, () -> node.id().equals("source-1") ? 503 : 200);
    }
    diskFailureId = "source-1";

    assertThatThrownBy(() -> cluster.waitUntilStarted(_ -> {}))
        .hasMessageStartingWith("the disks of the sources [source-1] are full");
  }

  @Test
  void theStartFailsIfARunningControllerCannotWrite() throws IOException {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      startHealthServer(node, () -> 503);
    }
    diskFailureId = "controller-1";

    assertThatThrownBy(() -> cluster.waitUntilStarted(_ -> {}))
        .hasMessageContainingAll("the controllers [controller-1] cannot write", "disks are full");
  }

  /** procfs reports no usable space. */
  @Test
  void theStartFailsIfAControllerLacksSpaceForItsLog() throws IOException {
    cluster.requireSpaceToStart();
    Path dataDirectory = cluster.getConfig().getNode("controller-1").dataDirectory();
    PathUtils.deleteDirectory(dataDirectory);
    Path link =
        Files.createSymbolicLink(
            Files.createDirectories(dataDirectory).resolve("raft"), Path.of("/proc/self"));

    assertThatThrownBy(cluster::requireSpaceToStart)
        .hasMessageContainingAll("controller-1 cannot start", dataDirectory + " is full");
    Files.delete(link);
  }

  private void serveSinkStatus(String json) {
    byte[] status = json.getBytes(StandardCharsets.UTF_8);
    Objects.requireNonNull(healthServers.get("sink-0"))
        .createContext(
            "/status",
            exchange -> {
              exchange.sendResponseHeaders(200, status.length);
              exchange.getResponseBody().write(status);
              exchange.close();
            });
  }

  private void startHealthServer(NodeConfig node, IntSupplier statusCode) throws IOException {
    HostPort address = HostPort.parse(Objects.requireNonNull(node.httpAddress()));
    HttpServer server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    server.createContext(
        "/health",
        exchange -> {
          String body =
              node.id().equals(diskFailureId) ? "unhealthy: its disk is full or failing" : "-";
          exchange.sendResponseHeaders(statusCode.getAsInt(), body.length());
          exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    healthServers.put(node.id(), server);
  }
}
