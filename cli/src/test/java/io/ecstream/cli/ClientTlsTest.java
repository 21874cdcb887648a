package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.client.TlsFiles;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against a real cluster that requires mutual TLS. */
@Timeout(120)
@Tag("process")
class ClientTlsTest {
  private static final ClusterSpec SPEC =
      new ClusterSpec(SmallCluster.JOB, 2, new CodeParameters(1, 1), 2, List.of(), true);
  private static final int EVENT_COUNT = 2000;

  private static TemporaryCluster cluster;
  private static ClientConfig clientConfig;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = new TemporaryCluster(directory, SPEC, _ -> {});
    cluster.startNodes();
    clientConfig = ClientConfigs.create(cluster.getCluster().getConfig());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // flush throws the failure of any send.
  void producesConsumesAndCommits() throws InterruptedException {
    try (Producer producer = Producer.open(clientConfig, "producer")) {
      for (int eventId = 0; eventId < EVENT_COUNT; eventId++) {
        producer.send(Event.createUnlabelled("stream", eventId, 1, 2));
      }
      producer.flush();
    }

    List<Long> eventIds = new ArrayList<>();
    try (Subscriber subscriber = Subscriber.open(clientConfig, "default")) {
      while (eventIds.size() < EVENT_COUNT) {
        subscriber
            .poll(Duration.ofSeconds(1))
            .forEach(batch -> batch.forEach(result -> eventIds.add(result.eventId())));
      }
      subscriber.commit(EVENT_COUNT);
    }
    assertThat(eventIds).isEqualTo(LongStream.range(0, EVENT_COUNT).boxed().toList());
  }

  @Test
  void aClientCertificateCannotAdminister() {
    try (AdminClient admin = new AdminClient(clientConfig)) {
      assertThatThrownBy(() -> admin.createSubscription("other", false))
          .isInstanceOf(ClientException.class)
          .hasMessageContaining("requires a certificate of kind admin");
    }
  }

  @Test
  void namesAnEmptyCertificateFile(@TempDir Path directory) throws IOException {
    TlsFiles own = Objects.requireNonNull(clientConfig.tls());
    Path emptyFile = Files.createFile(directory.resolve("empty.pem"));

    for (TlsFiles files :
        List.of(
            new TlsFiles(emptyFile, own.certificate(), own.privateKey()),
            new TlsFiles(own.caCertificate(), emptyFile, own.privateKey()))) {
      assertThatThrownBy(() -> Producer.open(clientConfig.withTls(files), "empty").close())
          .isInstanceOf(ClientException.class)
          .hasMessageContaining(emptyFile + " is not a certificate: the file is empty");
    }
  }

  @Test
  void trustsAnAuthorityBesideItsSuccessorOfTheSameSubject(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path configFile =
        Files.copy(cluster.getCluster().getConfigFile(), directory.resolve("cluster.yaml"));
    CertificateGenerator.writeCertificates(ClusterConfigFile.read(configFile));
    TlsFiles own = Objects.requireNonNull(clientConfig.tls());
    Path file = directory.resolve("tls/ca.pem");
    Files.writeString(file, Files.readString(own.caCertificate()) + Files.readString(file));
    TlsFiles files = new TlsFiles(file, own.certificate(), own.privateKey());

    try (AdminClient admin = new AdminClient(clientConfig.withTls(files))) {
      assertThat(admin.listSubscriptions().getSubscriptionsList()).hasSize(1);
    }
  }

  @Test
  void namesAnUnreadableKey() {
    TlsFiles own = Objects.requireNonNull(clientConfig.tls());
    TlsFiles files = new TlsFiles(own.caCertificate(), own.certificate(), own.certificate());

    assertThatThrownBy(() -> Producer.open(clientConfig.withTls(files), "keyless").close())
        .isInstanceOf(ClientException.class)
        .hasMessageContaining("'openssl pkey -in " + own.certificate() + "' converts");
  }

  @Test
  void refusesANodeThatAnotherAuthoritySigned(@TempDir Path directory) throws IOException {
    try (TemporaryCluster other = new TemporaryCluster(directory, SPEC, _ -> {})) {
      TlsFiles own = Objects.requireNonNull(clientConfig.tls());
      TlsFiles foreign =
          Objects.requireNonNull(ClientConfigs.create(other.getCluster().getConfig()).tls());
      ClientConfig config =
          clientConfig
              .withTls(new TlsFiles(foreign.caCertificate(), own.certificate(), own.privateKey()))
              .withTimeout(Duration.ofSeconds(2));

      // On a busy machine the first handshakes can outlast the timeout.
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> Producer.open(config, "untrusting"))
                      .isInstanceOf(ClientException.class)
                      .hasMessageContaining("certification path"));
    }
  }
}
