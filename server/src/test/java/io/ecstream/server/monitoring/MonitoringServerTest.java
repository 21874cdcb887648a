package io.ecstream.server.monitoring;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.ecstream.config.HostPort;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.transport.ConnectionEvictor;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.LoopbackPorts;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringServerTest {
  private final EventLoopGroup group = EventLoops.createGroup("test", 1);
  private final String address = LoopbackPorts.allocateAddress();
  private final HttpClient client = HttpClient.newHttpClient();
  private volatile boolean isHealthy = true;
  private volatile Optional<String> failure = Optional.empty();

  private volatile List<String> removedIds = List.of();

  @TempDir Path directory;

  @AfterEach
  void stopServer() {
    client.close();
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void healthFollowsTheRole() throws Exception {
    startServer(Runnable::run, null);
    assertThat(sendGet(client, "http", "/health").statusCode()).isEqualTo(200);
    isHealthy = false;
    assertThat(sendGet(client, "http", "/health").statusCode()).isEqualTo(503);
    assertThat(sendGet(client, "http", "/other").statusCode()).isEqualTo(404);
  }

  @Test
  void closesTheOldestOfTooManyIdleConnectionsAndStillAnswers() throws Exception {
    startServer(Runnable::run, null);
    HostPort hostPort = HostPort.parse(address);
    try (Closer closer = Closer.create()) {
      Socket oldest = closer.register(new Socket(hostPort.host(), hostPort.port()));
      for (int count = 0; count < ConnectionEvictor.MAX_CONNECTION_COUNT; count++) {
        closer.register(new Socket(hostPort.host(), hostPort.port()));
      }

      oldest.setSoTimeout(60_000);
      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      assertThat(sendGet(client, "http", "/health").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void healthNamesAFailureOutsideTheRole() throws Exception {
    startServer(Runnable::run, null);
    failure = Optional.of("the handshake fails");
    HttpResponse<String> response = sendGet(client, "http", "/health");
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("the handshake fails");
  }

  @Test
  void aStalledRoleThreadIsUnhealthy() throws Exception {
    startServer(task -> {}, null);
    HttpResponse<String> response = sendGet(client, "http", "/health");
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("did not respond");
    assertThat(sendGet(client, "http", "/live").statusCode()).isEqualTo(503);
    assertThat(sendGet(client, "http", "/metrics").body()).contains("\necstream_healthy 0");
  }

  @Test
  void metricsReportEachCauseOfAFailedHealthCheck() throws Exception {
    startServer(Runnable::run, null);
    isHealthy = false;
    assertThat(sendGet(client, "http", "/metrics").body()).contains("\necstream_healthy 0");
    isHealthy = true;
    failure = Optional.of("sink-1 has another code");
    assertThat(sendGet(client, "http", "/metrics").body()).contains("\necstream_healthy 0");
  }

  @Test
  void metricsReportCpuAndMemory() throws Exception {
    startServer(Runnable::run, null);
    assertThat(sendGet(client, "http", "/metrics").body())
        .contains("\necstream_healthy 1")
        .containsPattern("\nprocess_cpu_seconds_total [0-9]")
        .contains("\nprocess_resident_memory_bytes ")
        .containsPattern("\njvm_heap_used_bytes [1-9]")
        .containsPattern("\nnetty_direct_memory_bytes [0-9]");
  }

  @Test
  void aTlsClientWithoutACertificateLearnsOnlyTheHealth() throws Exception {
    startTlsServer();
    try (HttpClient anonymous = createTlsClient(null)) {
      assertThat(sendGet(anonymous, "https", "/health").body()).isEqualTo("healthy\n");
      failure = Optional.of("sink-1 has another job");
      HttpResponse<String> response = sendGet(anonymous, "https", "/health");
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).isEqualTo("unhealthy\n");
      assertThat(response.headers().firstValue("connection")).contains("close");
      assertThat(sendGet(anonymous, "https", "/live").body()).isEqualTo("live\n");

      for (String path : List.of("/metrics", "/", "/other", "/health/../metrics")) {
        response = sendGet(anonymous, "https", path);
        assertThat(response.statusCode()).isEqualTo(403);
        assertThat(response.body()).doesNotContain("metrics");
      }
    }
    assertThatThrownBy(() -> sendGet(client, "http", "/health")).isInstanceOf(IOException.class);
  }

  @Test
  void aTlsClientWithACertificateReadsEverythingOnEachConnection() throws Exception {
    startTlsServer();
    failure = Optional.of("sink-1 has another job");
    SSLContext tls = createClientContext(IdentityFiles.locate(directory, "client"));
    // The later connections may resume the first one's session.
    for (int index = 0; index < 3; index++) {
      try (HttpClient authenticated = HttpClient.newBuilder().sslContext(tls).build()) {
        assertThat(sendGet(authenticated, "https", "/health").body()).contains("another job");
        assertThat(sendGet(authenticated, "https", "/metrics").statusCode()).isEqualTo(200);
      }
    }
  }

  @Test
  void aRemovalEndsTheAccessOfANodeOnItsOpenConnection() throws Exception {
    startTlsServer();
    try (HttpClient node = createTlsClient(IdentityFiles.locate(directory, "sink-0"));
        HttpClient operator = createTlsClient(IdentityFiles.locate(directory, "client"))) {
      assertThat(sendGet(node, "https", "/metrics").statusCode()).isEqualTo(200);
      removedIds = List.of("sink-0", "client");
      assertThat(sendGet(node, "https", "/metrics").statusCode()).isEqualTo(403);
      assertThat(sendGet(operator, "https", "/metrics").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void refusesTheCertificateOfAnotherAuthority(@TempDir Path otherDirectory) throws Exception {
    startTlsServer();
    writeCertificates(otherDirectory);
    try (HttpClient foreign = createTlsClient(IdentityFiles.locate(otherDirectory, "client"))) {
      assertThatThrownBy(() -> sendGet(foreign, "https", "/metrics"))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void closesAConnectionWhoseCertificateHasExpired() throws Exception {
    NodeCertificates certificates = startTlsServer();
    HostPort endpoint = HostPort.parse(address);
    try (Socket socket =
        createClientContext(IdentityFiles.locate(directory, "client"))
            .getSocketFactory()
            .createSocket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout((int) SocketFixtures.TIMEOUT.toMillis());
      socket.getOutputStream().write("GET /live HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");

      SocketFixtures.expireCertificates(certificates);

      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).endsWith("live\n");
    }
  }

  @CanIgnoreReturnValue
  private NodeCertificates startTlsServer() {
    writeCertificates(directory);
    NodeCertificates certificates = new NodeCertificates(IdentityFiles.locate(directory, "sink-0"));
    startServer(Runnable::run, certificates);
    return certificates;
  }

  private void writeCertificates(Path tlsDirectory) {
    CertificateGenerator.writeCertificates(
        createConfig(tlsDirectory, createNode("sink-0", address)));
  }

  private HttpClient createTlsClient(@Nullable IdentityFiles identity) throws IOException {
    return HttpClient.newBuilder().sslContext(createClientContext(identity)).build();
  }

  private SSLContext createClientContext(@Nullable IdentityFiles identity) throws IOException {
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(IdentityFiles.locate(directory, "client").authorityFile().toFile());
    if (identity != null) {
      tls.keyManager(identity.certificateFile().toFile(), identity.keyFile().toFile());
    }
    return ((JdkSslContext) tls.build()).context();
  }

  private void startServer(Executor roleExecutor, @Nullable NodeCertificates certificates) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    ProcessMetrics.registerMeters(registry);
    HealthEndpoint health = new HealthEndpoint(new IdleRole(), roleExecutor, () -> failure);
    MonitoringServer.start(
        group,
        address,
        certificates,
        new AccessPolicy("test/sink-0", nodeId -> removedIds.contains(nodeId)),
        Map.of(
            "/health",
            health,
            "/live",
            HealthEndpoint.createLivenessEndpoint(roleExecutor),
            "/metrics",
            new MetricsEndpoint(registry, health)));
  }

  private HttpResponse<String> sendGet(HttpClient client, String scheme, String path)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create(scheme + "://" + address + path))
            .timeout(SocketFixtures.TIMEOUT)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private final class IdleRole implements Role {
    @Override
    public void handleMessage(String senderId, NodeMessage message) {}

    @Override
    public long poll() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isHealthy() {
      return isHealthy;
    }
  }
}
