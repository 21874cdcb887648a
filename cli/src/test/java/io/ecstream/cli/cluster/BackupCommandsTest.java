package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.AdminClient;
import io.ecstream.client.BackupReader;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ModelSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster backup} and {@code cluster restore} on real processes. */
@Tag("process")
class BackupCommandsTest {
  @TempDir Path directory;
  private CommandRunner runner;
  private String clusterName = "cluster";

  @BeforeEach
  void writeJob() throws IOException {
    runner = new CommandRunner(directory);
    Files.writeString(
        directory.resolve("job.yaml"),
        "{features: [{name: x}, {name: stream, hashed: true}], hash_bits: 10, batch: {max_events: 50}}");
  }

  @AfterEach
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @Test
  void restoresTwoSinkPairsWithZonesAndTlsAtOneOffset() throws Exception {
    runner.runSuccessfully(
        "cluster start cluster --job job.yaml --code 1+0 --zones 3 --sinks 4 --tls");
    runner.runSuccessfully("subscription create" + formatConfigOption() + "--shards 2 shared");
    produceEvents(1000);
    consumeShards(500);
    runner.runSuccessfully("consume" + formatConfigOption() + "--output results.csv --count 333");
    runner.runSuccessfully("model freeze" + formatConfigOption());
    runner.runSuccessfully("model unfreeze" + formatConfigOption());
    produceEvents(2000);
    String expectedModel =
        runner.runSuccessfully("model export --with-state" + formatConfigOption());
    String expectedProducers = runner.runSuccessfully("producer list" + formatConfigOption());
    await()
        .until(
            () ->
                listSubscriptions().getSubscriptions(1).getShardsList().stream()
                    .anyMatch(shard -> shard.getLag() == 0));
    ListSubscriptionsResponse expectedSubscriptions = listSubscriptions();
    List<ModelSummary> expectedChanges = listChanges();
    openCluster().killNodes(List.of("sink-0", "controller-1"));

    runner.runSuccessfully("cluster backup cluster backup");

    produceEvents(2500);
    Files.copy(directory.resolve("results.csv"), directory.resolve("discarded.csv"));
    runner.runSuccessfully(
        "consume" + formatConfigOption() + "--output discarded.csv --count 2500");
    assertThat(runner.runExpectingFailure("cluster restore backup cluster"))
        .contains("nothing was restored", "is not empty");
    openCluster().stop();
    // Its cluster.yaml stays, since that keeps other tests' clusters off the ports.
    PathUtils.deleteDirectory(directory.resolve("cluster/data"));
    PathUtils.deleteDirectory(directory.resolve("cluster/tls"));
    clusterName = "restored";

    runner.runSuccessfully("cluster restore backup restored");
    runner.runSuccessfully("cluster start restored");

    assertThat(listSubscriptions().getSubscriptionsList())
        .isEqualTo(expectedSubscriptions.getSubscriptionsList());
    assertThat(listChanges()).isNotEmpty().isEqualTo(expectedChanges);
    assertThat(runner.runSuccessfully("producer list" + formatConfigOption()))
        .isEqualTo(expectedProducers);
    assertThat(runner.runSuccessfully("model export --with-state" + formatConfigOption()))
        .isEqualTo(expectedModel);
    produceEvents(3000);
    assertThat(listSubscriptions().getNextOffset()).isEqualTo(3000);
    runner.runSuccessfully("consume" + formatConfigOption() + "--output results.csv --count 3000");
    runner.runSuccessfully("replay --job job.yaml --input events.csv --results results.csv");
    assertThat(consumeShards(3000))
        .containsExactlyInAnyOrder(
            Files.readString(directory.resolve("results.csv")),
            ResultFormat.DEFAULT.getHeaderLine());
    assertThat(Files.readAllLines(directory.resolve("results.csv")).subList(0, 2001))
        .isEqualTo(Files.readAllLines(directory.resolve("discarded.csv")).subList(0, 2001));
    assertThat(Files.readString(directory.resolve("backup"), StandardCharsets.ISO_8859_1))
        .doesNotContain("PRIVATE KEY");
  }

