package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.AdminClient;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows one real cluster through bad input and failures, by its metrics, alerts and dashboard.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
@Tag("timed")
class DashboardTest {
  private static final int EVENT_COUNT = 60_000;

  private Path directory;
  private TemporaryCluster temporary;
  private LocalCluster cluster;
  private Producer producer;
  private Browser browser;

  @BeforeAll
  void startClusterAndProduce(@TempDir Path directory) throws Exception {
    this.directory = directory;
    browser = new Browser(directory.resolve("profile"));
    ClusterSpec spec =
        new ClusterSpec(
            SmallCluster.JOB,
            3,
            new CodeParameters(2, 1),
            2,
            List.of("backlog.max_bytes=" + (32 << 20)),
            false);
    temporary = new TemporaryCluster(directory, spec, _ -> {});
    temporary.startNodes();
    cluster = temporary.getCluster();
    producer = Producer.open(ClientConfigs.create(cluster.getConfig()), "test");
    produceEvents(EVENT_COUNT, DashboardTest::createEvent);
    browser.openPage("http://" + cluster.getConfig().getNode("sink-1").httpAddress() + "/");
  }

  @AfterAll
  void stopCluster() {
    try (var _ = browser;
        var _ = temporary) {
      if (producer != null) {
        producer.close(Duration.ZERO);
      }
    }
  }

  @Test
  @Order(1)
  void bothSinksExportResultsLagAndModelQuality() {
    for (String sinkId : cluster.getConfig().getNodeIds(NodeRole.SINK)) {
      waitUntilAsserted(
          () -> {
            Map<String, Double> samples = scrapeNode(sinkId);
            assertThat(samples)
                .containsEntry("ecstream_sink_results_total", (double) EVENT_COUNT)
                .containsEntry("ecstream_sink_pending_events", 0.0)
                .containsEntry(
                    "ecstream_subscription_lag_events{subscription=\"default\"}",
                    (double) EVENT_COUNT)
                .containsKeys(
                    "ecstream_sink_updates_total{plan=\"coded\"}",
                    "ecstream_sink_result_latency_seconds_bucket{le=\"0.2\"}");
            assertThat(samples.get("ecstream_model_version")).isGreaterThanOrEqualTo(120);
            assertThat(samples.get("ecstream_model_baseline_log_loss")).isBetween(0.55, 0.57);
            assertThat(samples.get("ecstream_model_log_loss")).isBetween(0.0, 0.2);
            assertThat(samples.get("ecstream_model_mean_prediction")).isBetween(0.2, 0.35);
            assertThat(samples.get("ecstream_sink_event_latency_seconds_count")).isPositive();
          });
    }
    browser.waitForText("#throughput .note", "60,000 results in total");
    browser.waitForText("#model", "Model beats the base rate", "Labels carry no served prediction");
  }

  @Test
  @Order(2)
  void aHealthyClusterHasEveryMetricOfTheRulesAndFiresNoAlert() throws Exception {
    // The squared loss replaces log_loss by rmse in the names. No connector, TLS or category is
    // used here.
    String regex = "ecstream_(?!kafka_|tls_|feature_unknown_)\\w+";
    List<String> metricNames =
        Sets.union(
                AlertRules.findMatches(regex),
                AlertRules.findMatches(regex, Path.of("../deploy/grafana-dashboard.json")))
            .stream()
            .map(name -> name.replace("rmse", "log_loss"))
            .toList();
    waitUntilAsserted(
        () ->
            assertThat(scrapeCluster().keySet())
                .map(series -> series.replaceFirst("\\{.*", ""))
                .containsAll(metricNames));
    waitForAlerts();
  }

  @Test
  @Order(3)
  void falseLabelsFireAlerts() throws Exception {
    produceEvents(20_000, id -> Event.createLabelled("s", id, 1, createEvent(id).features()));

    browser.waitForText(
        "#model[data-severity=warning]", "mean prediction has risen", "label rate has risen");
    waitForAlerts("PredictionsShifted", "LabelsShifted", "ModelNotBetterThanBaseline");
  }

