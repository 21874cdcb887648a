package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one sink and {@code consume} say about another sink pair, on a real cluster. */
@Tag("process")
class SinkPairViewTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> OTHER_PAIR = List.of("sink-2", "sink-3");
  private static final int RUN_COUNT = 4;

  @TempDir Path directory;

  @Test
  void aSinkReportsTheDelayAndTheOutageOfAnotherPair() throws Exception {
    ClusterSpec spec =
        new ClusterSpec(SmallCluster.JOB, 3, new CodeParameters(2, 1), 2, 4, List.of(), false);
    try (Browser browser = new Browser(directory.resolve("profile"));
        TemporaryCluster temporary = new TemporaryCluster(directory, spec, _ -> {})) {
      temporary.startNodes();
      LocalCluster cluster = temporary.getCluster();
      ClusterConfig config = cluster.getConfig();
      browser.openPage(cluster.getDashboardUrl());
      produceRuns(config);
      browser.waitForText("#throughput", RUN_COUNT + " results in total");
      browser.waitForText("#model", "Log loss");
      browser.waitForText("[data-node=sink-3]", "pair 1");

      cluster.killNodes(OTHER_PAIR);
      produceRuns(config);
      browser.waitForText("#output[data-severity=error]", "need sink pair 1", "has waited");
      assertThat(scrapeSink(config))
          .containsEntry("ecstream_sink_failed_pairs", 1.0)
          .hasEntrySatisfying(
              "ecstream_sink_pending_events", count -> assertThat(count).isPositive());

      StringWriter errors = new StringWriter();
      FutureTask<Integer> consume = startConsume(cluster, errors);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(errors.toString())
                      .contains("waiting for a sink pair", config.getNode("sink-2").apiAddress()));

      cluster.startStoppedNodes(_ -> {});
      assertThat(consume).succeedsWithin(TIMEOUT).isEqualTo(0);
      browser.waitForText("#throughput", 2 * RUN_COUNT + " results in total");
    }
  }

  /** Runs of equal size go to the pairs in turn. */
  private static void produceRuns(ClusterConfig config) throws InterruptedException {
    try (Producer producer = Producer.open(ClientConfigs.create(config), "test")) {
      for (int id = 0; id < RUN_COUNT; id++) {
        assertThat(producer.send(Event.createLabelled("s", id, id % 2, new double[] {id, 5})))
            .succeedsWithin(TIMEOUT);
      }
    }
  }

  private FutureTask<Integer> startConsume(LocalCluster cluster, StringWriter errors) {
    return CommandResult.startCommand(
        errors,
        "consume",
        "--config=" + cluster.getConfigFile(),
        "--output=" + directory.resolve("results.csv"),
        "--count=" + 2 * RUN_COUNT);
  }

  private static Map<String, Double> scrapeSink(ClusterConfig config) throws IOException {
    return MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode("sink-0"))
        .samples();
  }
}
