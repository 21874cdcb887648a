package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostReplacementTest {
  private static final Job JOB = Job.withDefaults(List.of(new Feature("a", 0, 1)));
  private static final CodeParameters CODE = new CodeParameters(2, 1);

  @TempDir Path directory;

  @Test
  void movesTheAddressesAndCertificatesOfOneHost() throws Exception {
    ClusterConfig oldConfig = writeHostConfig();

    HostReplacement.replaceHost(directory, "in0", "new", null);

    ClusterConfig config = LocalCluster.open(directory).getConfig();
    assertThat(config.getNode("source-0").getAddresses())
        .containsExactly("new:9000", "new:9001", "new:9002");
    assertThat(config.nodes())
        .filteredOn(node -> !oldConfig.nodes().contains(node))
        .extracting(NodeConfig::id)
        .containsExactly("source-0");
    assertThat(readCertificateHosts("source-0")).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource({
    "p0, ''",
    "c1, controller-0 controller-2 source-0 source-1 sink-0 sink-1",
    "in0, sink-0 sink-1 source-1",
    "out1, source-0 source-1 sink-0"
  })
  void listsTheNodesThatDialAMovedNode(String oldHost, String expectedIds) throws IOException {
    writeHostConfig();

    List<NodeConfig> nodes =
        HostReplacement.replaceHost(directory, oldHost, "new", null).getNodesToRestart();

    assertThat(String.join(" ", nodes.stream().map(NodeConfig::id).toList()))
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../data", "DIRECTORY/data", "data", "/srv/data"})
  void keepsEachPathRelativeOrAbsolute(String parent) throws IOException {
    writeHostConfig();
    String prefix = parent.replace("DIRECTORY", directory.toString());
    Path file = directory.resolve("cluster.yaml");
    String text =
        Files.readString(file)
            .replace("/srv/data", prefix)
            .replace("tls_directory: tls", "tls_directory: " + directory.resolve("tls"));
    Files.writeString(file, text);
    Path hostFile = Files.createDirectories(directory.resolve("host/etc")).resolve("cluster.yaml");
    ClusterConfig expected = ClusterConfigFile.read(Files.copy(file, hostFile));

    HostReplacement.replaceHost(directory, "in0", "new", null);

    ClusterConfig actual =
        ClusterConfigFile.read(Files.copy(file, hostFile, StandardCopyOption.REPLACE_EXISTING));
    assertThat(actual.nodes().stream().map(NodeConfig::dataDirectory).toList())
        .isEqualTo(expected.nodes().stream().map(NodeConfig::dataDirectory).toList());
    assertThat(actual.tlsDirectory()).isEqualTo(expected.tlsDirectory());
  }

  @Test
  void leavesTheConfigurationUnchangedOnFailure() throws IOException {
    ClusterConfig config = writeHostConfig();
    Files.delete(directory.resolve("tls/ca.key"));

    assertRefusal("unknown", "new", "no node on host 'unknown'");
    assertRefusal("in0", "in1", "'in1' already has nodes");
    assertRefusal("in0", "new", "ca.key");
    assertThat(LocalCluster.open(directory).getConfig()).isEqualTo(config);
    assertThat(directory.resolve("tls/source-0.pem")).exists();
  }

  @Test
  void needsNoAuthorityKeyIfTheCertificatesHaveTheNewHost() throws Exception {
    writeHostConfig();
    Path file = directory.resolve("cluster.yaml");
    String text = Files.readString(file);
    HostReplacement.replaceHost(directory, "in0", "new", null);
    Files.writeString(file, text);
    Files.delete(directory.resolve("tls/ca.key"));

    HostReplacement.replaceHost(directory, "in0", "new", null);

    assertThat(ClusterConfigFile.read(file).getNode("source-0").getHost()).isEqualTo("new");
    assertThat(readCertificateHosts("source-0")).containsExactly("new");
    assertRefusal("in1", "other", "source-1.pem for [other]");
  }

  @Test
  void keepsTheCertificatesIfTheNewHostIsInvalid() throws Exception {
    writeHostConfig();

    assertRefusal("in0", "new_host", "reject the host 'new_host'");

    assertThat(readCertificateHosts("source-0")).containsExactly("in0");
  }

  @Test
  void keepsAPlaintextClusterOnLoopback() throws IOException {
    LocalCluster cluster = LocalCluster.create(directory, new ClusterSpec(JOB, 3, CODE));

    assertRefusal(cluster.getConfig().getNode("sink-0").getHost(), "new", "has no TLS");
  }

  private void assertRefusal(String oldHost, String newHost, String expectedText) {
    assertThatThrownBy(() -> HostReplacement.replaceHost(directory, oldHost, newHost, null))
        .hasMessageContaining(expectedText);
  }

  private ClusterConfig writeHostConfig() throws IOException {
    Map<NodeRole, List<String>> roleHosts =
        Map.of(
            NodeRole.CONTROLLER, List.of("c0", "c1", "c2"),
            NodeRole.SOURCE, List.of("in0", "in1"),
            NodeRole.SINK, List.of("out0", "out1"));
    return ConfigGenerator.writeConfig(
        new ClusterDirectory(directory),
        new ClusterSpec(JOB, 3, CODE, 2, List.of(), true),
        new HostPlacement(List.of("p0"), roleHosts, 9000, null),
        Path.of("/srv/data"));
  }

  private List<String> readCertificateHosts(String nodeId)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(directory.resolve("tls/" + nodeId + ".pem"))) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getSubjectAlternativeNames().stream()
          .map(name -> (String) name.get(1))
          .toList();
    }
  }
}