  @Test
  @Order(4)
  void featureMetricsFollowAJobUpdateWhileTheProducerKeepsItsColumns() throws Exception {
    Job job = Job.withDefaults(List.of(new Feature("y", 4, 1.0 / 128), new Feature("z", 0, 1)));
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(cluster.getConfig()))) {
      admin.updateJob(JobFile.format(job), 0);
    }

    waitUntilAsserted(
        () -> {
          produceEvents(500, DashboardTest::createEvent);
          Map<String, Double> samples = new HashMap<>(scrapeNode("source-0"));
          samples.putAll(scrapeNode("source-1"));
          assertThat(samples)
              .containsEntry("ecstream_feature_clipped_ratio{feature=\"y\"}", 1.0)
              .containsEntry("ecstream_feature_missing_ratio{feature=\"z\"}", 1.0)
              .doesNotContainKey("ecstream_feature_drift{feature=\"x\"}");
          assertThat(samples.get("ecstream_feature_drift{feature=\"y\"}")).isBetween(99.0, 101.0);
        });
    browser.waitForText("#model", "Deviating features: “y”, “z”");
  }

  @Test
  @Order(5)
  void namesTheSubscriptionThatCausesRefusals() throws Exception {
    String longStream = "s".repeat(1000);
    CompletableFuture<Long> acknowledgement =
        sendEvents(24_000, id -> Event.createUnlabelled(longStream, id, 0, 5));
    browser.waitForText(
        "#input[data-severity=error]", "Events are refused", "subscription “default”");

    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(cluster.getConfig()))) {
      admin.deleteSubscription("default");
    }
    assertThat(acknowledgement).succeedsWithin(Duration.ofMinutes(1));
    browser.waitForText("#input[data-severity=ok]", "Events are accepted");
  }

  @Test
  @Order(6)
  void judgesByServedPredictionsAlsoWithoutSubscriptions() throws Exception {
    waitUntilAsserted(
        () -> {
          produceEvents(5000, id -> createEvent(id).withServedPrediction(0.5));
          assertThat(scrapeNode("sink-1"))
              .containsEntry("ecstream_model_served_prediction_ratio", 1.0);
        });
    browser.waitForText(
        "#model", "does not beat the base rate", "Log loss 0.693", "by the served predictions");
  }

  @Test
  @Order(7)
  void showsFailuresAndTheirRepair() throws Exception {
    // Without subscriptions, an empty backlog means that the checkpoint covers all earlier events.
    // The restarted sink would count any others as results.
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(cluster.getConfig()))) {
      waitUntilAsserted(() -> assertThat(admin.listSubscriptions().getBacklogBytes()).isZero());
    }
    cluster.pauseNodes(List.of("processor-0"));
    cluster.killNodes(List.of("processor-1"));
    browser.waitForText(
        "#output[data-severity=error]",
        "processor-0 on 127.0.0.1 is unresponsive",
        "processor-1 on 127.0.0.1 is down");
    browser.waitForText(".group[data-state=down]", "1/3 up");
    // Until the paused processor is suspected, hedges can get k replies from the remaining one.
    AtomicInteger producedCount = new AtomicInteger();
    waitUntilAsserted(
        () -> {
          producedCount.incrementAndGet();
          produceEvents(1, DashboardTest::createEvent);
          assertThat(scrapeNode("sink-1").get("ecstream_sink_pending_events"))
              .isGreaterThanOrEqualTo(3);
        });

    browser.waitForText("#latency .series-2 b", "≥");
    cluster.resumeNodes(List.of("processor-0"));

    cluster.killNodes(List.of("source-0", "source-1"));
    browser.waitForText(
        "#input[data-severity=error]",
        "source-0 on 127.0.0.1 is down",
        "source-1 on 127.0.0.1 is down");

    cluster.killNodes(List.of("controller-0", "controller-1"));
    browser.waitForText("#input[data-severity=error]", "The controllers have no quorum");
    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(1))
        .until(() -> browser.countElements("[data-node=controller-2][data-state=up]") == 1);

    cluster.killNodes(List.of("sink-1"));
    browser.waitForText("#connection", "does not answer");
    cluster.startStoppedNodes(_ -> {});
    browser.waitForText("#tolerance[data-severity=ok]", "All nodes are up");
    assertThat(scrapeNode("sink-1").get("ecstream_sink_results_total"))
        .isLessThanOrEqualTo(producedCount.doubleValue());
  }

  /** Every fourth label is 1, and x predicts it. */
  private static Event createEvent(int id) {
    boolean isPositive = id % 4 == 0;
    return Event.createLabelled("s", id, isPositive ? 1 : 0, new double[] {isPositive ? 3 : -1, 5});
  }

  private CompletableFuture<Long> sendEvents(int eventCount, IntFunction<Event> events)
      throws InterruptedException {
    CompletableFuture<Long> acknowledgement = producer.send(events.apply(0));
    for (int id = 1; id < eventCount; id++) {
      acknowledgement = producer.send(events.apply(id));
    }
    return acknowledgement;
  }

  private void produceEvents(int eventCount, IntFunction<Event> events)
      throws InterruptedException {
    assertThat(sendEvents(eventCount, events)).succeedsWithin(Duration.ofMinutes(1));
  }

  private Map<String, Double> scrapeNode(String nodeId) throws IOException {
    ClusterConfig config = cluster.getConfig();
    URLConnection connection =
        new MonitoringClient(config).openConnection(config.getNode(nodeId), "/metrics");
    // A busy machine can exceed the default timeout. No scrape is retried, so each must be
    // answered.
    connection.setReadTimeout((int) Duration.ofMinutes(1).toMillis());
    return MetricsSnapshot.readResponse(connection).samples();
  }

  /** Returns each node's current samples as constant series for promtool. */
  private Map<String, String> scrapeCluster() throws IOException {
    Map<String, String> valuesBySeries = new HashMap<>();
    for (NodeConfig node : cluster.getConfig().nodes()) {
      String labels = "{job='ecstream',instance='" + node.id() + "',";
      scrapeNode(node.id())
          .forEach(
              (series, value) ->
                  valuesBySeries.put(
                      series.contains("{") ? series.replace("{", labels) : series + labels + "}",
                      (value + " ").repeat(71).strip()));
    }
    return valuesBySeries;
  }

  private void waitForAlerts(String... expectedAlerts) {
    Executables.assumeInstalled("promtool");
    waitUntilAsserted(
        () -> AlertRules.assertFiring(directory, scrapeCluster(), List.of(expectedAlerts)));
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }
}
