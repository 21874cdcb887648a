package io.ecstream.server.transport;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A processor link has no heartbeats, so only its certificates can end it on a starved machine. */
@Timeout(120)
class ConnectionRenewalTest {
  private static final String DIALER_ID = "sink-0";
  private static final String ACCEPTOR_ID = "processor-0";
  private static final String ESTABLISHED_STATE = "01";
  private static final List<String> NODE_IDS = List.of(DIALER_ID, ACCEPTOR_ID);

  /** Exceeds the checks that a connection survives without its authority. */
  private static final int CHECK_COUNT = 7;

  /** Exceeds the delay of a check's action together with the drain time. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(7);

  private final NodeConfig[] nodes = {createNode(DIALER_ID), createNode(ACCEPTOR_ID)};

  @TempDir Path directory;
  private NetworkNode dialer;
  private NetworkNode acceptor;
  private List<String> firstSockets;
  private int messageCount;

  @BeforeEach
  void connectNodes() throws IOException {
    for (String authority : List.of("old", "new")) {
      CertificateGenerator.writeCertificates(createConfig(directory.resolve(authority), nodes));
    }
    for (String nodeId : NODE_IDS) {
      Files.createDirectory(directory.resolve(nodeId));
      copyFiles("old", nodeId, "ca.pem", nodeId + ".pem", nodeId + ".key");
    }
    acceptor = new NetworkNode(createConfig(directory.resolve(ACCEPTOR_ID), nodes), ACCEPTOR_ID);
    dialer = new NetworkNode(createConfig(directory.resolve(DIALER_ID), nodes), DIALER_ID);
    dialer.waitForConnection(ACCEPTOR_ID);
    acceptor.waitForConnection(DIALER_ID);
    firstSockets = listSockets();
  }

  @AfterEach
  void closeNodes() {
    dialer.close();
    acceptor.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {DIALER_ID, ACCEPTOR_ID})
  void disconnectsAPeerWhoseAuthorityWasRemoved(String nodeId) throws IOException {
    NetworkNode node = nodeId.equals(DIALER_ID) ? dialer : acceptor;
    copyFiles("new", nodeId, "ca.pem", nodeId + ".pem", nodeId + ".key");

    for (int count = 0; count < CHECK_COUNT; count++) {
      node.checkCertificates(Instant.now());
    }

    dialer.waitForDisconnection(ACCEPTOR_ID);
    acceptor.waitForDisconnection(DIALER_ID);
  }

  @Test
  void disconnectsAPeerWhoseCertificateHasExpired() throws IOException {
    // The handshake uses the real time, so these files prevent a new connection.
    copyFiles("new", ACCEPTOR_ID, "ca.pem", ACCEPTOR_ID + ".pem", ACCEPTOR_ID + ".key");
    acceptor.checkCertificates(Instant.now());

    dialer.checkCertificates(SocketFixtures.AFTER_EXPIRY);

    dialer.waitForDisconnection(ACCEPTOR_ID);
  }

  @Test
  void aRenewalOfTheAuthorityLosesNoMessage() throws Exception {
    for (String nodeId : NODE_IDS) {
      Files.write(
          directory.resolve(nodeId).resolve("ca.pem"),
          Files.readAllBytes(directory.resolve("new/ca.pem")),
          APPEND);
      copyFiles("new", nodeId, nodeId + ".pem", nodeId + ".key");
    }
    acceptor.checkCertificates(Instant.now());
    dialer.checkCertificates(Instant.now());
    do {
      exchangeMessages();
    } while (!hasRenewedConnection());

    for (String nodeId : NODE_IDS) {
      copyFiles("new", nodeId, "ca.pem");
    }
    for (int count = 0; count < CHECK_COUNT; count++) {
      acceptor.checkCertificates(Instant.now());
      dialer.checkCertificates(Instant.now());
    }
    exchangeMessages();
  }

  /** Returns whether there is exactly one connection, which is not the first. */
  private boolean hasRenewedConnection() throws IOException {
    List<String> sockets = listSockets();
    return sockets.size() == 1 && !sockets.equals(firstSockets);
  }

  /** Returns the dialer's addresses of the established connections to the acceptor's port. */
  private List<String> listSockets() throws IOException {
    String portSuffix = ":%04X".formatted(HostPort.parse(nodes[1].address()).port());
    List<String> lines = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/self/net/tcp"), Path.of("/proc/self/net/tcp6"))) {
      if (Files.exists(table)) {
        lines.addAll(Files.readAllLines(table));
      }
    }
    return lines.stream()
        .map(line -> line.trim().split(" +", -1))
        .filter(fields -> fields[2].endsWith(portSuffix) && fields[3].equals(ESTABLISHED_STATE))
        .map(fields -> fields[1])
        .toList();
  }

  /** Keeps a message in transit at all times. */
  private void exchangeMessages() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < OBSERVATION_TIME.toNanos()) {
      var message = NetworkNode.createMessage(messageCount++, 100);
      assertThat(dialer.network.send(ACCEPTOR_ID, message)).isTrue();
      assertThat(acceptor.network.send(DIALER_ID, message)).isTrue();
      assertThat(acceptor.receiveMessage().message()).isEqualTo(message);
      assertThat(dialer.receiveMessage().message()).isEqualTo(message);
    }
  }

  private void copyFiles(String authority, String nodeId, String... fileNames) throws IOException {
    for (String name : fileNames) {
      Files.copy(
          directory.resolve(authority).resolve(name),
          directory.resolve(nodeId).resolve(name),
          REPLACE_EXISTING);
    }
  }
}
