package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static io.ecstream.server.transport.SocketFixtures.JOB;
import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.wire.Handshake;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
  private static final Handshake SINK_HANDSHAKE =
      Handshake.newBuilder()
          .setProtocolVersion(HandshakeHandler.PROTOCOL_VERSION)
          .setMinClusterVersion(ClusterVersion.SUPPORTED.min())
          .setMaxClusterVersion(ClusterVersion.SUPPORTED.max())
          .setClusterId("test")
          .setSenderId("sink-0")
          .build();

  private final NodeConfig sourceNode = createNode("source-0");
  private final NodeConfig processorNode = createNode("processor-0");
  private final ClusterConfig plaintextConfig = createConfig(null, sourceNode, processorNode);

  @TempDir Path directory;

  @Test
  void refusesAnotherCluster() {
    assertRefused(createConfig("other", JOB, null, sourceNode, processorNode), plaintextConfig);
  }

  @Test
  void refusesAnotherNodeAtTheDialedAddress() {
    ClusterConfig config =
        createConfig(null, sourceNode, createNode("processor-1", processorNode.address()));
    try (NetworkNode source = new NetworkNode(config, "source-0");
        NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0")) {
      source.waitForErrors(2);
      assertThat(waitForRejection(processor)).contains("expects node 'processor-1'");
      assertThat(source.network.isConnected("processor-1")).isFalse();
    }
  }

  @Test
  void aProcessorReportsARejectionOnlyIfHalfOfItsPeersAreOfAnotherCluster() {
    NodeConfig[] nodes = {sourceNode, createNode("sink-0"), createNode("sink-1"), processorNode};
    ClusterConfig config = createConfig(null, nodes);
    try (NetworkNode processor = new NetworkNode(config, "processor-0");
        NetworkNode _ = new NetworkNode(config, "source-0");
        NetworkNode _ = new NetworkNode(createConfig("other", JOB, null, nodes), "sink-0")) {
      processor.waitForConnection("source-0");
      assertThat(waitForRejection(processor)).contains("1 of 2 peers", "'sink-0' has cluster_id");
      try (NetworkNode _ = new NetworkNode(config, "sink-1")) {
        processor.waitForConnection("sink-1");
        assertThat(processor.network.findRejection()).isEmpty();
      }
    }
  }

  @Test
  void aProcessorReportsThatItHasTheCertificateOfAnotherNode() throws IOException {
    ClusterConfig config = createTlsConfig("tls");
    copyFile("tls/source-0.pem", "tls/processor-0.pem");
    copyFile("tls/source-0.key", "tls/processor-0.key");
    try (NetworkNode _ = new NetworkNode(config, "source-0");
        NetworkNode processor = new NetworkNode(config, "processor-0")) {
      assertThat(waitForRejection(processor)).contains("this node claims to be node 'processor-0'");
    }
  }

  @Test
  void refusesPlaintextWhenItUsesTls() {
    assertRefused(plaintextConfig, createTlsConfig("tls"));
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws IOException {
    ClusterConfig sourceConfig = createTlsConfig("other");
    ClusterConfig processorConfig = createTlsConfig("tls");
    copyFile("tls/ca.pem", "other/ca.pem");
    assertRefused(sourceConfig, processorConfig);
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "admin", "processor-0"})
  void refusesANodeWithTheCertificateOf(String name) throws IOException {
    ClusterConfig config = createTlsConfig("tls");
    copyFile("tls/" + name + ".pem", "tls/source-0.pem");
    copyFile("tls/" + name + ".key", "tls/source-0.key");
    try (NetworkNode _ = new NetworkNode(config, "source-0");
        NetworkNode processor = new NetworkNode(config, "processor-0")) {
      processor.waitForErrors(2);
      assertThat(processor.network.isConnected("source-0")).isFalse();
    }
  }

  @Test
  void invalidFramesCloseOnlyTheirConnection() throws Exception {
    byte[] handshake = encodeHandshake(SINK_HANDSHAKE);
    byte[] malformed = {-1, -1, -1};
    List<List<byte[]>> inputs =
        List.of(
            List.of(encodeLength(HandshakeHandler.MAX_HANDSHAKE_BYTES + 1)),
            List.of(encodeFirstFrame(malformed)),
            List.of(
                encodeFirstFrame(SINK_HANDSHAKE.toBuilder().setChecksum(1).build().toByteArray())),
            List.of(encodeHandshake(SINK_HANDSHAKE.toBuilder().setProtocolVersion(0).build())),
            List.of(handshake, encodeLength(Integer.MAX_VALUE), encodeLength(~Integer.MAX_VALUE)),
            List.of(handshake, encodeLength(-1), encodeLength(0)),
            List.of(handshake, encodeMessageFrame(malformed)));
    try (NetworkNode source = new NetworkNode(plaintextConfig, "source-0");
        NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0")) {
      source.waitForConnection("processor-0");
      for (List<byte[]> input : inputs) {
        try (Socket socket = connectTo(processorNode)) {
          for (byte[] bytes : input) {
            socket.getOutputStream().write(bytes);
          }
          assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
      }
      assertThat(processor.getCount("errors")).isEqualTo(inputs.size());
      assertThat(source.network.send("processor-0", createMessage(1, 10))).isTrue();
      assertThat(processor.receiveMessage().message()).isEqualTo(createMessage(1, 10));
    }
  }

  @Test
  void aSourceRefusesANodeThatItsConfigurationLacks() throws Exception {
    try (NetworkNode source = new NetworkNode(plaintextConfig, "source-0");
        Socket socket = connectTo(sourceNode)) {
      socket.getOutputStream().write(encodeHandshake(SINK_HANDSHAKE));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(source.network.isConnected("sink-0")).isFalse();
    }
  }

  @Test
  void aNewConnectionReplacesTheOldOneOfTheSamePeer() throws Exception {
    try (NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0");
        Socket oldSocket = connectTo(processorNode);
        Socket newSocket = connectTo(processorNode)) {
      oldSocket.getOutputStream().write(encodeHandshake(SINK_HANDSHAKE));
      processor.waitForConnection("sink-0");
      newSocket.getOutputStream().write(encodeHandshake(SINK_HANDSHAKE));
      assertThat(oldSocket.getInputStream().read()).isEqualTo(-1);
      assertThat(processor.network.send("sink-0", createMessage(1, 10))).isTrue();
      byte[] expectedFrame = encodeMessageFrame(createMessage(1, 10).toByteArray());
      assertThat(newSocket.getInputStream().readNBytes(expectedFrame.length))
          .isEqualTo(expectedFrame);
    }
  }

  @Test
  void aPeerAtALaterClusterVersionStopsTheNodeBeforeItsFirstMessage() throws Exception {
    int laterVersion = ClusterVersion.SUPPORTED.max() + 1;
    try (NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0");
        Socket socket = connectTo(processorNode)) {
      Handshake handshake =
          SINK_HANDSHAKE.toBuilder()
              .setMaxClusterVersion(laterVersion)
              .setAppliedClusterVersion(laterVersion)
              .build();
      socket.getOutputStream().write(encodeHandshake(handshake));

      assertThatThrownBy(processor::receiveMessage)
          .isInstanceOf(FatalNodeException.class)
          .hasMessageContaining("node sink-0, the cluster is finalized at cluster version");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesAPeerWithoutACommonClusterVersion() throws Exception {
    int laterVersion = ClusterVersion.SUPPORTED.max() + 1;
    try (NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0");
        Socket socket = connectTo(processorNode)) {
      Handshake handshake =
          SINK_HANDSHAKE.toBuilder()
              .setMinClusterVersion(laterVersion)
              .setMaxClusterVersion(laterVersion + 1)
              .build();
      socket.getOutputStream().write(encodeHandshake(handshake));

      assertThat(waitForRejection(processor)).contains("only adjacent releases run together");
    }
  }

  @Test
  void aRaisedClusterVersionExcludesAConnectedPeerThatLacksIt() {
    try (NetworkNode source = new NetworkNode(plaintextConfig, "source-0");
        NetworkNode processor = new NetworkNode(plaintextConfig, "processor-0")) {
      source.waitForConnection("processor-0");
      assertThat(source.network.findSupportedVersions("processor-0"))
          .contains(ClusterVersion.SUPPORTED);

      source.network.raiseClusterVersion(ClusterVersion.SUPPORTED.max() + 1);

      assertThat(source.network.send("processor-0", createMessage(1, 10))).isFalse();
      source.waitForDisconnection("processor-0");
      assertThatThrownBy(processor::receiveMessage).isInstanceOf(FatalNodeException.class);
      assertThat(source.network.findSupportedVersions("processor-0")).isEmpty();
    }
  }

  private static void assertRefused(ClusterConfig sourceConfig, ClusterConfig processorConfig) {
    try (NetworkNode source = new NetworkNode(sourceConfig, "source-0");
        NetworkNode processor = new NetworkNode(processorConfig, "processor-0")) {
      processor.waitForErrors(2);
      assertThat(processor.network.isConnected("source-0")).isFalse();
      assertThat(source.network.isConnected("processor-0")).isFalse();
      assertThat(waitForRejection(processor)).contains("the handshake fails with 1 of 1 peers");
    }
  }

  private static String waitForRejection(NetworkNode node) {
    SocketFixtures.waitUntil(
        "a rejection is reported", () -> node.network.findRejection().isPresent());
    return node.network.findRejection().orElseThrow();
  }

  private ClusterConfig createTlsConfig(String directoryName) {
    ClusterConfig config =
        createConfig(directory.resolve(directoryName), sourceNode, processorNode);
    CertificateGenerator.writeCertificates(config);
    return config;
  }

  private void copyFile(String sourceName, String targetName) throws IOException {
    Files.copy(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.REPLACE_EXISTING);
  }

  /** Connects and reads the handshake of {@code node}. */
  private static Socket connectTo(NodeConfig node) throws IOException {
    HostPort address = HostPort.parse(node.address());
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) SocketFixtures.TIMEOUT.toMillis());
    assertThat(Handshake.parseFrom(readFirstFrame(socket)).getSenderId()).isEqualTo(node.id());
    return socket;
  }

  private static byte[] readFirstFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  private static byte[] encodeLength(int length) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
  }

  private static byte[] encodeHandshake(Handshake handshake) {
    return encodeFirstFrame(HandshakeHandler.addChecksum(handshake).toByteArray());
  }

  private static byte[] encodeMessageFrame(byte[] body) {
    return ByteBuffer.allocate(FrameDecoder.OVERHEAD_BYTES + body.length)
        .putInt(body.length)
        .putInt(~body.length)
        .put(body)
        .putInt(Checksums.computeCrc32c(ByteString.copyFrom(body)))
        .array();
  }

  private static byte[] encodeFirstFrame(byte[] body) {
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }
}