  @Test
  void readsConsumedResultsThroughASinkFailureAndStopsANodeThatWasNotRestored() throws Exception {
    runner.runSuccessfully("cluster start cluster --job job.yaml --code 1+0 --processors 1");
    produceEvents(500);
    try (BackupReader reader =
        new BackupReader(ClientConfigs.createAdmin(openCluster().getConfig()))) {
      BackupState state = reader.readState(Duration.ofMinutes(1));
      runner.runSuccessfully("cluster backup cluster backup");
      runner.runSuccessfully(
          "consume" + formatConfigOption() + "--output discarded.csv --count 500");
      openCluster().killNodes(List.of("sink-0"));

      assertThat(state.getEndOffset()).isEqualTo(500);
      assertThat(reader.readResults().orElseThrow().getNextOffset()).isEqualTo(500);
      assertThat(reader.readResults()).isEmpty();
    }
    assertThat(listSubscriptions().getRetainedOffset()).isEqualTo(500);

    produceEvents(600);
    LocalCluster cluster = openCluster();
    cluster.stop();
    Path unrestoredDirectory = cluster.getConfig().getNode("sink-1").dataDirectory();
    Files.move(unrestoredDirectory, directory.resolve("unrestored"));
    for (NodeConfig node : cluster.getConfig().nodes()) {
      if (node.role() != NodeRole.PROCESSOR && Files.exists(node.dataDirectory())) {
        PathUtils.deleteDirectory(node.dataDirectory());
      }
    }
    runner.runSuccessfully("cluster restore backup cluster --host 127.0.0.1");
    cluster.startNodes(
        cluster.getConfig().nodes().stream()
            .map(NodeConfig::id)
            .filter(id -> !id.equals("sink-1"))
            .toList());
    produceEvents(700);
    PathUtils.deleteDirectory(unrestoredDirectory);
    Files.move(directory.resolve("unrestored"), unrestoredDirectory);

    assertThat(runner.runExpectingFailure("cluster start cluster")).contains("history contradicts");
    runner.runSuccessfully("consume" + formatConfigOption() + "--output results.csv --count 700");
    runner.runSuccessfully("replay --job job.yaml --input events.csv --results results.csv");
  }

  /** Extends the input to {@code rowCount} rows, and sends those that the cluster lacks. */
  private void produceEvents(int rowCount) throws Exception {
    Files.writeString(
        directory.resolve("events.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(index -> "s,%d,%d,%d\n".formatted(index, index % 2, index % 7))
            .collect(Collectors.joining("", "stream,event_id,label,x\n", "")));
    runner.runSuccessfully("produce" + formatConfigOption() + "events.csv");
  }

  /** Returns the output of each shard. One has the only stream, and the other none. */
  private List<String> consumeShards(int count) throws Exception {
    List<String> outputs = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      runner.runSuccessfully(
          "consume%1$s--subscription shared --shard %2$d --output shard-%2$d.csv --count %3$d"
              .formatted(formatConfigOption(), index, count));
      outputs.add(Files.readString(directory.resolve("shard-" + index + ".csv")));
    }
    return outputs;
  }

  private ListSubscriptionsResponse listSubscriptions() throws InterruptedException {
    try (AdminClient admin = openAdmin()) {
      return admin.listSubscriptions();
    }
  }

  /** Omits the times, which depend on the sink that answers. */
  private List<ModelSummary> listChanges() throws InterruptedException {
    try (AdminClient admin = openAdmin()) {
      return admin.listModels().stream()
          .filter(model -> model.getChangeKindValue() != 0)
          .map(model -> model.toBuilder().clearTimeMillis().build())
          .toList();
    }
  }

  private AdminClient openAdmin() {
    return new AdminClient(ClientConfigs.createAdmin(openCluster().getConfig()));
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve(clusterName));
  }

  private String formatConfigOption() {
    return " --config " + clusterName + " ";
  }
}
