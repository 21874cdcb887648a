package io.ecstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Running nodes and clients load the files of a new authority. */
@Timeout(170)
@Tag("process")
class CertificateRenewalTest {
  private static final ClusterSpec SPEC =
      new ClusterSpec(SmallCluster.JOB, 2, new CodeParameters(1, 1), 2, List.of(), true);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void restartedNodesRejoinAndOpenClientsReconnect(@TempDir Path directory) throws Exception {
    try (TemporaryCluster temporary = new TemporaryCluster(directory, SPEC, _ -> {})) {
      temporary.startNodes();
      LocalCluster cluster = temporary.getCluster();
      ClusterConfig config = cluster.getConfig();
      ClientConfig clientConfig = ClientConfigs.create(config);
      try (Producer producer = Producer.open(clientConfig, "producer");
          Subscriber subscriber = Subscriber.open(clientConfig, "default")) {
        MoreFiles.deleteDirectoryContents(Objects.requireNonNull(config.tlsDirectory()));
        CertificateGenerator.writeCertificates(config);
        MonitoringClient monitoring = new MonitoringClient(config);
        for (NodeConfig node : config.nodes()) {
          await()
              .atMost(TIMEOUT)
              .ignoreExceptionsInstanceOf(IOException.class)
              .untilAsserted(
                  () ->
                      assertThat(fetchMetrics(monitoring, node))
                          .contains("ecstream_tls_certificate_expiry_timestamp_seconds{")
                          .contains("ecstream_tls_certificate_start_timestamp_seconds{"));
        }
        assertScoresEvent(producer, subscriber, 0);
        // These connect to the API ports of nodes that have not restarted.
        Producer.open(clientConfig, "new").close();
        Subscriber.open(clientConfig, "default").close();

        List<String> restartedIds = List.of("source-0", "source-1", "sink-0", "sink-1");
        cluster.killNodes(restartedIds);
        // The first instance queries the nodes with the former certificate.
        LocalCluster.open(temporary.getDirectory()).startNodes(restartedIds);

        assertScoresEvent(producer, subscriber, 1);
      }
    }
  }

  private static void assertScoresEvent(Producer producer, Subscriber subscriber, long eventId)
      throws InterruptedException {
    assertThat(producer.send(Event.createUnlabelled("stream", eventId, 1, 2)))
        .succeedsWithin(TIMEOUT);
    assertThat(subscriber.poll(TIMEOUT).getFirst().getEventId(0)).isEqualTo(eventId);
  }

  private static String fetchMetrics(MonitoringClient monitoring, NodeConfig node)
      throws IOException {
    try (InputStream body = monitoring.openConnection(node, "/metrics").getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
