package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.AdminClient;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Reads the metrics and the dashboard of a real cluster that has scored one file. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DashboardTest {
  private static final int EVENT_COUNT = 5000;
  private static final String MARKUP_NAME = "<img src=x><b>\"a\" & b</b>";

  private SmallCluster smallCluster;
  private LocalCluster cluster;
  @TempDir Path profileDirectory;

  @BeforeAll
  void startClusterAndProduce(@TempDir Path directory) throws Exception {
    smallCluster = new SmallCluster(directory);
    cluster = smallCluster.getCluster();
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(cluster.getConfig()))) {
      admin.createSubscription(MARKUP_NAME, false);
    }
    Files.writeString(
        directory.resolve("events.csv"),
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(id -> "s,%d,%d,%d,5\n".formatted(id, id % 2, id % 2 * 6 - 3))
            .collect(Collectors.joining("", "stream,event_id,label,x,y\n", "")));
    new CommandRunner(directory)
        .runSuccessfully("produce --config " + cluster.getConfigFile() + " events.csv");
  }

  @AfterAll
  void stopCluster() throws IOException {
    smallCluster.close();
  }

  @Test
  void bothSinksExportResultsLagAndModelQuality() {
    MonitoringClient client = new MonitoringClient(cluster.getConfig());
    for (NodeConfig sink : cluster.getConfig().getNodes(NodeRole.SINK)) {
      waitUntilAsserted(
          () -> {
            var samples = MetricsSnapshot.scrapeNode(client, sink).samples();
            assertThat(samples)
                .containsEntry("ecstream_sink_results_total", (double) EVENT_COUNT)
                .containsEntry("ecstream_sink_pending_events", 0.0)
                .containsEntry(
                    "ecstream_subscription_lag_events{subscription=\"default\"}",
                    (double) EVENT_COUNT)
                .containsKeys(
                    "ecstream_sink_updates_total{plan=\"coded\"}",
                    "ecstream_sink_result_latency_seconds_bucket{le=\"0.2\"}");
            assertThat(samples.get("ecstream_model_version")).isGreaterThanOrEqualTo(10);
            assertThat(samples.get("ecstream_model_baseline_log_loss")).isBetween(0.68, 0.70);
            assertThat(samples.get("ecstream_model_log_loss")).isBetween(0.0, 0.70);
          });
    }
  }

  @Test
  void showsFiguresAndKeepsMarkupInNamesAsText() {
    try (Browser browser = openDashboard("sink-0")) {
      waitUntilAsserted(
          () -> {
            assertThat(browser.readTexts("#subscriptions td")).contains(MARKUP_NAME, "5,000");
            assertThat(browser.readTexts("#throughput .note"))
                .containsExactly("5,000 results in total");
            assertThat(browser.readTexts("#quality b"))
                .hasSize(2)
                .allMatch(t -> t.startsWith("0."));
          });
      assertThat(browser.countElements("#subscriptions td *")).isZero();
      assertThat(browser.countElements("#throughput polyline")).isOne();
    }
  }

  @Test
  void showsPausedAndKilledNodesOfAnIdleCluster() throws Exception {
    try (Browser browser = openDashboard("sink-1")) {
      waitForSummary(browser, "all nodes are up");

      cluster.pauseNodes(List.of("processor-0"));
      cluster.killNodes(List.of("processor-1", "source-1"));
      waitForElement(browser, "[data-node=processor-0][data-state=unresponsive]");
      waitForElement(browser, "[data-node=processor-1][data-state=down]");
      waitForElement(browser, "[data-node=source-1][data-state=down]");
      waitForElement(browser, "[data-node=processor-2][data-state=up]");
      waitForElement(browser, ".group[data-state=down]");
      waitForSummary(browser, "fewer than 2 processors are up");

      cluster.resumeNodes(List.of("processor-0"));
      cluster.startStoppedNodes(_ -> {});
      waitForSummary(browser, "all nodes are up");

      cluster.pauseNodes(List.of("sink-1"));
      waitForSummary(browser, "does not answer");
      cluster.resumeNodes(List.of("sink-1"));
      waitForSummary(browser, "all nodes are up");
    }
  }

  private Browser openDashboard(String sinkId) {
    assumeTrue(Browser.isInstalled(), "needs the Debian packages chromium and chromium-driver");
    Browser browser = new Browser(profileDirectory);
    browser.openPage("http://" + cluster.getConfig().getNode(sinkId).httpAddress() + "/");
    return browser;
  }

  private static void waitForSummary(Browser browser, String expectedText) {
    waitUntilAsserted(
        () -> assertThat(browser.readTexts("#summary").getFirst()).contains(expectedText));
  }

  private static void waitForElement(Browser browser, String selector) {
    waitUntilAsserted(() -> assertThat(browser.countElements(selector)).as(selector).isOne());
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }
}
