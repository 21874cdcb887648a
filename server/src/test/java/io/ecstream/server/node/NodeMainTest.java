package io.ecstream.server.node;

import static io.ecstream.server.transport.LoopbackPorts.allocateAddress;
import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ecstream.server.transport.SocketFixtures;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class NodeMainTest {
  private static final String CONFIG_TEMPLATE =
      """
      format_version: 1
      cluster_id: test
      code: {data_pieces: 1, parity_pieces: 0}
      job: {features: [{name: distance_km}]}
      nodes:
        - {id: c0, role: controller, address: ADDRESS, data_directory: c0}
        - {id: c1, role: controller, address: ADDRESS, data_directory: c1}
        - {id: c2, role: controller, address: ADDRESS, data_directory: c2}
        - {id: s0, role: source, address: ADDRESS, api_address: ADDRESS, data_directory: s0}
        - {id: s1, role: source, address: ADDRESS, api_address: ADDRESS, data_directory: s1}
        - {id: k0, role: sink, address: ADDRESS, api_address: ADDRESS, data_directory: k0}
        - {id: k1, role: sink, address: ADDRESS, api_address: ADDRESS, data_directory: k1}
        - {id: p0, role: processor, group: 0, address: ADDRESS, http_address: 'HTTP', data_directory: p0}
      """;

  private final String httpAddress = allocateAddress();
  private final List<Process> processes = new ArrayList<>();

  @TempDir Path directory;

  @BeforeEach
  void writeConfig() throws IOException {
    String config = CONFIG_TEMPLATE.replace("HTTP", httpAddress);
    while (config.contains("ADDRESS")) {
      config = config.replaceFirst("ADDRESS", "'" + allocateAddress() + "'");
    }
    Files.writeString(directory.resolve("cluster.yaml"), config);
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void aProcessorServesUntilSigtermAndASecondInstanceFails() throws Exception {
    Process processor = startNode("p0");
    SocketFixtures.waitUntil("p0 is healthy", this::isHealthy);
    assertFails(startNode("p0"), "ecstream: cannot listen on 127.0.0.1:");
    assertThat(isHealthy()).isTrue();
    assertThat(fetchPage("/live")).isEqualTo("live\n");
    processor.destroy();
    assertThat(processor.waitFor(TIMEOUT)).isTrue();
  }

  @Test
  void aFailedNodeExitsWhileItsLogIsNotRead() throws Exception {
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace(httpAddress, allocateAddress())
            .replace("id: k0,", "id: k0, http_address: '" + httpAddress + "',"));

    Process sink = startNode("k0");

    SocketFixtures.waitUntil(
        "k0 has started",
        () -> fetchPage("/metrics").contains("ecstream_log_dropped_lines_total 0"));
    // Fills the pipe of standard error, which this test never reads.
    new ProcessBuilder("timeout", "1", "cat", "/dev/zero")
        .redirectOutput(Path.of("/proc", Long.toString(sink.pid()), "fd/2").toFile())
        .start()
        .waitFor();

    Files.move(directory.resolve("k0"), directory.resolve("removed"));
    assertThat(sink.waitFor(TIMEOUT)).isTrue();
    assertThat(sink.exitValue()).isEqualTo(1);
  }

  @Test
  void aNodeBindsItsListenHostInsteadOfTheAdvertisedHost() throws Exception {
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace(httpAddress, httpAddress.replace("127.0.0.1", "127.0.0.2"))
            .replace("id: p0,", "id: p0, listen_host: 127.0.0.1,"));

    Process processor = startNode("p0");

    SocketFixtures.waitUntil("p0 is healthy on its listen_host", this::isHealthy);
    assertThat(processor.isAlive()).isTrue();
  }

  @Test
  void aNodeDialsTheNewAddressOfAHostName() throws Exception {
    try (var oldListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
        var newListener = new ServerSocket()) {
      newListener.bind(new InetSocketAddress("127.0.0.3", oldListener.getLocalPort()));
      startDialingSource(oldListener, "127.0.0.2 peer.test\n");
      oldListener.accept().close();
      oldListener.close();

      Files.writeString(directory.resolve("hosts"), "127.0.0.3 peer.test\n");

      // By default, the JDK caches the old address for 30 s.
      newListener.setSoTimeout(20_000);
      assertThatCode(() -> newListener.accept().close()).doesNotThrowAnyException();
    }
  }

  @Test
  void aNodeDialsEveryAddressOfAHostNameAlsoWhileLookupsFail() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.3"));
        var otherService = new ServerSocket()) {
      // The first address refuses connections, and the second fails the handshake.
      otherService.bind(new InetSocketAddress("127.0.0.4", listener.getLocalPort()));
      otherService.setSoTimeout((int) TIMEOUT.toMillis());
      startDialingSource(
          listener, "127.0.0.2 peer.test\n127.0.0.4 peer.test\n127.0.0.3 peer.test\n");

      // The rounds are 200 ms apart, so they outlast the JDK's cache of 1 s.
      for (int round = 0; round < 12; round++) {
        otherService.accept().close();
        assertThatCode(() -> listener.accept().close()).doesNotThrowAnyException();
        Files.writeString(directory.resolve("hosts"), "");
      }
    }
  }

  /** Starts a source that expects its processor at the port of {@code listener} on peer.test. */
  private void startDialingSource(ServerSocket listener, String hostsText) throws IOException {
    listener.setSoTimeout((int) TIMEOUT.toMillis());
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(file)
                .replaceFirst(
                    "(group: 0, address: )'[^']+'", "$1'peer.test:" + listener.getLocalPort() + "'")
            + "allow_plaintext: true\n");
    Path hostsFile = Files.writeString(directory.resolve("hosts"), hostsText);
    startNode("s0", "-Djdk.net.hosts.file=" + hostsFile);
  }

  @Test
  void anUnknownNodeIdFailsWithAMessage() throws Exception {
    assertFails(startNode("p9"), "ecstream: the configuration has no node with id 'p9'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s0", "k0"})
  void anIdleSourceOrSinkStopsWhenItsDataDirectoryIsRemoved(String nodeId) throws Exception {
    Process process = startNode(nodeId);
    Path dataDirectory = directory.resolve(nodeId);
    SocketFixtures.waitUntil(
        nodeId + " has its spare segments",
        () -> Files.exists(dataDirectory.resolve("payload-1.segment")));
    Files.move(dataDirectory, directory.resolve("removed"));
    assertFails(process, "was deleted or moved while it was in use; start this node again");
  }

  private static void assertFails(Process process, String expectedMessage) throws Exception {
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    assertThat(process.exitValue()).isEqualTo(1);
    assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains(expectedMessage)
        .doesNotContain("\tat ");
  }

  private Process startNode(String nodeId, String... javaOptions) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(javaOptions));
    command.addAll(
        List.of(
            // A source or sink touches most of its heap, by default 1/4 of the memory.
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            NodeMain.class.getName(),
            directory.resolve("cluster.yaml").toString(),
            nodeId));
    Process process = new ProcessBuilder(command).start();
    processes.add(process);
    return process;
  }

  private boolean isHealthy() {
    return fetchPage("/health").equals("healthy\n");
  }

  /** Returns "" unless the node answers with 200. */
  private String fetchPage(String path) {
    try (InputStream body = URI.create("http://" + httpAddress + path).toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException notListening) {
      return "";
    }
  }
}
