package io.ecstream.server.transport;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerCertificateTest {
  @Test
  void aControllerConnectsOnlyToAPeerWhoseCertificateNamesItsHost(@TempDir Path directory)
      throws IOException {
    NodeConfig firstNode = createNode("controller-0");
    ClusterConfig config = createConfig(directory, firstNode, createNode("controller-1"));
    CertificateGenerator.writeCertificates(config);
    try (NetworkNode first = new NetworkNode(config, "controller-0");
        NetworkNode _ = new NetworkNode(config, "controller-1")) {
      first.waitForConnection("controller-1");
    }

    ClusterConfig movedConfig =
        createConfig(directory, createNode("controller-0"), createNode("controller-1"));
    Files.delete(directory.resolve("controller-1.pem"));
    CertificateGenerator.writeCertificates(
        createConfig(directory, firstNode, createNode("controller-1", "other.invalid:1")));
    try (NetworkNode _ = new NetworkNode(movedConfig, "controller-1");
        NetworkNode first = new NetworkNode(movedConfig, "controller-0")) {
      first.waitForErrors(2);
      assertThat(first.network.isConnected("controller-1")).isFalse();
    }
  }
}
