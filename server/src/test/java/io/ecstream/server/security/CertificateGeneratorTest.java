package io.ecstream.server.security;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.Identity;
import io.ecstream.config.certificates.IdentityFiles;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateGeneratorTest {
  private static final NodeConfig SOURCE = createNode("source-0", "source.example:7000");
  private static final NodeConfig SINK = createNode("sink-0", "192.0.2.7:7000");

  @TempDir Path directory;

  @Test
  void certificatesCarryTheirIdentityAndHosts() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK));
    for (Identity identity : List.of(Identity.CLIENT, Identity.ADMIN, Identity.forNode("sink-0"))) {
      assertThat(Identity.fromCertificate(readCertificate(identity.name()))).contains(identity);
    }
    assertThat(Identity.fromCertificate(readCertificate("ca"))).isEmpty();
    assertThat(readCertificate("source-0").getSubjectAlternativeNames())
        .containsExactly(List.of(2, "source.example"));
    assertThat(readCertificate("sink-0").getSubjectAlternativeNames())
        .containsExactly(List.of(7, "192.0.2.7"));
  }

  @Test
  void keysArePkcs8AndReadableByTheOwnerOnly() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    for (String name : List.of("ca", "client", "admin", "source-0")) {
      Path keyFile = directory.resolve(name + ".key");
      assertThat(keyFile).content().startsWith("-----BEGIN PRIVATE KEY-----");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile)))
          .isEqualTo("rw-------");
    }
  }

  @ParameterizedTest
  @CsvSource({"source-0", "client"})
  void replacesAnEmptyCertificateFile(String name) throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    Files.writeString(directory.resolve(name + ".pem"), "");

    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));

    readCertificate(name).verify(readCertificate("ca").getPublicKey());
  }

  @Test
  void keepsTheKeyOfAnAuthorityWithAnEmptyCertificateFile() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    String key = Files.readString(directory.resolve("ca.key"));
    Files.writeString(directory.resolve("ca.pem"), "");

    assertThatThrownBy(
            () -> CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK)))
        .hasMessageContaining("ca.pem: copy it from any node");
    assertThat(directory.resolve("ca.key")).hasContent(key);
  }

  @Test
  void addsOnlyMissingIdentitiesUnderTheSameAuthority() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    X509Certificate authority = readCertificate("ca");
    X509Certificate source = readCertificate("source-0");
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK));
    assertThat(readCertificate("ca")).isEqualTo(authority);
    assertThat(readCertificate("source-0")).isEqualTo(source);
    readCertificate("sink-0").verify(authority.getPublicKey());
  }

  @ParameterizedTest
  @CsvSource({
    "old.example, new.example, true",
    "192.0.2.7, 192.0.2.8, true",
    "192.0.2.7, new.example, true",
    "*.example, a.b.example, true",
    "*.example, a.example, false",
    "Old.example, old.example, false",
    "192.0.2.7, 192.0.2.7, false",
    "[2001:db8::1], [2001:db8:0::1], false"
  })
  void replacesOnlyACertificateThatLacksTheHostOfItsNode(
      String certificateHost, String nodeHost, boolean isReplaced) throws Exception {
    CertificateGenerator.writeCertificates(
        createConfig(directory, createNode("processor-0", certificateHost + ":7000")));
    X509Certificate previous = readCertificate("processor-0");

    CertificateGenerator.writeCertificates(
        createConfig(directory, createNode("processor-0", nodeHost + ":7000")));

    X509Certificate current = readCertificate("processor-0");
    if (isReplaced) {
      assertThat(current.getSubjectAlternativeNames())
          .singleElement()
          .satisfies(name -> assertThat(name.getLast()).isEqualTo(nodeHost));
    } else {
      assertThat(current).isEqualTo(previous);
    }
  }

  @Test
  void needsTheKeyOfTheAuthorityOnlyForANewIdentity() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    Files.delete(directory.resolve("ca.key"));
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    assertThatThrownBy(
            () -> CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("ca.key");
  }

  @Test
  void refusesToSignWithTheKeyOfAnotherAuthority(@TempDir Path otherDirectory) throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    CertificateGenerator.writeCertificates(createConfig(otherDirectory, SOURCE));
    Files.write(directory.resolve("ca.key"), Files.readAllBytes(otherDirectory.resolve("ca.key")));

    assertThatThrownBy(
            () -> CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("ca.key is not the key");
    assertThat(directory.resolve("sink-0.pem")).doesNotExist();
  }

  @Test
  void aMissingFileIsNamed() {
    assertThatThrownBy(() -> new NodeCertificates(IdentityFiles.locate(directory, "sink-0")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cannot read " + directory.resolve("sink-0.pem"));
  }

  private X509Certificate readCertificate(String name) throws Exception {
    try (InputStream input = Files.newInputStream(directory.resolve(name + ".pem"))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  @Test
  void keepsTheKeyOfAnAuthorityWhoseCertificateIsMissing() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    String key = Files.readString(directory.resolve("ca.key"));
    Files.delete(directory.resolve("ca.pem"));

    assertThatThrownBy(
            () -> CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("ca.pem");
    assertThat(directory.resolve("ca.key")).hasContent(key);
  }

  @Test
  void createsNoSecondAuthorityBesideCertificatesOfTheFirst() throws Exception {
    CertificateGenerator.writeCertificates(createConfig(directory, SOURCE));
    Files.delete(directory.resolve("ca.pem"));
    Files.delete(directory.resolve("ca.key"));

    assertThatThrownBy(
            () -> CertificateGenerator.writeCertificates(createConfig(directory, SOURCE, SINK)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("ca.pem");
  }
}
