package io.ecstream.cli.monitoring;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.AdminClient;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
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

/** What the dashboard and the commands say about model changes and delays, under TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
@Tag("timed")
class OperatorViewTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long PAUSE_MILLIS = 800;
  private static final List<String> PROCESSOR_IDS =
      List.of("processor-0", "processor-1", "processor-2");

  private Path directory;
  private TemporaryCluster temporary;
  private LocalCluster cluster;
  private String configOption;
  private AdminClient admin;
  private Producer producer;
  private Browser browser;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    this.directory = directory;
    temporary =
        new TemporaryCluster(
            directory,
            new ClusterSpec(SmallCluster.JOB, 3, new CodeParameters(2, 1), 2, List.of(), true),
            _ -> {});
    cluster = temporary.getCluster();
    ClusterConfig config = cluster.getConfig();
    browser =
        Browser.openWithCertificate(
            directory.resolve("profile"), Objects.requireNonNull(config.tlsDirectory()));
    temporary.startNodes();
    configOption = "--config=" + cluster.getConfigFile();
    admin = new AdminClient(ClientConfigs.createAdmin(config));
    producer = Producer.open(ClientConfigs.create(config), "test");
    browser.openPage(cluster.getDashboardUrl());
  }

  @AfterAll
  void stopCluster() {
    try (var _ = browser;
        var _ = temporary;
        var _ = admin) {
      if (producer != null) {
        producer.close(Duration.ZERO);
      }
    }
  }

  @Test
  @Order(1)
  void aRollbackRemovesTheFiguresOfTheReplacedModel() throws Exception {
    browser.waitForText("#model-state", "version 0", "training", "epoch 0", "last change: none");
    produceEvents(1000);
    browser.waitForText("#model", "Log loss");

    admin.rollBackModel(0);
    browser.waitForText("#model-state", "rollback at offset 1,000", "UTC");
    browser.waitForText("#model", "quality is unknown", "model was replaced");
    assertThat(browser.readTexts("#quality b, #means b")).containsOnly("none");
    assertThat(browser.countElements("#quality polyline, #means polyline")).isZero();
    assertThat(scrapeSink().get("ecstream_model_log_loss")).isNaN();

    produceEvents(1);
    browser.waitForText("#model", "Log loss 0.693");
  }

  @Test
  @Order(2)
  void showsAFreezeAndTheJobEpochAlsoAfterARestart() throws Exception {
    admin.updateJob(JobFile.format(SmallCluster.JOB), 0);
    long startSeconds = Instant.now().getEpochSecond();
    admin.setModelFrozen(true);
    assertThat(runSuccessfully("cluster", "status", temporary.getDirectory()).output())
        .contains("FROZEN", "job epoch 1", "Last change: freeze at offset 1001");
    browser.waitForText("#model[data-severity=warning]", "Training is frozen", "model unfreeze");

    cluster.killNodes(List.of("sink-0"));
    browser.waitForText("#connection", "does not answer");
    cluster.startStoppedNodes(_ -> {});
    browser.waitForText("body:not(.stale) #model-state", "frozen", "epoch 1", "freeze at", "UTC");
    Map<String, Double> samples = scrapeSink();
    assertThat(samples)
        .containsEntry("ecstream_model_frozen", 1.0)
        .containsEntry("ecstream_job_epoch", 1.0);
    assertThat(samples.get("ecstream_model_last_change_timestamp_seconds{kind=\"freeze\"}"))
        .isBetween((double) startSeconds, Instant.now().getEpochSecond() + 1.0);

    admin.setModelFrozen(false);
    String json = runSuccessfully("cluster", "status", temporary.getDirectory(), "--json").output();
    JsonNode model = new ObjectMapper().readTree(json).get("model");
    assertThat(model.get("frozen").asBoolean(true)).isFalse();
    assertThat(model.at("/last_change/kind").asText()).isEqualTo("unfreeze");
  }

  @Test
  @Order(3)
  void namesSlowControllersAndNotADeadProcessor() throws Exception {
    cluster.killNodes(List.of("processor-2"));
    waitForDelaysBelow(PAUSE_MILLIS / 2);
    delayEvent(List.of("controller-0", "controller-1", "controller-2"));
    browser.waitForText(
        "#output", "Results are late", "slow stage is commit", "controller-0 on 127.0.0.1 took");
    assertThat(browser.readTexts("#output").getFirst()).doesNotContain("processor-2");
    cluster.startStoppedNodes(_ -> {});
  }

  @Test
  @Order(4)
  void aPausedSinkReportsItselfAsSlow() throws Exception {
    waitForDelaysBelow(PAUSE_MILLIS * 2);
    delayEvent(List.of("sink-0"));
    browser.waitForText("#output[data-severity=warning]", "sink-0 is slow");
    assertThat(browser.countElements("#summary [data-severity=error]")).isZero();
  }

  @Test
  @Order(5)
  void commandsExplainThatScoringIsStopped() throws Exception {
    long eventCount = admin.listSubscriptions().getNextOffset();
    StringWriter errors = new StringWriter();
    FutureTask<Integer> consume =
        CommandResult.startCommand(
            errors,
            "consume",
            configOption,
            "--output=" + directory.resolve("results.csv"),
            "--count=" + (eventCount + 1));
    waitUntilAsserted(() -> assertThat(errors.toString()).contains("waiting for events"));

    cluster.killNodes(PROCESSOR_IDS);
    produceEvents(1);
    waitUntilAsserted(
        () ->
            assertThat(errors.toString())
                .contains("waiting for scoring: the event at offset " + eventCount));
    CommandResult list = runSuccessfully("model", "list", configOption);
    assertThat(list.output()).contains("rollback at batch");
    assertThat(list.errors()).contains("Scoring is stopped or behind", " 1 committed");

    cluster.killNodes(List.of("sink-0", "sink-1"));
    waitUntilAsserted(() -> assertThat(errors.toString()).contains("waiting for the cluster"));
    assertThat(runSuccessfully("cluster", "status", temporary.getDirectory()).output())
        .contains("Model: unknown");

    cluster.startStoppedNodes(_ -> {});
    assertThat(consume).succeedsWithin(TIMEOUT).isEqualTo(0);
  }

  /**
   * The dashboard names only the dominant delay of the last seconds, so an earlier one could hide a
   * pause until both have expired. A starting sink measures no delay.
   */
  private void waitForDelaysBelow(long limitMillis) {
    ClusterConfig config = cluster.getConfig();
    MonitoringClient monitoring = new MonitoringClient(config);
    waitUntilAsserted(
        () -> {
          JsonNode delays = monitoring.fetchStatus(config.getNode("sink-0")).path("delays");
          assertThat(delays.path("is_starting").asBoolean(true)).as("%s", delays).isFalse();
          assertThat(delays.path("is_recovering").asBoolean()).as("%s", delays).isFalse();
          assertThat(delays.path("pause_ms").asLong()).as("%s", delays).isLessThan(limitMillis);
          assertThat(delays.findValues("max_ms"))
              .as("%s", delays)
              .allMatch(millis -> millis.asLong() < limitMillis);
        });
  }

  /** Sends an event while {@code nodeIds} are paused for longer than the latency target. */
  private void delayEvent(List<String> nodeIds) throws IOException, InterruptedException {
    cluster.pauseNodes(nodeIds);
    CompletableFuture<Long> acknowledgement = producer.send(createEvent(0));
    Thread.sleep(PAUSE_MILLIS);
    cluster.resumeNodes(nodeIds);
    assertThat(acknowledgement).succeedsWithin(TIMEOUT);
  }

  private void produceEvents(int eventCount) throws InterruptedException {
    for (int id = 1; id < eventCount; id++) {
      var _ = producer.send(createEvent(id));
    }
    assertThat(producer.send(createEvent(0))).succeedsWithin(TIMEOUT);
  }

  private static Event createEvent(int id) {
    return Event.createLabelled("s", id, id % 2, new double[] {id % 2, 5});
  }

  private Map<String, Double> scrapeSink() throws IOException {
    ClusterConfig config = cluster.getConfig();
    return MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode("sink-0"))
        .samples();
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).untilAsserted(assertion);
  }
}
