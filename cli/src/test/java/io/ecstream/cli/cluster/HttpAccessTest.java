package io.ecstream.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.NodeState;
import io.ecstream.launcher.NodeStatus;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP ports of a real cluster with TLS, from which source-0 has been removed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("process")
class HttpAccessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Path directory;
  private ClusterConfig config;
  private MonitoringClient removedClient;

  @BeforeAll
  void startClusterAndRemoveSource(@TempDir Path directory) throws Exception {
    this.directory = directory;
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    CommandRunner runner = new CommandRunner(directory);
    runner.runSuccessfully("cluster start cluster --job job.yaml --processors 1 --code 1+0 --tls");
    Path tlsDirectory = Objects.requireNonNull(openCluster().getConfig().tlsDirectory());
    Path copyDirectory = Files.createDirectory(directory.resolve("removed"));
    IdentityFiles files = IdentityFiles.locate(tlsDirectory, "source-0");
    // MonitoringClient prefers the files with this name.
    IdentityFiles copies = IdentityFiles.locate(copyDirectory, "client");
    Files.copy(files.authorityFile(), copies.authorityFile());
    Files.copy(files.certificateFile(), copies.certificateFile());
    Files.copy(files.keyFile(), copies.keyFile());
    runner.runSuccessfully("cluster resize cluster --remove source-0 --sources 2");
    config = openCluster().getConfig();
    removedClient =
        new MonitoringClient(
            new ClusterConfig(
                config.clusterId(),
                config.job(),
                config.dataPieceCount(),
                config.parityPieceCount(),
                config.subscriptions(),
                config.settings(),
                copyDirectory,
                config.nodes(),
                config.subscriptionOptions()));
  }

  @AfterAll
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"source-1", "source-2", "sink-0", "sink-1", "controller-0", "processor-0"})
  void refusesTheRemovedCertificate(String nodeId) throws IOException {
    await().atMost(TIMEOUT).until(() -> requestMetrics(removedClient, nodeId) == 403);
    assertThat(requestMetrics(new MonitoringClient(config), nodeId)).isEqualTo(200);
  }

  @Test
  void aSinkThatCannotReadTheLogRefusesTheRemovedCertificate() throws Exception {
    List<String> controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    LocalCluster cluster = openCluster();
    cluster.killNodes(controllerIds);
    cluster.killNodes(List.of("sink-0"));
    try {
      cluster.startNodes(List.of("sink-0"));
      await()
          .atMost(TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> requestMetrics(new MonitoringClient(config), "sink-0") == 200);

      assertThat(requestMetrics(removedClient, "sink-0")).isEqualTo(403);
    } finally {
      cluster.startNodes(controllerIds);
      cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "controller-0", "processor-0"})
  void resumesNoSession(String nodeId) throws IOException {
    IdentityFiles files = Objects.requireNonNull(IdentityFiles.findFiles(config, "client"));
    SSLContext context =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(files.authorityFile().toFile())
                    .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
                    .build())
            .context();
    HostPort address = HostPort.parse(Objects.requireNonNull(config.getNode(nodeId).httpAddress()));
    Set<Long> creationTimes = new HashSet<>();
    for (int count = 0; count < 2; count++) {
      try (SSLSocket socket =
          (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port())) {
        socket.getOutputStream().write("GET /live HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
        // A resumed session has the creation time of the first.
        long creationTime = socket.getSession().getCreationTime();
        creationTimes.add(creationTime);
        await().until(() -> System.currentTimeMillis() > creationTime);
      }
    }

    assertThat(creationTimes).hasSize(2);
  }

  @Test
  void anotherClusterWithTheSameAddressesIsStopped() throws IOException {
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    Files.createSymbolicLink(
        otherDirectory.resolve("tls"), Objects.requireNonNull(config.tlsDirectory()));
    Files.writeString(
        otherDirectory.resolve("cluster.yaml"),
        Files.readString(openCluster().getConfigFile()).replace(config.clusterId(), "other"));
    assertThat(LocalCluster.open(otherDirectory).getStatus())
        .extracting(NodeStatus::state)
        .containsOnly(NodeState.STOPPED);
  }

  private int requestMetrics(MonitoringClient client, String nodeId) throws IOException {
    NodeConfig node = config.getNode(nodeId);
    HttpURLConnection connection = client.openConnection(node, "/metrics");
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
