package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the processors of a real cluster, with TLS, while a producer sends events. */
@Tag("process")
class ResizeTest {
  private static final String CONFIG = " --config cluster/cluster.yaml ";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private volatile boolean isProducing = true;

  @AfterEach
  void stopCluster() throws Exception {
    isProducing = false;
    openCluster().stop();
  }

  @Test
  void keepsEveryResultWhileProcessorsAreAddedRemovedAndReplaced() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}, {name: y}]");
    runner.runSuccessfully("cluster start cluster --job job.yaml --processors 3 --code 2+1 --tls");
    Process producer =
        runner
            .createProcessBuilder("produce" + CONFIG + "--producer-id test -")
            .redirectError(directory.resolve("produce.log").toFile())
            .start();
    try {
      FutureTask<Integer> feeder = new FutureTask<>(() -> feedEvents(producer));
      Thread.ofPlatform().start(feeder);
      waitForWork("processor-0");

      runner.runSuccessfully("cluster resize cluster --processors 9");
      waitForWork("processor-8");
      // The work may come from sink-0: each sink reloads the file on its own timer.
      await().atMost(TIMEOUT).until(() -> fetchPage("/status").contains("processor-8"));
      assertThat(fetchPage("/")).contains("<title>ecstream</title>");

      long removedPid = findPid("processor-8");
      runner.runSuccessfully("cluster resize cluster --processors 6");
      assertThat(fetchPage("/status")).doesNotContain("processor-8");
      await().atMost(TIMEOUT).until(() -> !isRunning(removedPid));
      assertThat(runner.runExpectingFailure("cluster resize cluster --processors 7"))
          .contains("multiple of 3");
      assertThat(runner.runExpectingFailure("cluster start cluster --processors 9"))
          .contains("ecstream cluster resize");

      LocalCluster cluster = openCluster();
      assertInvalidFileIsIgnored(cluster);

      // As on several hosts: stop the original group, and remove it from the file.
      ClusterConfig config = cluster.getConfig();
      cluster.killNodes(config.getNodeIds(NodeRole.PROCESSOR).subList(0, 3));
      ClusterConfigFile.write(
          config.withProcessors(config.getNodes(NodeRole.PROCESSOR).subList(3, 6)),
          cluster.getConfigFile());
      await().atMost(TIMEOUT).until(() -> !fetchPage("/status").contains("processor-0"));
      cluster.killNodes(List.of("sink-0"));
      waitForWork("processor-3");

      isProducing = false;
      int eventCount = feeder.get();
      assertThat(producer.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      assertThat(producer.exitValue()).isZero();
      runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count " + eventCount);
      runner.runSuccessfully("replay --job job.yaml --input events.csv --results results.csv");
    } finally {
      producer.destroyForcibly();
    }
  }

  private void assertInvalidFileIsIgnored(LocalCluster cluster) throws IOException {
    String validText = Files.readString(cluster.getConfigFile());
    Files.writeString(cluster.getConfigFile(), "nodes: [");
    try {
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.readString(cluster.getLogFile("sink-0")).contains("Ignoring"));
    } finally {
      Files.writeString(cluster.getConfigFile(), validText);
    }
    waitForWork("processor-5");
  }

  /** Writes rows to the producer and to events.csv until the test ends, and returns their count. */
  private int feedEvents(Process producer) throws IOException, InterruptedException {
    Random random = new Random(1);
    int eventCount = 0;
    try (Writer pipe = producer.outputWriter(StandardCharsets.UTF_8);
        Writer file = Files.newBufferedWriter(directory.resolve("events.csv"))) {
      StringBuilder rows = new StringBuilder("stream,event_id,label,x,y\n");
      while (isProducing) {
        for (int row = 0; row < 50; row++) {
          double x = random.nextGaussian();
          rows.append(
              "s,%d,%d,%s,%s\n".formatted(eventCount++, x > 0 ? 1 : 0, x, random.nextDouble()));
        }
        for (Writer writer : List.of(pipe, file)) {
          writer.append(rows).flush();
        }
        rows.setLength(0);
        Thread.sleep(10);
      }
    }
    return eventCount;
  }

  private void waitForWork(String processorId) throws IOException {
    ClusterConfig config = openCluster().getConfig();
    double initialCount = countPieces(config, processorId);
    await().atMost(TIMEOUT).until(() -> countPieces(config, processorId) > initialCount + 10);
  }

  private static double countPieces(ClusterConfig config, String processorId) throws IOException {
    return MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode(processorId))
        .samples()
        .getOrDefault("ecstream_processor_pieces_total", 0.0);
  }

  private String fetchPage(String path) throws IOException {
    ClusterConfig config = openCluster().getConfig();
    try (InputStream body =
        new MonitoringClient(config)
            .openConnection(config.getNode("sink-1"), path)
            .getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private long findPid(String nodeId) {
    return openCluster().getStatus().stream()
        .filter(status -> status.node().id().equals(nodeId))
        .map(NodeStatus::pid)
        .findAny()
        .orElseThrow();
  }

  /** A process that has exited but is not reaped has no command. */
  private static boolean isRunning(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
