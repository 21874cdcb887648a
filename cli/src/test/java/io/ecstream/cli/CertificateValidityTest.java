package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.CertificateValidity;
import io.ecstream.server.node.NodeMain;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateExpiredException;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class CertificateValidityTest {
  private static final String KEY_STORE_PASSWORD = "unprotected";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"+2d, ca.pem is not valid before", "-2d, ca.pem expired at"})
  void nodesAndClientsNameTheValidityPeriodAndTheClock(String startDate, String expectedMessage)
      throws Exception {
    LocalCluster cluster = createCluster();
    Files.write(directory.resolve("tls/ca.pem"), createOneDayCertificate(startDate));

    assertThat(runForFailure("subscription", "list", "--config", directory))
        .contains(expectedMessage, "clock reads");
    assertThat(runForFailure("cluster", "status", directory))
        .contains(expectedMessage, "clock reads");
    assertThat(runFailingNode(cluster)).contains(expectedMessage, "clock reads");
  }

  @Test
  void aCurrentIssuerDoesNotHideAnExpiredCertificate() throws Exception {
    LocalCluster cluster = createCluster();
    String chain =
        "-----BEGIN CERTIFICATE-----\n"
            + Base64.getMimeEncoder().encodeToString(createOneDayCertificate("-2d"))
            + "\n-----END CERTIFICATE-----\n"
            + Files.readString(directory.resolve("tls/ca.pem"));
    Files.writeString(directory.resolve("tls/client.pem"), chain);
    Files.writeString(directory.resolve("tls/controller-0.pem"), chain);

    assertThat(runFailingNode(cluster)).contains("controller-0.pem expired at");
    assertThat(runForFailure("subscription", "list", "--config", directory))
        .contains("client.pem expired at");
  }

  @Test
  void anExpiredAuthoritySignsNoCertificate() throws Exception {
    createCluster();
    Files.write(directory.resolve("tls/ca.pem"), createOneDayCertificate("-2d"));
    char[] password = KEY_STORE_PASSWORD.toCharArray();
    byte[] key =
        KeyStore.getInstance(directory.resolve("authority.p12").toFile(), password)
            .getKey("ca", password)
            .getEncoded();
    Files.writeString(
        directory.resolve("tls/ca.key"),
        "-----BEGIN PRIVATE KEY-----\n"
            + Base64.getMimeEncoder().encodeToString(key)
            + "\n-----END PRIVATE KEY-----\n");
    Files.delete(directory.resolve("tls/sink-0.pem"));

    assertThat(runForFailure("cluster", "certificates", "--config", directory))
        .contains("ca.pem is outside its validity period", "create a new authority");
    assertThat(directory.resolve("tls/sink-0.pem")).doesNotExist();
  }

  @Test
  void aNodeRefusesTheKeyOfAnotherCertificate() throws Exception {
    LocalCluster cluster = createCluster();
    Files.write(
        directory.resolve("tls/controller-0.key"),
        Files.readAllBytes(directory.resolve("tls/controller-1.key")));

    assertThat(runFailingNode(cluster)).contains("controller-0.key is not the key");
  }

  private LocalCluster createCluster() throws Exception {
    return LocalCluster.create(
        directory,
        new ClusterSpec(SmallCluster.JOB, 1, new CodeParameters(1, 0), 2, List.of(), true));
  }

  private static String runFailingNode(LocalCluster cluster) throws Exception {
    Process node =
        JavaProcess.createProcessBuilder(
                List.of(),
                NodeMain.class.getName(),
                List.of(cluster.getConfigFile().toString(), "controller-0"))
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(node.waitFor(LocalCluster.SERVING_TIMEOUT)).isTrue();
      return new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void aHandshakeErrorNamesTheClockOnlyIfAValidityPeriodCausedIt() {
    Exception failure =
        new SSLException("failed", new CertificateExpiredException("NotAfter: 2020"));

    assertThat(CertificateValidity.findHandshakeError(failure).orElseThrow())
        .contains("NotAfter: 2020", "clock reads");
    assertThat(CertificateValidity.findHandshakeError(new SSLException("failed"))).isEmpty();
  }

  private byte[] createOneDayCertificate(String startDate) throws Exception {
    Path keyStore = directory.resolve("authority.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                "ca",
                "-dname",
                "CN=ca",
                "-startdate",
                startDate,
                "-validity",
                "1",
                "-keystore",
                keyStore.toString(),
                "-storepass",
                KEY_STORE_PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    return KeyStore.getInstance(keyStore.toFile(), KEY_STORE_PASSWORD.toCharArray())
        .getCertificate("ca")
        .getEncoded();
  }
}
