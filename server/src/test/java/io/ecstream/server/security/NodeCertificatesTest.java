package io.ecstream.server.security;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ConfigException;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.config.certificates.Credential;
import io.ecstream.config.certificates.IdentityFiles;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class NodeCertificatesTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();

  @TempDir Path directory;
  private NodeCertificates certificates;
  private Supplier<SslContext> context;

  @BeforeEach
  void loadCertificates() {
    writeCertificates(directory);
    certificates = new NodeCertificates(IdentityFiles.locate(directory, "sink-0"));
    certificates.registerMeters(registry);
    context = certificates.addContext(TlsContexts::createServerContext);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256",
        "ecparam -genkey -name prime256v1",
        "genrsa -traditional 2048"
      })
  void loadsARenewalWithAPkcs8Sec1OrPkcs1KeyOnceItIsComplete(String keyCommand) throws Exception {
    SslContext first = context.get();
    certificates.reloadFiles();
    runOpenssl(keyCommand + " >sink-0.key");
    certificates.reloadFiles();
    assertThat(context.get()).isSameAs(first);
    assertRemainingDays("node", 3650);

    runOpenssl(
        "req -x509 -key sink-0.key -subj /OU=node/CN=sink-0 -CA ca.pem -CAkey ca.key -days 20 -out sink-0.pem");
    certificates.reloadFiles();

    assertThat(context.get()).isNotSameAs(first);
    assertRemainingDays("node", 20);
    assertRemainingDays("authority", 3650);
  }

  @Test
  void ignoresTheCertificateOfAnotherIdentity() throws IOException {
    SslContext first = context.get();

    copyCredential(directory, "client");

    assertThat(context.get()).isSameAs(first);
  }

  @Test
  void loadsTheCertificateOfANewAuthorityOnceThatIsTrusted(@TempDir Path other) throws IOException {
    writeCertificates(other);
    SslContext first = context.get();
    copyCredential(other, "sink-0");
    assertThat(context.get()).isSameAs(first);

    Path file = directory.resolve("ca.pem");
    Files.writeString(file, Files.readString(file) + Files.readString(other.resolve("ca.pem")));
    certificates.reloadFiles();

    assertThat(context.get()).isNotSameAs(first);
    assertThat(TlsMaterial.read(IdentityFiles.locate(directory, "sink-0")).getAuthority())
        .isEqualTo(Credential.readCertificates(other.resolve("ca.pem")).getFirst());
  }

  @Test
  void namesTheCommandThatDecryptsAKey() throws Exception {
    runOpenssl("ec -in client.key -aes128 -passout pass:secret -out sink-0.key");

    assertThatThrownBy(() -> new NodeCertificates(IdentityFiles.locate(directory, "sink-0")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("'openssl pkey -in FILE' decrypts");
  }

  private void assertRemainingDays(String certificate, int dayCount) {
    assertThat(
            registry
                .get("ecstream.tls.certificate.expiry.timestamp")
                .tag("certificate", certificate)
                .gauge()
                .value())
        .isCloseTo(
            (double) Instant.now().plus(Duration.ofDays(dayCount)).getEpochSecond(),
            Offset.offset(4 * 86_400.0));
  }

  private void copyCredential(Path source, String name) throws IOException {
    Files.copy(source.resolve(name + ".pem"), directory.resolve("sink-0.pem"), REPLACE_EXISTING);
    Files.copy(source.resolve(name + ".key"), directory.resolve("sink-0.key"), REPLACE_EXISTING);
    certificates.reloadFiles();
  }

  private void runOpenssl(String arguments) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-c", "openssl " + arguments)
            .directory(directory.toFile())
            .start();
    assertThat(process.waitFor()).as("openssl " + arguments).isZero();
  }

  private static void writeCertificates(Path tlsDirectory) {
    CertificateGenerator.writeCertificates(
        createConfig(tlsDirectory, createNode("sink-0", "127.0.0.1:1")));
  }
}
